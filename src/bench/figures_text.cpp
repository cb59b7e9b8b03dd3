#include <fmt/ranges.h>

#include "bench/figures.h"
#include "core/wording.h"

namespace pluck {
namespace {

/// A line for the options that are not used by default.
std::string shapes(const TrafficSpec& spec) {
  const Replays& replays = spec.replays;
  const double first_share = spec.first_client_share.value_or(0);
  std::vector<std::string> used;
  for (const auto& [is_used, text] : std::initializer_list<std::pair<bool, std::string>>{
           {spec.hits > 0, fmt::format("{} hits", spec.hits)},
           {spec.early > 0s,
            fmt::format("{:g}% early by {:g} s", spec.early_share * 100, seconds(spec.early))},
           {spec.burst > 0s, fmt::format("a burst each {:g} s", seconds(spec.burst))},
           {spec.tick > 0s, fmt::format("a timestamp each {:g} s", seconds(spec.tick))},
           {replays.share > 0, fmt::format("{:g}% replayed after {:g} to {:g} s", replays.share * 100,
                                           seconds(replays.delays.begin), seconds(replays.delays.end))},
           {first_share > 0, fmt::format("{:g}% from one client", first_share * 100)}}) {
    if (is_used) {
      used.push_back(text);
    }
  }
  return used.empty() ? "" : fmt::format("           {}\n", fmt::join(used, ", "));
}

std::string setup(const Figures& figures) {
  const TrafficSpec& spec = figures.traffic;
  return fmt::format(
      "Cluster    {}: {} links; {} readout nodes, {} builders, {} storage nodes; run {}\n"
      "Traffic    {} at {:.0f} Hz for {:g} s; seed {}; clients {}\n"
      "           skew {:g}, median window {:g} us, full share {:g}, {:g}% late by up to {:g} s, "
      "on for {:g}% of each {:g} s\n{}",
      figures.profile, figures.detector.links(), figures.readouts, figures.builders, figures.storage,
      figures.run, name_of(spec.mix), spec.rate_hz, seconds(spec.length), spec.seed, figures.clients,
      spec.skew, seconds(spec.median_window()) * 1e6, spec.is_mixed() ? spec.full_detector_share : 0,
      spec.share_of_late() * 100, seconds(spec.longest_delay()), spec.spills.duty * 100,
      seconds(spec.spills.period), shapes(spec));
}

std::string series(const Figures& figures) {
  std::string text = "second   offered     saved   refused   backlog    p99 ms  memory MB\n";
  const std::vector<uint64_t> backlog = figures.tally.backlog();
  for (size_t i = 0; i < backlog.size(); ++i) {
    const Second& second = figures.tally.series[i];
    const std::string p99 =
        second.waits.count() > 0 ? fmt::format("{:.1f}", in_ms(second.waits.quantile(0.99))) : "-";
    text += fmt::format("{:6} {:9} {:9} {:9} {:9} {:>9} {:10.0f}\n", i + 1, second.offered, second.saved,
                        second.refused, backlog[i], p99, megabytes(figures.usage.memory_after(i)));
  }
  return text;
}

std::string roles(const Usage& usage) {
  std::string text = "on this host   processes     cores   busiest    peak MB\n";
  for (const auto& [name, role] : usage.roles) {
    text += fmt::format("{:14} {:9} {:9.2f} {:9.2f} {:10.0f}\n", name, role.processes, usage.cores(role.cpu),
                        usage.cores(role.busiest_cpu), megabytes(role.peak_memory));
  }
  text +=
      fmt::format("{:44} {:10.0f}\n", "shared memory (rings, holds, etcd)", megabytes(usage.shared_memory));
  return usage.died.empty() ? text : text + fmt::format("died meanwhile: {}\n", fmt::join(usage.died, ", "));
}

std::string threads(const Figures& figures) {
  constexpr double least_shown_cores = 0.005;
  std::string text = "threads on all hosts     count     cores   busiest   waiting  us/decision\n";
  for (const auto& [role, uses] : figures.breakdown.threads) {
    for (const auto& [name, use] : uses) {
      if (role == "leader" || use.cores >= least_shown_cores) {
        text += fmt::format("{:8} {:14} {:6} {:9.2f} {:9.2f} {:9.2f} {:12.2f}\n", role, name, use.threads,
                            use.cores, use.busiest_cores, use.waiting_cores,
                            figures.microseconds_per_decision(use.running));
      }
    }
  }
  return text;
}

std::string spread_heading(std::string_view title) {
  return fmt::format("{:14}     count    p50 ms    p99 ms     max ms\n", title);
}

template <class Lengths>
std::string spread(std::string_view name, const Lengths& lengths) {
  return lengths.count() == 0
             ? ""
             : fmt::format("{:14} {:9} {:9.1f} {:9.1f} {:10.1f}\n", name, lengths.count(),
                           in_ms(lengths.quantile(0.5)), in_ms(lengths.quantile(0.99)), in_ms(lengths.max()));
}

std::string waits(std::string_view title, const WaitsByKind& lengths) {
  std::string text = spread_heading(title);
  for (size_t kind = 0; kind < lengths.size(); ++kind) {
    text += spread(trigger_kind_names[kind], lengths[kind]);
  }
  return text;
}

std::string waits(const Figures& figures) {
  const std::optional<ExpectedOutage>& outage = figures.outage;
  if (!outage) {
    return waits("waits", figures.tally.waits);
  }
  return fmt::format("{}{}The touched need a link of {}; {} of them lack samples of those links alone.\n",
                     waits("untouched", figures.tally.apart.untouched),
                     waits("touched", figures.tally.apart.touched), fmt::join(outage->names, ", "),
                     figures.logged.excused);
}

std::string stages(const Breakdown& breakdown) {
  std::string text = spread_heading("stages");
  for (const auto& [name, times] : breakdown.stages()) {
    text += spread(name, times);
  }
  if (breakdown.hosts.size() < 2) {
    return text;
  }
  const auto row = [](std::string_view name, const HostStages& host) {
    const auto& [fetch, store] = host.stages;
    return fmt::format("{:14} {:9.1f} {:9.1f} {:9.1f} {:10.1f} {:9.1f}\n", name, in_ms(host.part_time()),
                       in_ms(fetch.quantile(0.5)), in_ms(fetch.quantile(0.99)), in_ms(store.quantile(0.5)),
                       in_ms(store.quantile(0.99)));
  };
  text += "\nslowest hosts    mean ms fetch p50       p99  store p50       p99\n";
  for (const HostStages& host :
       std::span(breakdown.hosts).first(std::min(breakdown.hosts.size(), SlowestHosts::most_named))) {
    text += row(host.host, host);
  }
  return text + row("(median host)", breakdown.hosts[breakdown.hosts.size() / 2]);
}

std::string network(const Breakdown& breakdown) {
  const auto row = [](std::string_view name, const NetworkUse& use) {
    const double nodes = use.nodes;
    return fmt::format("{:14} {:9} {:9.0f} {:11.0f} {:12.0f} {:18.1f}\n", name, use.nodes,
                       use.messages_sent_hz / nodes, use.messages_received_hz / nodes,
                       static_cast<double>(use.connections) / nodes,
                       megabytes(use.remote_bytes_sent) / nodes);
  };
  std::string text = "each node          nodes    sent/s  received/s  connections  MB to other hosts\n";
  for (const auto& [name, use] : breakdown.roles) {
    text += row(name, use);
  }
  text += breakdown.leader ? row("(the leader)", *breakdown.leader) : "";
  return breakdown.uncounted.empty()
             ? text
             : text + fmt::format("not counted: {}\n", some_of(breakdown.uncounted, 8));
}

std::string decisions(const Tally& tally) {
  std::string text =
      fmt::format("Decisions  {} offered, {} saved, {} incomplete, {} refused", tally.total(&Second::offered),
                  tally.total(&Second::saved), tally.incomplete, tally.total(&Second::refused));
  for (const auto& [reason, count] : tally.refusals) {
    text += fmt::format("; {} {}", name_of(reason), count);
  }
  for (size_t kind = 0; kind < tally.refused_by_kind.size(); ++kind) {
    if (const uint64_t count = tally.refused_by_kind[kind]; count > 0) {
      text += fmt::format("; {} {}", trigger_kind_names[kind], count);
    }
  }
  return text + "\n";
}

std::string volume(const Figures& figures) {
  const LoggedTotals& logged = figures.logged;
  std::string text = fmt::format(
      "Records    {:.0f} fragments/s, {:.3f} GB/s\n"
      "Fetched    {:.1f} MB, {:.3f} times the union of the windows ({:.3f} times without sharing)\n",
      figures.per_second(logged.fragments), figures.gb_per_second(logged.record_bytes),
      megabytes(logged.fetched_bytes), logged.over_union(logged.fetched_bytes),
      logged.over_union(logged.record_bytes));
  text += fmt::format("Samples    {:.1f} MB, {:.3f} GB/s, with both copies\n",
                      megabytes(figures.sample_bytes()), figures.gb_per_second(figures.sample_bytes()));
  if (const uint64_t bytes = figures.breakdown.bytes_between_hosts(); bytes > 0) {
    text += fmt::format("Network    {:.1f} MB between hosts, {:.3f} times the union\n", megabytes(bytes),
                        logged.over_union(bytes));
  }
  if (figures.stored_bytes) {
    text += fmt::format("Stored     {:.1f} MB, {:.3f} GB/s, compressed, with both copies and the log\n",
                        megabytes(*figures.stored_bytes), figures.gb_per_second(*figures.stored_bytes));
  }
  return text;
}

std::string overload(const Figures& figures) {
  if (!figures.traffic.has_peak()) {
    return {};
  }
  const std::optional<Duration> recovery = figures.recovery_time();
  return fmt::format(
      "Overload   saved {:.0f} a second at the peak, {:.0f}% of the rate; drained in {:.1f} s; {}\n",
      figures.peak_saved_rate(), figures.peak_saved_rate() / figures.traffic.rate_hz * 100,
      seconds(figures.drain_time()),
      recovery ? fmt::format("normal within {:g} s", seconds(*recovery)) : "did not recover");
}

std::string modest(const Figures& figures) {
  constexpr auto kind = static_cast<size_t>(TriggerKind::modest);
  const Histogram& lengths = figures.tally.waits[kind];
  if (figures.traffic.modest_hz == 0) {
    return {};
  }
  return fmt::format("Modest     at {:.0f} Hz: {} saved, {} refused; p50 {:.1f} ms, p99 {:.1f} ms\n",
                     figures.traffic.modest_hz, lengths.count(), figures.tally.refused_by_kind[kind],
                     in_ms(lengths.quantile(0.5)), in_ms(lengths.quantile(0.99)));
}

std::string generator(const Figures& figures) {
  const Tally& tally = figures.tally;
  return fmt::format(
      "Generator  send lag p99 {:.1f} ms, max {:.1f} ms; held back by the cluster for {:.2f} s\n",
      in_ms(tally.send_lag.quantile(0.99)), in_ms(tally.send_lag.max()), seconds(tally.held_back));
}

std::string verification(const Figures& figures) {
  if (!figures.verified) {
    return fmt::format("Verify     skipped; `pluck verify --run {} --part K/N` shares it among N hosts\n",
                       figures.run);
  }
  return fmt::format("Verify     {} records{} in {:.1f} s: {} faults\n", figures.verified->records,
                     figures.verified->values_checked ? " and every sample" : "",
                     seconds(figures.verify_time), figures.verified->faults.count);
}

}  // namespace

std::string headline(const Figures& figures) {
  std::string text = fmt::format("{} on {} at {:.0f} Hz for {:g} s: {:.0f} complete records/s",
                                 name_of(figures.traffic.mix), figures.profile, figures.traffic.rate_hz,
                                 seconds(figures.traffic.length), figures.saved_rate());
  for (size_t kind = 0; kind < figures.tally.waits.size(); ++kind) {
    if (const Histogram& lengths = figures.judged_waits()[kind]; lengths.count() > 0) {
      text += fmt::format(", {} p99 {:.1f} ms", trigger_kind_names[kind], in_ms(lengths.quantile(0.99)));
    }
  }
  const std::vector<std::string> shortfalls = figures.shortfalls();
  text += shortfalls.empty() ? "; held" : fmt::format("; did not hold: {}", fmt::join(shortfalls, "; "));
  text += figures.generator_limited() ? "; THE GENERATOR WAS LATE" : "";
  return text + (figures.verified ? "" : "; NOT VERIFIED");
}

std::string to_text(const Figures& figures) {
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}{}{}{}{}{}\n{}", setup(figures), series(figures),
                     roles(figures.usage), threads(figures), network(figures.breakdown),
                     stages(figures.breakdown), waits(figures), decisions(figures.tally), volume(figures),
                     overload(figures), modest(figures), generator(figures), verification(figures),
                     headline(figures));
}

}  // namespace pluck
