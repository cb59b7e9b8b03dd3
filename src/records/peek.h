// A look at the samples in the buffers, which leaves no record.
#pragma once

#include "records/sample_reader.h"

namespace pluck {

/// The most bytes of samples in one peek.
inline constexpr uint64_t max_peek_bytes = 64U << 20;

struct PeekRequest {
  RangeSet<LinkId> links;
  /// Nothing asks for the newest samples.
  std::optional<TimeRange> window;
  Duration newest = 1ms;  ///< Their length. It is at least one sample.

  void add_link(LinkId link) { links.add({link, link + 1}); }
  void add_module(ModuleId module, const Geometry& detector) { links.add(detector.links_of(module)); }

  /// Fails with the cause unless it names some links of the detector, a possible time, and at most
  /// max_peek_bytes. Otherwise it gives their number.
  Result<uint64_t> checked_bytes(const Geometry& detector) const;
  int64_t newest_samples(const Geometry& detector) const;
};

/// All the links of these modules, and these links. It fails if the detector lacks one. With none of either,
/// it gives those of the installed modules.
Result<RangeSet<LinkId>> links_to_peek_at(const RangeSet<uint64_t>& modules, const RangeSet<uint64_t>& links,
                                          const Geometry& detector, const ModuleSet& uninstalled);

struct Peek {
  Geometry detector;
  RangeSet<LinkId> links;
  TimeRange window;
  std::vector<Gap> missing;  ///< By link, then by sample.
  /// By link, sample and channel, with zeros in the gaps.
  Bytes bytes;

  bool complete() const { return missing.empty(); }
  SampleRange samples() const { return detector.samples_in(window); }
  /// By sample and channel, with zeros in the gaps. The link must be one of `links`.
  std::span<const uint16_t> values_of(LinkId link) const;
  /// Where that link's samples begin in `bytes`.
  uint64_t offset_of(LinkId link) const;
  /// For code that is written for records. It has the window, modules, links and gaps, and no trigger.
  Record as_record() const;
  /// What a SampleReader would pass between the beginning and the end of that record.
  void pass_fragments(const Record& record, SampleSink& sink) const;
};

struct PeekError : Error {
  /// A readout node had other work. The same peek may succeed in a moment.
  bool is_busy = false;
};
using PeekResult = tl::expected<Peek, PeekError>;

}  // namespace pluck
