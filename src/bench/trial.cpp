#include "bench/trial.h"

#include <future>
#include <thread>

#include "bench/player.h"
#include "bench/window_union.h"
#include "client/single_copies.h"
#include "core/groups.h"

namespace pluck {
namespace {

/// The nodes' counts are read this long before the load, so that their rates have little idle time in them.
constexpr Duration poll_lead = 100ms;
/// By then the clients have their answers, or have waited long for them.
constexpr Duration stop_patience = 10s;

/// The links may have only just started, so the traffic begins once the rings hold its oldest window. The
/// clients connect meanwhile.
DetectorTime choose_origin(const Config& config, const TrafficSpec& spec, bool is_warm) {
  constexpr int longest_window_in_medians = 20;
  const Duration filling = is_warm ? 0s : spec.history() + longest_window_in_medians * spec.median_window();
  return detector_now(config.links.clock_offset) + std::max(filling, spec.early) + 500ms;
}

/// By default late decisions stay well inside a short buffer, and every hit counts.
TrafficSpec fit_to(const Config& config, TrafficSpec spec) {
  spec.max_late = spec.max_late.value_or(std::min(usual_max_late, config.buffer * 2 / 3));
  spec.min_charge = config.selection.min_charge;
  for (const ReadoutGroup& group : ReadoutGroups(config)) {
    spec.groups.push_back(group.modules);
  }
  return spec;
}

std::optional<uint64_t> stored_bytes(const Config& config, const ClusterStatus& status) {
  double bytes = 0;
  for (const Node& node : config.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    if (!report && is_drained(status, node)) {
      continue;
    }
    const std::optional<double> stored = report ? find_metric(*report, "stored_bytes") : std::nullopt;
    if (!stored) {
      return std::nullopt;
    }
    bytes += *stored;
  }
  return static_cast<uint64_t>(bytes);
}

/// From the log, because only the leader knows what the random and sequential selectors chose.
Result<LoggedTotals> read_volume(Client& client, const Figures& figures) {
  const Result<Head> head = client.head();
  PLUCK_TRY(head);
  const Result<RunInfo> run = client.find_run(figures.run);
  PLUCK_TRY(run);
  WindowUnion windows(run->settings.detector);
  uint64_t records = 0;
  uint64_t excused = 0;
  PLUCK_TRY(client.read_records(*run, {}, [&](Record&& record) -> Result<> {
    ++records;
    windows.add(record.window(), record.accepted.modules);
    excused += figures.outage && figures.outage->excuses(record) ? 1 : 0;
    return {};
  }));
  return LoggedTotals{.records = records,
                      .fragments = windows.fragments(),
                      .record_bytes = windows.requested_bytes(),
                      .union_bytes = windows.union_bytes(),
                      .fetched_bytes = head->state.counts.bytes_fetched,
                      .excused = excused};
}

Result<> measure_load(const Config& config, Client& client, Figures& figures, bool is_warm) {
  // A first poll dials every node, which is better done well before the load.
  PLUCK_TRY(client.status());
  const DetectorTime origin = choose_origin(config, figures.traffic, is_warm);
  std::future<Result<ClusterStatus>> first_poll = std::async(std::launch::async, [&] {
    std::this_thread::sleep_until(origin - config.links.clock_offset - figures.traffic.early - poll_lead);
    return client.poll(StatusDetail::threads);
  });
  UsageMeter meter(config);
  Result<Tally> tally =
      play(config, figures.traffic, origin, figures.clients, figures.outage, [&] { meter.sample(); });
  const Result<ClusterStatus> before = first_poll.get();
  const Result<ClusterStatus> after = client.poll(StatusDetail::threads);
  const Result<bool> has_stopped = stop_run(client, figures.run, stop_patience);
  PLUCK_TRY(has_stopped);
  figures.has_stopped = *has_stopped;
  PLUCK_TRY(tally);
  PLUCK_TRY(before);
  PLUCK_TRY(after);
  figures.tally = std::move(*tally);
  figures.usage = meter.result();
  figures.breakdown = break_down(config, *before, *after);
  const std::optional<uint64_t> stored_before = stored_bytes(config, *before);
  if (const auto stored = stored_bytes(config, *after); stored_before && stored >= stored_before) {
    figures.stored_bytes = *stored - *stored_before;
  }
  return {};
}

Result<> verify(const Config& config, Figures& figures) {
  const Instant start = std::chrono::steady_clock::now();
  Result<VerifyReport> report = verify_run(config, figures.run);
  PLUCK_TRY(report);
  figures.verified = std::move(*report);
  figures.verify_time = std::chrono::steady_clock::now() - start;
  return {};
}

}  // namespace

Result<bool> stop_run(Client& client, RunNumber run, Duration patience) {
  const Instant deadline = std::chrono::steady_clock::now() + patience;
  PLUCK_TRY(client.command(SetPhase{run, RunPhase::stopping}));
  for (;; std::this_thread::sleep_for(10ms)) {
    const Result<Head> head = client.head();
    PLUCK_TRY(head);
    const bool has_stopped = !head->state.draining.contains(run);
    if (has_stopped || std::chrono::steady_clock::now() >= deadline) {
      return has_stopped;
    }
  }
}

Result<Figures> run_trial(const Config& config, Client& client, RunNumber run, const TrialOptions& options) {
  Figures figures{.detector = config.detector,
                  .readouts = config.nodes_of(Role::readout).size(),
                  .builders = config.nodes_of(Role::builder).size(),
                  .storage = config.nodes_of(Role::storage).size(),
                  .traffic = fit_to(config, options.traffic),
                  .clients = options.clients != 0 ? options.clients : clients_for(options.traffic),
                  .run = run};
  PLUCK_TRY(
      client.head().map([&](const Head& head) { figures.traffic.uninstalled = head.state.uninstalled; }));
  if (figures.traffic.history() >= config.buffer) {
    return bad_input("--max-late must be less than the cluster's buffer of {:g} s{}", seconds(config.buffer),
                     figures.traffic.tick > 0s ? ", with --tick added" : "");
  }
  if (figures.traffic.mix == Mix::spanning && figures.traffic.groups.size() < 2) {
    return bad_input("the mix spanning needs several groups of modules, and this cluster has one");
  }
  if (!options.apart.empty()) {
    const Result<RunInfo> info = client.find_run(run);
    PLUCK_TRY(info);
    PLUCK_TRY(ExpectedOutage::create(config, options.apart, info->settings).map([&](ExpectedOutage outage) {
      figures.outage = std::move(outage);
    }));
  }
  PLUCK_TRY(measure_load(config, client, figures, options.is_warm));
  if (!options.reads_back) {
    const Result<Head> head = client.head();
    PLUCK_TRY(head);
    figures.logged = {.records = head->state.counts.saved,
                      .fetched_bytes = head->state.counts.bytes_fetched,
                      .excused = figures.tally.apart.touched_incomplete};
    return figures;
  }
  const Result<LoggedTotals> logged = read_volume(client, figures);
  PLUCK_TRY(logged);
  figures.logged = *logged;
  if (options.verify) {
    PLUCK_TRY(verify(config, figures));
  }
  return figures;
}

}  // namespace pluck
