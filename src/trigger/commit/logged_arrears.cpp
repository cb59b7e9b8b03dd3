#include "trigger/commit/logged_arrears.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr size_t most_entries = 256;
constexpr Duration alike_within = 100ms;

}  // namespace

std::vector<LinksBehind> arrears_for_log(std::span<const Arrears> arrears, const RunClock& clock) {
  std::vector<LinksBehind> behind;
  for (const Arrears one : arrears) {
    const DetectorTime since = clock.at(one.since);
    const bool is_alike = !behind.empty() && behind.back().links.end == one.link &&
                          std::chrono::abs(behind.back().since - since) < alike_within;
    if (!is_alike && behind.size() < most_entries) {
      behind.push_back({{one.link, one.link}, since});
    }
    behind.back().links.end = one.link + 1;
    behind.back().since = std::min(behind.back().since, since);
  }
  return behind;
}

std::vector<Arrears> arrears_from_log(std::span<const LinksBehind> behind, const RunClock& clock,
                                      const Geometry& detector) {
  std::vector<Arrears> arrears;
  LinkId link;
  for (const auto [links, since] : behind) {
    for (link = std::max(link, links.begin); link < std::min(links.end, LinkId{detector.links()}); ++link) {
      arrears.push_back({link, Instant{since - clock.at(Instant{})}});
    }
  }
  return arrears;
}

}  // namespace pluck
