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
  if (position.cluster == ClusterId{}) {
    return std::ranges::any_of(adopted, [&](const LogPosition& newest) {
      return newest.era == position.era && position.place <= newest.place;
    });
  }
  const auto era = std::ranges::find(eras, position.era, &Era::id);
  return position.cluster == cluster && era != eras.end() &&
         (std::next(era) == eras.end() || position.place <= std::next(era)->after);
}

bool Lineage::admits(const LogPosition& position) const {
  return includes(position) ||
         (position.cluster == cluster && eras.size() == max_eras && position.place <= eras.front().after);
}

std::optional<std::string> Lineage::objection_to(const LogPosition& position) const {
  if (admits(position)) {
    return std::nullopt;
  }
  if (position.cluster == ClusterId{}) {
    return "is of format version 1, and is not one that this cluster was upgraded with";
  }
  if (position.cluster != cluster) {
    return fmt::format("belongs to another cluster, {:016x}", position.cluster);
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
    adopted.clear();
  }
}

}  // namespace pluck
