#include "format/link_trouble.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "core/wording.h"

namespace pluck {
namespace {

constexpr size_t max_links_named = 10;
constexpr size_t max_sentences = 4;
/// Links whose offsets differ by less than this are taken to share a clock.
constexpr Duration same_offset = 500ms;

struct Group {
  LinkTrouble trouble;
  Doubt doubt;
  bool is_trustable;
  Duration offset;
  std::vector<LinkId> links;
};

std::vector<Group> group_by_clock(std::span<const LinkProgress> links) {
  std::vector<Group> groups;
  for (const LinkProgress& link : links) {
    if (!link.trouble ||
        !(is_wrong_clock(*link.trouble) || link.trouble == LinkTrouble::late || link.doubt != Doubt::none)) {
      continue;
    }
    const auto alike = std::ranges::find_if(groups, [&](const Group& group) {
      return group.trouble == link.trouble && group.doubt == link.doubt &&
             group.is_trustable == link.is_trustable &&
             std::abs(seconds(group.offset) - seconds(link.offset)) < seconds(same_offset);
    });
    if (alike != groups.end()) {
      alike->links.push_back(link.link);
    } else if (groups.size() < max_sentences) {
      groups.push_back({*link.trouble, link.doubt, link.is_trustable, link.offset, {link.link}});
    }
  }
  return groups;
}

std::string trust_advice(const Group& group) {
  const auto named = std::span(group.links).first(std::min(group.links.size(), max_links_named));
  return group.is_trustable ? fmt::format("; if the link's time is right, run `pluck trust --link {}`",
                                          fmt::join(named, " --link "))
                            : "";
}

std::string describe(const Group& group, Duration clock_offset) {
  const std::string links =
      fmt::format("{} {}", group.links.size() == 1 ? "link" : "links", some_of(group.links, max_links_named));
  if (group.trouble == LinkTrouble::clock_set_back) {
    return fmt::format(
        "the host's clock was set back, so {} would repeat timestamps of the last {:.1f} s, and wait "
        "until those have passed or no trigger needs them",
        links, -seconds(group.offset));
  }
  if (group.doubt == Doubt::unsteady) {
    return fmt::format(
        "the timestamps of {} do not keep step with the count, so records lack those samples; both must "
        "advance "
        "by one for each sample, and the boot number must stay",
        links);
  }
  if (group.doubt == Doubt::count_went_back) {
    return fmt::format(
        "the count of {} has gone back without a higher boot number, so records lack those samples; have the "
        "sender raise that number{}",
        links, trust_advice(group));
  }
  const std::string fact =
      fmt::format("the clock of {} is {} the host's", links, offset_in_words(group.offset));
  if (group.trouble == LinkTrouble::late) {
    return fact + ", so triggers wait that long";
  }
  if (group.doubt == Doubt::stepped) {
    return fmt::format("{} after a step, so records lack those samples; mend the clock that is wrong{}", fact,
                       trust_advice(group));
  }
  const double meant = std::round(seconds(clock_offset) + seconds(group.offset));
  const std::string setting =
      std::abs(meant - seconds(clock_offset)) < 1
          ? ""
          : fmt::format("; if all links are meant to be, set links.clock_offset_s = {:.0f}", meant + 0.0);
  return fmt::format("{}, so records lack those samples; mend the clock that is wrong{}{}", fact, setting,
                     trust_advice(group));
}

}  // namespace

std::string offset_in_words(Duration offset) {
  const double size = std::abs(seconds(offset));
  return fmt::format("{:.{}f} s {}", size, size < 1 ? 2 : 1, offset > 0ns ? "ahead of" : "behind");
}

std::vector<std::string> describe_clocks(const LinkTroubles& troubles, Duration clock_offset) {
  std::vector<std::string> sentences;
  for (const Group& group : group_by_clock(troubles.links)) {
    sentences.push_back(describe(group, clock_offset));
  }
  if (troubles.host_lag > 0ns) {
    sentences.push_back(
        fmt::format("either the host's clock was set back, and is {} its links, which go on, or an operator "
                    "has trusted their time",
                    offset_in_words(-troubles.host_lag)));
  }
  return sentences;
}

}  // namespace pluck
