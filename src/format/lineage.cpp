#include "format/lineage.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <utility>

namespace pluck {
namespace {

/// Never 0, and as random as the era's identity.
uint64_t derive(EraId era, uint64_t number) {
  const std::array words{era.value, number};
  return static_cast<uint64_t>(checksum(std::as_bytes(std::span(words)))) | 1U;
}

bool share_an_era(const LogPosition& one, const LogPosition& other) {
  return one.cluster == other.cluster && one.era == other.era;
}

bool any_reaches(const std::vector<LogPosition>& heads, const LogPosition& position) {
  return std::ranges::any_of(heads, [&](const LogPosition& head) {
    return share_an_era(head, position) && position.place <= head.place;
  });
}

/// Keeps one head for each era.
void add_last(std::vector<LogPosition>& heads, LogPosition head) {
  if (const auto same = std::ranges::find_if(heads, std::bind_front(share_an_era, head));
      same != heads.end()) {
    head.place = std::max(head.place, same->place);
    heads.erase(same);
  }
  heads.push_back(head);
}

void add_earlier(std::vector<LogPosition>& heads, const std::vector<LogPosition>& earlier) {
  if (earlier != heads) {
    for (const LogPosition& head : std::exchange(heads, earlier)) {
      add_last(heads, head);
    }
  }
}

template <class T>
std::vector<T> latest_of(const std::vector<T>& all) {
  return {all.end() - static_cast<ptrdiff_t>(std::min(all.size(), max_eras)), all.end()};
}

}  // namespace

LogPosition Lineage::position(LogPlace place) const {
  return {cluster, eras.empty() ? EraId{} : eras.back().id, place};
}

bool Lineage::is_whole() const {
  // A cluster that begins again on emptied folders keeps its identity.
  return eras.size() < max_eras || cluster == ClusterId{derive(eras.front().id, 0)} ||
         eras.front().after.page == PageNumber{};
}

bool Lineage::includes(const LogPosition& position) const {
  const auto era = std::ranges::find(eras.rbegin(), eras.rend(), position.era, &Era::id);
  return (position.cluster == cluster && era != eras.rend() &&
          (era == eras.rbegin() || position.place <= std::prev(era)->after)) ||
         any_reaches(adopted, position);
}

bool Lineage::explains(const LogPosition& position) const {
  return includes(position) || any_reaches(given_up, position);
}

bool Lineage::left_out(const LogPosition& page) const {
  const auto own = std::ranges::find(eras, page.era, &Era::id);
  // A page of a higher epoch may be one of the next era's.
  return own != eras.end() && std::next(own) != eras.end() &&
         page.place.epoch == std::next(own)->after.epoch && !explains(page);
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
  return "is from another history of this cluster, such as the one that a restored backup replaced";
}

RunId Lineage::id_of(RunNumber run) const {
  for (const Era& era : eras | std::views::reverse | std::views::take(max_eras)) {
    if (era.first_run <= run) {
      return RunId{derive(era.id, run.value)};
    }
  }
  return {};
}

bool Lineage::has_given_up(RunNumber run, RunId id) const {
  return std::ranges::any_of(
      given_up, [&](const LogPosition& head) { return RunId{derive(head.era, run.value)} == id; });
}

Lineage Lineage::recent() const {
  return {.cluster = cluster,
          .eras = latest_of(eras),
          .adopted = eras.size() > max_eras ? std::vector<LogPosition>{} : adopted,
          .given_up = latest_of(given_up),
          .highest_run_given_up = highest_run_given_up};
}

void Lineage::begin(const Era& era) {
  if (cluster == ClusterId{}) {
    cluster = ClusterId{derive(era.id, 0)};
  }
  eras.push_back(era);
}

bool Lineage::learn(const Lineage& other) {
  if (eras.empty() || other.eras.empty() || &other == this) {
    return false;
  }
  const size_t known = eras.size();
  if (const auto first = std::ranges::find(other.eras, eras.front()); first != other.eras.end()) {
    eras.insert(eras.begin(), other.eras.begin(), first);
    add_earlier(adopted, other.adopted);
  }
  // Another branch may have given up this one's future.
  if (includes(other.beginning())) {
    add_earlier(given_up, other.given_up);
  }
  return eras.size() > known;
}

void Lineage::give_up(const LogPosition& head, const Lineage& other) {
  std::vector<LogPosition> heads = other.given_up;
  std::ranges::copy(other.adopted, std::back_inserter(heads));
  for (size_t next = 1; next < other.eras.size(); ++next) {
    heads.push_back({other.cluster, other.eras[next - 1].id, other.eras[next].after});
  }
  heads.push_back(head);
  for (const LogPosition& each : heads) {
    if (!includes(each)) {
      add_last(given_up, each);
    }
  }
}

}  // namespace pluck
