#include "format/lineage.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace pluck {
namespace {

/// Never 0, and as random as the era's identity.
uint64_t derive(EraId era, uint64_t number) {
  const std::array words{era.value, number};
  return static_cast<uint64_t>(checksum(std::as_bytes(std::span(words)))) | 1U;
}

}  // namespace

LogPosition Lineage::position(LogPlace place) const {
  return {cluster, eras.empty() ? EraId{} : eras.back().id, place};
}

bool Lineage::includes(const LogPosition& position) const {
  const auto reaches_it = [&](const LogPosition& proven) {
    return proven.cluster == position.cluster && proven.era == position.era && position.place <= proven.place;
  };
  if (std::ranges::any_of(adopted, reaches_it)) {
    return true;
  }
  const auto era = std::ranges::find(eras, position.era, &Era::id);
  return position.cluster == cluster && era != eras.end() &&
         (std::next(era) == eras.end() || position.place <= std::next(era)->after);
}

bool Lineage::may_include(const LogPosition& position) const {
  return includes(position) ||
         (position.cluster == cluster && eras.size() == max_eras && position.place <= eras.front().after);
}

bool Lineage::left_out(EraId era, LogPlace page) const {
  const auto own = std::ranges::find(eras, era, &Era::id);
  if (own == eras.end() || std::next(own) == eras.end()) {
    return false;
  }
  // A page of a higher epoch may be one of the next era's.
  const LogPlace end = std::next(own)->after;
  return page.epoch == end.epoch && page > end;
}

std::optional<std::string> Lineage::objection_to(const LogPosition& position) const {
  if (includes(position)) {
    return std::nullopt;
  }
  if (position.cluster == ClusterId{}) {
    return "is of format version 1, and is not one that this cluster was upgraded with";
  }
  if (position.cluster != cluster) {
    return fmt::format("belongs to another cluster, {:016x}", position.cluster);
  }
  if (may_include(position)) {
    return fmt::format(
        "has missed {} starts of the cluster, and may be from another history (keep it: if it is from this "
        "one, `pluck down` and `up` admit it)",
        max_eras);
  }
  return "is from another history of this cluster, such as the one that a restored backup replaced";
}

RunId Lineage::id_of(RunNumber run) const {
  for (const Era& era : eras | std::views::reverse) {
    if (era.first_run <= run) {
      return RunId{derive(era.id, run.value)};
    }
  }
  return {};
}

void Lineage::begin(const Era& era) {
  if (cluster == ClusterId{}) {
    cluster = ClusterId{derive(era.id, 0)};
  }
  eras.push_back(era);
  if (eras.size() > max_eras) {
    eras.erase(eras.begin());
    std::erase_if(adopted, [](const LogPosition& proven) { return proven.cluster == ClusterId{}; });
  }
}

}  // namespace pluck
