#include "records/peek.h"

#include "core/wording.h"

namespace pluck {

int64_t PeekRequest::newest_samples(const Geometry& detector) const {
  return std::max<int64_t>(1, newest / detector.sample_period);
}

Result<uint64_t> PeekRequest::checked_bytes(const Geometry& detector) const {
  if (links.empty()) {
    return bad_input("a peek needs at least one link");
  }
  const auto is_out_of_order = [](LinkRange a, LinkRange b) { return b.begin < a.end; };
  if (std::ranges::any_of(links.ranges, &LinkRange::empty) ||
      std::ranges::adjacent_find(links.ranges, is_out_of_order) != links.ranges.end()) {
    return bad_input("a peek's ranges of links must ascend, and none may be empty");
  }
  if (const LinkId last = links.ranges.back().end - 1; last.value >= detector.links()) {
    return bad_input("there is no link {}; the last is {}", last, detector.links() - 1);
  }
  if (window ? window->empty() : newest <= 0ns) {
    return bad_input("a peek's window must end after it begins");
  }
  if (window && (window->begin < DetectorTime{} || window->end > end_of_time - 2 * detector.frame_period())) {
    return bad_input("a peek's window must lie between the years 1970 and 2116");
  }
  const auto samples =
      static_cast<uint64_t>(window ? detector.samples_in(*window).size() : newest_samples(detector));
  const uint64_t bytes_per_sample = length_of(links) * detector.sample_bytes();
  if (const uint64_t most = max_peek_bytes / bytes_per_sample; samples > most) {
    return bad_input(
        "a peek may have {} MiB of samples, which is {:.6g} ms of {}; ask for fewer links or a shorter time",
        max_peek_bytes >> 20, seconds(detector.sample_period * static_cast<int64_t>(most)) * 1e3,
        counted(length_of(links), "link"));
  }
  return samples * bytes_per_sample;
}

Result<RangeSet<LinkId>> links_to_peek_at(const RangeSet<uint64_t>& modules, const RangeSet<uint64_t>& links,
                                          const Geometry& detector, const ModuleSet& uninstalled) {
  RangeSet<LinkId> all;
  for (const Range<uint64_t> range : modules.ranges) {
    if (range.end > detector.modules) {
      return bad_input("there is no module {}; the last is {}", range.end - 1, detector.modules - 1);
    }
    all.add({detector.links_of(ModuleId(range.begin)).begin, detector.links_of(ModuleId(range.end - 1)).end});
  }
  for (const Range<uint64_t> range : links.ranges) {
    if (range.end > detector.links()) {
      return bad_input("there is no link {}; the last is {}", range.end - 1, detector.links() - 1);
    }
    all.add({LinkId(range.begin), LinkId(range.end)});
  }
  return all.empty() ? detector.links_of(detector.modules_but(uninstalled)) : all;
}

uint64_t Peek::offset_of(LinkId link) const {
  PLUCK_CHECK(links.contains(link));
  uint64_t before = 0;
  for (auto range = links.ranges.begin(); range != links.ranges.end() && range->begin < link; ++range) {
    before += std::min(range->end, link) - range->begin;
  }
  return before * samples().size() * detector.sample_bytes();
}

std::span<const uint16_t> Peek::values_of(LinkId link) const {
  return {reinterpret_cast<const uint16_t*>(bytes.data() + offset_of(link)),
          static_cast<size_t>(samples().size()) * detector.channels};
}

Record Peek::as_record() const {
  Record record;
  record.accepted.decision.t = window.begin;
  record.accepted.decision.after = window.size();
  ModuleList& modules = record.accepted.modules;
  for (const LinkRange range : links.ranges) {
    for (ModuleId module = detector.module_of(range.begin); module <= detector.module_of(range.end - 1);
         ++module) {
      if (modules.empty() || modules.back() != module) {
        modules.push_back(module);
      }
    }
  }
  record.excerpt.links = links;
  record.missing = missing;
  return record;
}

void Peek::pass_fragments(const Record& record, SampleSink& sink) const {
  const SampleRange all = samples();
  const uint64_t size = detector.sample_bytes();
  uint64_t offset = 0;
  for (const LinkRange range : links.ranges) {
    for (LinkId link = range.begin; link < range.end; ++link, offset += all.size() * size) {
      sink.begin_fragment(record, link);
      for (const SampleRange span : spans_between(all, record.missing_on(link))) {
        sink.on_samples(record, link, span,
                        bytes.view().subspan(offset + (span.begin - all.begin) * size, span.size() * size));
      }
      sink.end_fragment(record, link);
    }
  }
}

}  // namespace pluck
