#include "check/cluster_checks.h"

#include <fmt/ranges.h>

#include <map>

#include "config/live_keys.h"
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

/// The least by which the node's clock is certain to be ahead, or if negative, behind.
Duration certain_lead(const Sighting& sighting) {
  return std::max(sighting.least_lead, std::min(0ns, sighting.most_lead));
}

class Judge {
 public:
  Judge(const Config& config, const ClusterView& view)
      : config_(config), view_(view), sightings_(view.sightings), retired_(view.status.retired) {}

  Findings run() && {
    check_answers();
    if (std::ranges::any_of(sightings_, [](const Sighting& one) { return one.setup.has_value(); })) {
      check_settings();
      check_versions();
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

  /// What `pluck apply` has changed makes a node stale at most.
  std::vector<std::string> wrong_keys_of(const Node& node) const {
    const auto found = view_.residents.find(node.id);
    if (found == view_.residents.end() || found->second.is_of_last_release) {
      return {};
    }
    const auto is_known_in = [](const std::vector<Setting>& settings, const std::string& key) {
      return std::ranges::count(settings, key, &Setting::key) > 0;
    };
    std::vector<std::string> keys = differing_keys(view_.settings, found->second.settings);
    std::erase_if(keys, [&](const std::string& key) {
      // Another version may have other keys.
      return is_live_key(key)
                 ? view_.is_applied || key == format_key
                 : !is_known_in(view_.settings, key) || !is_known_in(found->second.settings, key);
    });
    return keys;
  }

  void check_versions() {
    std::string text = describe_versions(view_.residents);
    const LogState* const state = log_state(view_.status);
    if (state != nullptr) {
      text += fmt::format("; the cluster's format is {}", state->version);
    }
    const bool are_mixed = count_versions(view_.residents).size() > 1;
    const bool may_rise = state != nullptr && state->version < newest_version;
    if (may_rise) {
      text += fmt::format(", and cluster.format can raise it to {} once every host and client is upgraded",
                          newest_version);
    }
    if (!view_.residents.empty()) {
      findings_.push_back({"versions", are_mixed || may_rise ? Verdict::note : Verdict::ok, std::move(text)});
    }
    if (std::optional<std::string> stale = describe_stale(config_, view_.residents)) {
      findings_.push_back({"stale", Verdict::note, std::move(*stale)});
    }
  }

  void check_settings() {
    judge("configuration", "the nodes that answer started with no settings that conflict with this machine's",
          [&](const Node& node, const Sighting& /*sighting*/) -> Complaint {
            const std::vector<std::string> keys = wrong_keys_of(node);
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
  const ClusterView& view_;
  std::span<const Sighting> sightings_;
  std::span<const NodeId> retired_;
  Findings findings_;
};

}  // namespace

Findings check_cluster(const Config& config, const ClusterView& view, bool expected_up) {
  const auto is_silent = [](const Sighting& sighting) { return !sighting.setup && !sighting.objection; };
  if (!expected_up && std::ranges::all_of(view.sightings, is_silent)) {
    return {
        {"nodes", Verdict::note,
         "none is up; check again after `pluck up`, to compare the hosts' credentials, configurations and "
         "clocks"}};
  }
  return Judge(config, view).run();
}

}  // namespace pluck
