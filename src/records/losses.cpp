#include "records/losses.h"

#include <fmt/ranges.h>

#include <vector>

#include "core/wording.h"

namespace pluck {
namespace {

constexpr size_t max_named_ranges = 20;

template <class T>
void name(std::vector<std::string>& parts, std::string_view noun, const RangeSet<T>& set) {
  std::vector<std::string> ranges;
  ranges.reserve(set.ranges.size());
  for (const Range<T> range : set.ranges) {
    // The catalog may not tell how far a run went in a hole.
    ranges.push_back(range.size() == 1                   ? fmt::format("{}", range.begin)
                     : range.end > T{max_trigger_number} ? fmt::format("{} onwards", range.begin)
                                                         : fmt::format("{}-{}", range.begin, range.end - 1));
  }
  if (!ranges.empty()) {
    const bool is_one = ranges.size() == 1 && set.ranges.front().size() == 1;
    parts.push_back(fmt::format("{}{} {}", noun, is_one ? "" : "s", some_of(ranges, max_named_ranges)));
  }
}

}  // namespace

void Losses::add(const Losses& more) {
  pages.add(more.pages);
  records.add(more.records);
  damaged.add(more.damaged);
  settings = settings || more.settings;
}

std::string Losses::in_words() const {
  std::vector<std::string> parts;
  name(parts, "record", records);
  name(parts, "samples of record", damaged);
  name(parts, "log page", pages);
  if (settings) {
    parts.emplace_back("its settings, for which the configured ones stand in");
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

Result<> Losses::check(RunNumber run) const {
  if (empty()) {
    return {};
  }
  return loss("run {} has lost data, of which no storage node has a copy: {}", run, in_words());
}

}  // namespace pluck
