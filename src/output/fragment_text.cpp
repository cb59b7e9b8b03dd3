#include "output/fragment_text.h"

#include <map>
#include <tuple>

#include "output/text.h"

namespace pluck {

std::string describe_fragments(const Record& record, const Geometry& detector) {
  const SampleRange samples = detector.samples_in(record.stretch());
  const RangeSet<LinkId>& links = record.excerpt.links;
  std::string text = fmt::format(
      "{:10}{} links, each with a {} of {} samples from sample {}\n", "", record.fragments(detector),
      record.stretch() == record.window() ? "window" : "stretch", samples.size(), samples.begin);
  std::map<std::tuple<decltype(samples.begin), decltype(samples.size()), std::string_view>, RangeSet<LinkId>>
      alike;
  for (const Gap& gap : gaps_within(samples, record.missing)) {
    if (links.empty() || links.contains(gap.link)) {
      alike[{gap.range.begin, gap.range.size(), name_of(gap.reason)}].add({gap.link, gap.link + 1});
    }
  }
  for (const auto& [gap, lacking] : alike) {
    const auto& [first, count, reason] = gap;
    const bool is_one = lacking.ranges.size() == 1 && lacking.ranges[0].size() == 1;
    text += fmt::format("{:10}{} {} {} {} from sample {}: {}\n", "", is_one ? "link" : "links",
                        list_ranges(lacking), is_one ? "lacks" : "lack", count, first, reason);
  }
  return text;
}

}  // namespace pluck
