#include "format/hit_messages.h"

#include <array>

namespace pluck {
namespace {

/// Joins the entries that are equal in `rest`, and whose `part` touches.
template <class Part, class Rest>
void join_along(std::vector<Unsearched>& all, Part Unsearched::* part, Rest Unsearched::* rest) {
  const auto kind = [&](const Unsearched& one) { return std::tie(one.reason, one.channel, one.*rest); };
  std::ranges::sort(all, {}, [&](const Unsearched& one) { return std::pair(kind(one), one.*part); });
  std::vector<Unsearched> joined;
  for (const Unsearched& next : all) {
    if (!joined.empty() && kind(joined.back()) == kind(next) &&
        (next.*part).begin <= (joined.back().*part).end) {
      (joined.back().*part).end = std::max((joined.back().*part).end, (next.*part).end);
    } else {
      joined.push_back(next);
    }
  }
  all = std::move(joined);
}

}  // namespace

std::string_view name_of(UnsearchedReason reason) {
  constexpr std::array names{"link_gap",      "not_arrived", "repeated_time", "excluded",
                             "finder_behind", "flooded",     "no_pedestal",   "screaming",
                             "masked",        "missed",      "finder_silent"};
  return names.at(static_cast<size_t>(reason));
}

std::string_view name_of(ChannelCondition condition) {
  constexpr std::array names{"good", "stuck", "screaming", "masked"};
  return names.at(static_cast<size_t>(condition));
}

void join_unsearched(std::vector<Unsearched>& all) {
  join_along(all, &Unsearched::window, &Unsearched::links);
  join_along(all, &Unsearched::links, &Unsearched::window);
}

}  // namespace pluck
