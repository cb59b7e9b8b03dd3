#include "check/cluster_checks.h"

#include <fmt/ranges.h>

#include <map>

#include "core/wording.h"
#include "launch/host.h"
#include "ring/ring_writer.h"

namespace pluck {
namespace {

/// Any two hosts are then within the lead that a link's clock is allowed.
constexpr Duration clock_tolerance = max_link_clock_lead / 2;
constexpr size_t max_named = 4;

using Nodes = std::vector<const Node*>;

/// Such as "storage-1, builder-1 on host b".
std::string describe(const Nodes& nodes) {
  std::vector<std::string_view> names;
  std::ranges::transform(nodes, std::back_inserter(names), &Node::name);
  return fmt::format("{} on host {}", some_of(names, max_named), nodes.front()->host);
}

std::vector<std::string> differing_keys(const std::vector<Setting>& ours, const Setup& theirs) {
  std::vector<std::string> keys;
  for (const Setting& setting : ours) {
    if (std::ranges::find(theirs.settings, setting) == theirs.settings.end()) {
      keys.push_back(setting.key);
    }
  }
  return keys;
}

/// The least by which the node's clock is certain to be ahead, or if negative, behind.
Duration certain_lead(const Sighting& sighting) {
  return std::max(sighting.least_lead, std::min(0ns, sighting.most_lead));
}

class Judge {
 public:
  Judge(const Config& config, std::span<const Sighting> sightings, std::span<const NodeId> retired)
      : config_(config), sightings_(sightings), retired_(retired) {}

  Findings run(bool is_applied) && {
    check_answers();
    if (std::ranges::any_of(sightings_, [](const Sighting& one) { return one.setup.has_value(); })) {
      check_settings(is_applied);
      check_clocks();
    }
    return std::move(findings_);
  }

 private:
  using Complaint = std::optional<std::string>;

  /// One fault for the nodes of each host that earn the same complaint, or else one line that all is well.
  template <class Complain>
  void judge(std::string_view topic, std::string all_well, Complain complain) {
    std::map<std::pair<std::string, std::string>, Nodes> groups;
    for (const Node& node : config_.nodes) {
      if (ports_of(node.role) == 0 || std::ranges::count(retired_, node.id) > 0) {
        continue;
      }
      if (const Complaint complaint = complain(node, sightings_[node.id.value])) {
        groups[{node.host, *complaint}].push_back(&node);
      }
    }
    for (const auto& [key, nodes] : groups) {
      findings_.push_back({topic, Verdict::fault, fmt::format("{}: {}", describe(nodes), key.second)});
    }
    if (groups.empty()) {
      findings_.push_back({topic, Verdict::ok, std::move(all_well)});
    }
  }

  void check_answers() {
    judge("nodes", "all answer, and have the same credentials as this machine",
          [](const Node& node, const Sighting& sighting) -> Complaint {
            if (sighting.lost_bytes) {
              return fmt::format(
                  "small messages are answered, but not one of {} bytes; the likely cause is an MTU that "
                  "differs between that host, this one and the switches between them",
                  *sighting.lost_bytes);
            }
            if (sighting.setup || sighting.objection) {
              return sighting.objection;
            }
            return fmt::format(
                "no answer at {}; run `pluck check` there, and look for a firewall or another base_port",
                node.address);
          });
  }

  void check_settings(bool is_applied) {
    std::vector<Setting> ours = shared_settings(config_);
    std::erase_if(ours, [&](const Setting& one) { return is_applied && one.key.starts_with("selection."); });
    judge("configuration", "the nodes that answer run with the same settings as this machine",
          [&](const Node& /*node*/, const Sighting& sighting) -> Complaint {
            const auto keys =
                sighting.setup ? differing_keys(ours, *sighting.setup) : std::vector<std::string>();
            if (keys.empty()) {
              return std::nullopt;
            }
            return fmt::format(
                "started with a configuration that differs from this one in {}; use one file everywhere, and "
                "restart them",
                fmt::join(keys, ", "));
          });
  }

  void check_clocks() {
    std::map<std::string, Duration> worst_of_host;
    for (const Node& node : config_.nodes) {
      const Duration lead = certain_lead(sightings_[node.id.value]);
      if (Duration& worst = worst_of_host[node.host]; abs(lead) > abs(worst)) {
        worst = lead;
      }
    }
    judge("clocks",
          fmt::format("none was found more than {} ms from this machine's, and no link's is off",
                      clock_tolerance / 1ms),
          [&](const Node& node, const Sighting& sighting) -> Complaint {
            std::vector<std::string> faults = describe_clocks(sighting.links, config_.links.clock_offset);
            if (abs(certain_lead(sighting)) > clock_tolerance) {
              const Duration worst = worst_of_host.at(node.host);
              faults.push_back(
                  fmt::format("the clock is {:.2f} s {} this machine's; synchronise them, as with NTP or PTP",
                              seconds(abs(worst)), worst > 0ns ? "ahead of" : "behind"));
            }
            return faults.empty() ? Complaint() : fmt::format("{}", fmt::join(faults, "; "));
          });
  }

  const Config& config_;
  std::span<const Sighting> sightings_;
  std::span<const NodeId> retired_;
  Findings findings_;
};

}  // namespace

Findings check_cluster(const Config& config, std::span<const Sighting> sightings,
                       std::span<const NodeId> retired, bool expected_up, bool is_applied) {
  const auto is_silent = [](const Sighting& sighting) { return !sighting.setup && !sighting.objection; };
  if (!expected_up && std::ranges::all_of(sightings, is_silent)) {
    return {
        {"nodes", Verdict::note,
         "none is up; check again after `pluck up`, to compare the hosts' credentials, configurations and "
         "clocks"}};
  }
  return Judge(config, sightings, retired).run(is_applied);
}

}  // namespace pluck
