#include <fmt/ranges.h>

#include "bench/figures.h"
#include "core/wording.h"

namespace pluck {
namespace {

std::string setup(const Figures& figures) {
  const TrafficSpec& spec = figures.traffic;
  return fmt::format(
      "Cluster    {}: {} links; {} readout nodes, {} builders, {} storage nodes; run {}\n"
      "Traffic    {} at {:.0f} Hz for {:g} s; seed {}; clients {}\n"
      "           skew {:g}, median window {:g} us, full share {:g}, late by up to {:g} s, "
      "on for {:g}% of each {:g} s\n",
      figures.profile, figures.detector.links(), figures.readouts, figures.builders, figures.storage,
      figures.run, name_of(spec.mix), spec.rate_hz, seconds(spec.length), spec.seed, figures.clients,
      spec.skew, seconds(spec.median_window()) * 1e6, spec.is_mixed() ? spec.full_detector_share : 0,
      seconds(spec.history()), spec.spills.duty * 100, seconds(spec.spills.period));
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

std::string waits(const Tally& tally) {
  std::string text = "waits              count    p50 ms    p99 ms     max ms\n";
  for (size_t kind = 0; kind < tally.waits.size(); ++kind) {
    if (const Histogram& lengths = tally.waits[kind]; lengths.count() > 0) {
      text += fmt::format("{:14} {:9} {:9.1f} {:9.1f} {:10.1f}\n", trigger_kind_names[kind], lengths.count(),
                          in_ms(lengths.quantile(0.5)), in_ms(lengths.quantile(0.99)), in_ms(lengths.max()));
    }
  }
  return text;
}

std::string decisions(const Tally& tally) {
  std::string text =
      fmt::format("Decisions  {} offered, {} saved, {} incomplete, {} refused", tally.total(&Second::offered),
                  tally.total(&Second::saved), tally.incomplete, tally.total(&Second::refused));
  for (const auto& [reason, count] : tally.refusals) {
    text += fmt::format("; {} {}", name_of(reason), count);
  }
  return text + "\n";
}

std::string volume(const Figures& figures) {
  const LoggedVolume& logged = figures.logged;
  std::string text = fmt::format(
      "Records    {:.0f} fragments/s, {:.3f} GB/s\n"
      "Fetched    {:.1f} MB, {:.3f} times the union of the windows ({:.3f} times without sharing)\n",
      figures.per_second(logged.fragments), figures.gb_per_second(logged.record_bytes),
      megabytes(logged.fetched_bytes), logged.over_union(logged.fetched_bytes),
      logged.over_union(logged.record_bytes));
  text += fmt::format("Samples    {:.1f} MB, {:.3f} GB/s, with both copies\n",
                      megabytes(figures.sample_bytes()), figures.gb_per_second(figures.sample_bytes()));
  if (figures.stored_bytes) {
    text += fmt::format("Stored     {:.1f} MB, {:.3f} GB/s, compressed, with both copies and the log\n",
                        megabytes(*figures.stored_bytes), figures.gb_per_second(*figures.stored_bytes));
  }
  return text;
}

std::string overload(const Figures& figures) {
  if (figures.traffic.mix != Mix::overload) {
    return {};
  }
  const std::optional<Duration> recovery = figures.recovery_time();
  return fmt::format("Overload   saved {:.0f} a second at the peak, {:.0f}% of the rate; {}\n",
                     figures.peak_saved_rate(), figures.peak_saved_rate() / figures.traffic.rate_hz * 100,
                     recovery ? fmt::format("normal within {:g} s", seconds(*recovery)) : "did not recover");
}

std::string generator(const Figures& figures) {
  const Tally& tally = figures.tally;
  return fmt::format(
      "Generator  send lag p99 {:.1f} ms, max {:.1f} ms; held back by the cluster for {:.2f} s\n",
      in_ms(tally.send_lag.quantile(0.99)), in_ms(tally.send_lag.max()), seconds(tally.held_back));
}

std::string verification(const Figures& figures) {
  if (!figures.verified) {
    return "Verify     skipped\n";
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
    if (const Histogram& lengths = figures.tally.waits[kind]; lengths.count() > 0) {
      text += fmt::format(", {} p99 {:.1f} ms", trigger_kind_names[kind], in_ms(lengths.quantile(0.99)));
    }
  }
  const std::vector<std::string> shortfalls = figures.shortfalls();
  text += shortfalls.empty() ? "; held" : fmt::format("; did not hold: {}", fmt::join(shortfalls, "; "));
  text += figures.generator_limited() ? "; THE GENERATOR WAS LATE" : "";
  return text + (figures.verified ? "" : "; NOT VERIFIED");
}

std::string to_text(const Figures& figures) {
  return fmt::format("{}\n{}\n{}\n{}\n{}{}{}{}{}\n{}", setup(figures), series(figures), roles(figures.usage),
                     waits(figures.tally), decisions(figures.tally), volume(figures), overload(figures),
                     generator(figures), verification(figures), headline(figures));
}

}  // namespace pluck
