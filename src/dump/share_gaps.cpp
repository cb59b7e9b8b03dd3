#include "dump/share_gaps.h"

#include "format/writer_overlaps.h"

namespace pluck {
namespace {

/// They fill 10 MB at most, and are half as many again as the leader asks of one share.
constexpr size_t most_reported_gaps = 3U << 17;

bool is_in(const LinkStretch& window, const Gap& gap) {
  return gap.range.overlaps(window.range) && window.links.contains(gap.link);
}

}  // namespace

void add_gaps(ShareContents& contents, std::span<const Gap> gaps, const SamplesByLink& wanted) {
  for (const Gap& gap : gaps) {
    if (const auto samples = wanted.sets().find(gap.link); samples != wanted.sets().end()) {
      const SampleSet parts = SampleSet{{gap.range}} & samples->second;
      for (const SampleRange part : parts.ranges) {
        contents.gaps.push_back({gap.link, part, gap.reason});
      }
    }
  }
  merge_gaps(contents.gaps);
}

void shorten_gaps(ShareContents& contents, size_t most, std::span<const LinkStretch> windows) {
  std::vector<Gap>& gaps = contents.gaps;
  if (gaps.size() <= most) {
    return;
  }
  auto end = gaps.begin() + static_cast<ptrdiff_t>(most);
  for (const LinkStretch& window : windows) {
    const auto first = std::ranges::find_if(gaps, [&](const Gap& gap) { return is_in(window, gap); });
    if (first >= end && first != gaps.end()) {
      std::iter_swap(first, end++);
    }
  }
  contents.has_more_gaps = contents.has_more_gaps || end != gaps.end();
  gaps.erase(end, gaps.end());
  merge_gaps(gaps);
}

void mark_windows(ShareContents& contents, const SamplesByLink& samples,
                  std::span<const LinkStretch> windows) {
  for (const auto& [link, times] : samples.sets()) {
    for (const LinkStretch& window : windows) {
      const auto found =
          std::ranges::find_if(times.ranges, [&](SampleRange range) { return is_in(window, {link, range}); });
      if (found != times.ranges.end() &&
          std::ranges::none_of(contents.gaps, [&](const Gap& gap) { return is_in(window, gap); })) {
        const SampleIndex first = (*found & window.range).begin;
        contents.gaps.push_back({link, {first, first + 1}, GapReason::link_gap});
        merge_gaps(contents.gaps);
      }
    }
  }
}

void unlist_stored(ShareContents& contents, const SamplesByLink& stored,
                   std::span<const LinkStretch> windows) {
  const SamplesByLink listed = take_out_stored(contents.gaps, stored);
  mark_windows(contents, listed, windows);
}

void leave_only_marks(ShareContents& contents, std::span<const LinkStretch> windows) {
  SamplesByLink listed;
  for (const Gap& gap : std::exchange(contents.gaps, {})) {
    listed.add(gap.link, gap.range);
  }
  mark_windows(contents, listed, windows);
}

void fit_in_one_message(std::vector<ShareReport>& reports) {
  std::ranges::sort(reports, {}, &ShareReport::share);
  size_t gaps = 0;
  for (ShareReport& report : reports) {
    const size_t more = report.contents ? report.contents->gaps.size() : 0;
    if (gaps > 0 && gaps + more > most_reported_gaps) {
      report.contents.reset();
    } else {
      gaps += more;
    }
  }
}

}  // namespace pluck
