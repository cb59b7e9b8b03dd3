// pluck bench
#include "bench/bench.h"

#include <fmt/ranges.h>

#include <random>

#include "bench/sustained.h"
#include "cli/command_line.h"
#include "output/standard_output.h"

namespace pluck {
namespace {

struct BenchOptions {
  TrialOptions trial;
  std::string profile;
  std::optional<uint32_t> readouts;
  std::optional<uint32_t> builders;
  std::optional<uint32_t> storage;
  uint16_t base_port = 15000;
  std::string dir = ScratchCluster{}.parent;
  std::string waveform;
  bool keep = false;
  bool find_sustained = false;
  bool json = false;
  CLI::App* own_cluster_options = nullptr;
};

Result<ScratchCluster> scratch_cluster(const BenchOptions& options) {
  const std::string usual = options.trial.traffic.mix == Mix::bulk ? "deep" : "wide";
  return find_profile(options.profile.empty() ? usual : options.profile).map([&](Profile profile) {
    profile.readouts = options.readouts.value_or(profile.readouts);
    profile.builders = options.builders.value_or(profile.builders);
    profile.storage = options.storage.value_or(profile.storage);
    profile.base_port = options.base_port;
    profile.has_hosts = false;
    return ScratchCluster{profile, options.dir, options.keep, options.waveform};
  });
}

Result<Figures> one_trial(const CommandLine& line, const BenchOptions& options, const TrialOptions& trial) {
  fmt::print(stderr, "{} at {:.0f} Hz for {:g} s, seed {}\n", name_of(trial.traffic.mix),
             trial.traffic.rate_hz, seconds(trial.traffic.length), trial.traffic.seed);
  if (!line.has_config_file() || !options.profile.empty()) {
    return scratch_cluster(options).and_then(
        [&](const ScratchCluster& cluster) { return bench_on_scratch_cluster(cluster, trial); });
  }
  if (options.own_cluster_options->count_all() > 0) {
    return bad_input("{} names a running cluster; to shape a temporary one instead, give --profile",
                     line.config_file().native());
  }
  return bench_on_running_cluster(line.config_file(), trial);
}

Result<> check(const Figures& figures) {
  const std::vector<std::string> failed = figures.failed_checks();
  return failed.empty() ? Result<>() : failure("{}", fmt::join(failed, "; "));
}

Result<> search(const CommandLine& line, const BenchOptions& options) {
  TrialOptions trial = options.trial;
  Figures best;
  Result<> checked;
  const auto holds = [&](double rate_hz, Duration length) -> Result<bool> {
    trial.traffic.rate_hz = rate_hz;
    trial.traffic.length = length;
    const Result<Figures> figures = one_trial(line, options, trial);
    PLUCK_TRY(figures);
    ++trial.traffic.seed;
    fmt::print("{}\n", options.json ? to_json(*figures) : headline(*figures));
    PLUCK_TRY(flush_output());
    if (checked) {
      checked = check(*figures);
    }
    const bool held = figures->shortfalls().empty();
    if (held) {
      best = *figures;
    }
    return held;
  };
  const Result<double> rate = find_sustained_rate(trial.traffic.rate_hz, trial.traffic.length, holds);
  PLUCK_TRY(rate);
  if (options.json) {
    fmt::print("{{\"trial\":{},\"sustained_hz\":{:.0f}}}\n", to_json(best), *rate);
  } else {
    fmt::print("\n{}\nSustained rate: {:.0f} Hz{}\n", to_text(best), *rate,
               best.verified ? "" : " (not verified)");
  }
  return checked.map_error([](Error error) {
    error.message.insert(0, "in one of the trials, ");
    return error;
  });
}

Result<> check_options(const CommandLine& line, const BenchOptions& options) {
  const TrafficSpec& spec = options.trial.traffic;
  if (spec.peak && !spec.has_peak()) {
    return bad_input("--peak needs --peak-at, or the mix overload or flood");
  }
  if (spec.peak_times && (spec.peak_times->empty() || spec.peak_times->end > spec.length)) {
    return bad_input("--peak-at needs two ascending times within the load's {:g} s", seconds(spec.length));
  }
  if (spec.replays.delays.end < spec.replays.delays.begin) {
    return bad_input("--replay-after needs the shorter time first");
  }
  if (spec.replays.share > 0 && spec.replays.delays.begin >= spec.length) {
    return bad_input("--replay-after must begin within the load's {:g} s", seconds(spec.length));
  }
  if (spec.hits > 0 && !spec.is_mixed()) {
    return bad_input("--hits needs mixed or a mix that is built on it, and {} is not", name_of(spec.mix));
  }
  if (options.trial.is_warm && (!line.has_config_file() || !options.profile.empty())) {
    return bad_input("--warm needs a running cluster, since a temporary one has only just started");
  }
  return {};
}

Result<> bench(const CommandLine& line, const BenchOptions& options) {
  PLUCK_TRY(check_options(line, options));
  if (options.find_sustained) {
    const Mix mix = options.trial.traffic.mix;
    if (options.trial.traffic.peak_times) {
      return bad_input("--find-sustained needs a load without --peak-at");
    }
    return options.trial.traffic.has_peak() || mix == Mix::bystanders
               ? bad_input("--find-sustained needs a mix that keeps to --rate, and {} does not", name_of(mix))
               : search(line, options);
  }
  const Result<Figures> figures = one_trial(line, options, options.trial);
  PLUCK_TRY(figures);
  fmt::print("{}\n", options.json ? to_json(*figures) : to_text(*figures));
  return check(*figures);
}

template <class Length>
CLI::Option* add_length(CLI::App& group, const std::string& name, Length& length, Duration unit,
                        const std::string& purpose) {
  return group.add_option_function<double>(
      name, [&length, unit](double count) { length = from_seconds(count * seconds(unit)); }, purpose);
}

template <class Times>
CLI::Option* add_times(CLI::App& group, const std::string& name, Times& times, const std::string& purpose) {
  const auto set = [&times](const std::vector<double>& both) {
    times = Range<Duration>{from_seconds(both.front()), from_seconds(both.back())};
  };
  return group.add_option_function<std::vector<double>>(name, set, purpose)
      ->expected(2)
      ->check(within(0, 86'400));
}

void describe_senders(CLI::App& group, TrafficSpec& spec) {
  CLI::Option* early =
      add_length(group, "--early", spec.early, 1s, "Send decisions this many seconds before their time")
          ->check(within(0, seconds(max_lead)));
  group.add_option("--early-share", spec.early_share, "The part that is sent early (default 1)")
      ->check(within(0, 1))
      ->needs(early);
  add_length(group, "--burst", spec.burst, 1s,
             "Hold decisions back, and send them together each so many seconds")
      ->check(within(0, 60));
  add_length(group, "--tick", spec.tick, 1s, "Round timestamps down to multiples of so many seconds")
      ->check(within(0, 60));
  CLI::Option* replays =
      group.add_option("--replay-share", spec.replays.share, "The part that another client sends again")
          ->check(within(0, 1));
  add_times(group, "--replay-after", spec.replays.delays, "From and to how many seconds later (default 0 0)")
      ->needs(replays);
  group
      .add_option("--first-client", spec.first_client_share,
                  "The part that one client sends (default: all alike)")
      ->check(within(0, 1));
}

void describe_traffic(CLI::App& group, TrafficSpec& spec) {
  const auto set_mix = [&spec](const std::string& name) {
    spec.mix = static_cast<Mix>(std::ranges::find(mix_names, name) - mix_names.begin());
  };
  group.add_option_function<std::string>("--mix", set_mix, "The kind of traffic (default mixed)")
      ->check(CLI::IsMember(std::vector<std::string>(mix_names.begin(), mix_names.end())));
  group.add_option("--rate", spec.rate_hz, "Triggers a second; for overload, the sustained rate")
      ->check(within(least_searched_rate_hz, most_searched_rate_hz))
      ->capture_default_str();
  group.add_option("--peak", spec.peak, "The peak over --rate (default 5, and 10 for flood)")
      ->check(within(1, 100));
  add_times(group, "--peak-at", spec.peak_times, "Gives any mix a peak, from and until these seconds");
  group
      .add_option("--modest", spec.modest_hz,
                  "Triggers a second of mixed from one more client, reported apart")
      ->check(within(least_searched_rate_hz, most_searched_rate_hz));
  add_length(group, "--seconds", spec.length, 1s, "How long the load lasts (default 30)")
      ->check(within(0.1, 86'400));
  bind_integer<uint64_t>(group, "--seed", spec.seed, "Repeats an earlier load (default: a new one)")
      ->check(within(0, 1e15));
  group.add_option("--skew", spec.skew, "The exponent of Zipf's law; 0 is even")
      ->check(within(0, 10))
      ->capture_default_str();
  add_length(group, "--window-us", spec.window, 1us, "The median window (default: the mix's)")
      ->check(within(0.001, 1e6));
  group.add_option("--full-share", spec.full_detector_share, "The part of mixed that reads all modules")
      ->check(within(0, 1))
      ->capture_default_str();
  bind_integer<uint32_t>(group, "--hits", spec.hits,
                         "Makes mixed select by activity alone, with so many hits")
      ->check(within(1, max_hits));
  group
      .add_option("--late-share", spec.late_share,
                  "The part that is sent late (default 0.01 of mixed, else 0)")
      ->check(within(0, 1));
  add_length(group, "--max-late", spec.max_late, 1s,
             "Their delays are spread evenly up to this many seconds (default 2)")
      ->check(within(0, 3600));
  group.add_option("--spill-duty", spec.spills.duty, "The part of each period that has all the triggers")
      ->check(within(0.01, 1))
      ->capture_default_str();
  add_length(group, "--spill-period", spec.spills.period, 1s, "That period, in seconds (default 1)")
      ->check(within(0.001, 3600));
}

void describe_cluster(CLI::App& group, BenchOptions& options) {
  options.own_cluster_options = &group;
  group.add_option("--profile", options.profile,
                   "demo, wide, deep, full or array (default wide, and deep for bulk)");
  bind_integer<uint32_t>(group, "--readouts", options.readouts, "Readout nodes, instead of the profile's");
  bind_integer<uint32_t>(group, "--builders", options.builders, "Builders, likewise");
  bind_integer<uint32_t>(group, "--storage", options.storage, "Storage nodes, likewise");
  group.add_option("--dir", options.dir, "A folder on the disk to measure")->capture_default_str();
  bind_integer<uint16_t>(group, "--base-port", options.base_port, "Its first port")
      ->default_str(fmt::to_string(options.base_port));
  group.add_option("--waveform", options.waveform, "A file of samples for its links to replay");
  group.add_flag("--keep", options.keep, "Keep its folder, with the records and the logs");
}

void describe(CommandLine& line) {
  auto options = std::make_shared<BenchOptions>();
  options->trial.traffic.seed = std::random_device()();
  CLI::App& command =
      line.add_without_config("bench", "Measure a temporary cluster, or with -c a running one",
                              [options, &line] { return bench(line, *options); });
  command.add_flag("--find-sustained", options->find_sustained,
                   "Search for the highest rate that holds, starting at --rate");
  command.add_flag_callback(
      "--no-verify", [options] { options->trial.verify = false; }, "Do not check the saved samples");
  command.add_flag_callback(
      "--no-read", [options] { options->trial.reads_back = false; },
      "Nor read the records, which leaves out the figures of their bytes");
  bind_integer<uint32_t>(command, "--clients", options->trial.clients,
                         "Threads that submit (default: to fit the rate)")
      ->check(within(1, 256));
  command
      .add_option("--apart", options->trial.apart,
                  "Readout nodes or hosts that will fail: report the triggers that need them apart")
      ->delimiter(',');
  command.add_flag("--warm", options->trial.is_warm,
                   "The running cluster's rings are full, so begin at once");
  command.add_flag("--json", options->json, "Print one JSON object for each trial");
  describe_traffic(*command.add_option_group("Traffic"), options->trial.traffic);
  describe_senders(*command.add_option_group("Senders"), options->trial.traffic);
  describe_cluster(*command.add_option_group("Temporary cluster"), *options);
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
