#pragma once

#include <map>

#include "core/config.h"
#include "format/builder_messages.h"

namespace pluck {

/// Stands in for the builders of a cluster in which each readout node has a host with one builder. A host
/// makes its parts one after another, at a fixed speed.
class ModelHosts {
 public:
  struct Outcome {
    JobDone report;
    Instant at;
  };

  ModelHosts(const Config& config, double bytes_per_second)
      : config_(config),
        bytes_per_second_(bytes_per_second),
        free_at_(config.nodes_of(Role::readout).size()) {}

  /// From now on the first so many hosts answer nothing, and the others do.
  void lose_first_hosts(uint32_t count) { lost_ = count; }
  bool is_lost(uint32_t host) const { return host < lost_; }

  /// The packs have a size if they are to be stored, and no names.
  Outcome build(const Job& job, Instant now) {
    std::map<uint32_t, std::pair<Part, uint64_t>> parts;
    for (const auto& [module, ranges] : job.wanted) {
      const LinkRange links = config_.detector.links_of(module);
      for (LinkId link = links.begin; link < links.end; ++link) {
        if (job.only.empty() || job.only.contains(link)) {
          auto& [part, bytes] = parts[config_.readout_of(link)];
          part.links.add({link, link + 1});
          for (const SampleRange range : ranges) {
            bytes += range.size() * config_.detector.sample_bytes();
          }
        }
      }
    }
    Outcome outcome{{job.epoch, job.number}, now};
    for (auto& [host, work] : parts) {
      auto& [part, bytes] = work;
      if (!is_lost(host)) {
        free_at_[host] =
            std::max(free_at_[host], now) + from_seconds(static_cast<double>(bytes) / bytes_per_second_);
        outcome.at = std::max(outcome.at, free_at_[host]);
        part.pack.blob.size = bytes;
      } else if (!job.unreachable.overlaps(part.links)) {
        outcome.at = std::max(outcome.at, now + patience);
        part.deferred = part.links;
      }
      outcome.report.parts.push_back(std::move(part));
    }
    return outcome;
  }

 private:
  static constexpr Duration patience = 500ms;

  const Config& config_;
  double bytes_per_second_;
  std::vector<Instant> free_at_;
  uint32_t lost_ = 0;
};

}  // namespace pluck
