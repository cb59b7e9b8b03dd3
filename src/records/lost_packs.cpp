#include "records/lost_packs.h"

#include <algorithm>

#include "records/record_queue.h"

namespace pluck {
namespace {

class LostPackReader final : public SampleReader {
 public:
  LostPackReader(std::unique_ptr<SampleReader> reader, std::shared_ptr<PackCache> cache,
                 const Geometry& detector)
      : reader_(std::move(reader)), cache_(std::move(cache)), detector_(detector), queue_(*cache_) {}

  bool has_room() const override { return queue_.has_room(); }
  bool idle() const override { return queue_.empty() && prepared_.empty() && reader_->idle(); }
  Losses losses() const override { return {.damaged = damaged_}; }
  void add(Record record) override { queue_.add(std::move(record)); }

  Result<bool> deliver(SampleSink& sink) override {
    queue_.open_packs();
    bool got_further = false;
    for (; reader_->has_room() && (!prepared_.empty() || queue_.has_indexes(0)); got_further = true) {
      if (prepared_.empty()) {
        list_lost_samples(queue_[0]);
        std::ranges::move(sink.prepare(queue_.take()), std::back_inserter(prepared_));
      } else {
        reader_->add(std::move(prepared_.front()));
        prepared_.pop_front();
      }
    }
    return reader_->deliver(sink).map([&](bool delivered) { return delivered || got_further; });
  }

 private:
  void list_lost_samples(RecordQueue::Entry& entry) {
    const auto is_gone = [](const auto& pack) { return is_lost(pack->outcome().value()); };
    const auto is_out_of_reach = [&](const auto& pack) { return !pack->outcome().value() && !is_gone(pack); };
    if (std::ranges::none_of(entry.packs, is_gone) || std::ranges::any_of(entry.packs, is_out_of_reach)) {
      return;
    }
    entry.packs.erase(std::remove_if(entry.packs.begin(), entry.packs.end(), is_gone), entry.packs.end());
    Record& record = entry.record;
    record.packs.clear();
    for (const std::shared_ptr<OpenPack>& pack : entry.packs) {
      record.packs.push_back(pack->ref());
    }
    std::vector<Gap> missing = record.missing;
    for (const LinkRange links : record.links(detector_)) {
      for (LinkId link = links.begin; link < links.end; ++link) {
        for (const SampleRange range : samples_in_no_pack(entry, link).ranges) {
          missing.push_back({link, range, GapReason::lost});
        }
      }
    }
    // A CheckedScan may have listed them already.
    if (missing.size() > record.missing.size() || has_lost_samples(record)) {
      damaged_.add({record.number(), record.number() + 1});
    }
    merge_gaps(missing);
    record.missing = std::move(missing);
  }

  SampleSet samples_in_no_pack(const RecordQueue::Entry& entry, LinkId link) const {
    const SampleRange window = detector_.samples_in(entry.record.stretch());
    const SampleRanges spans = spans_between(window, entry.record.missing_on(link));
    SampleSet stored;
    for (const std::shared_ptr<OpenPack>& pack : entry.packs) {
      for (const OpenPack::Extent& extent : pack->extents_near(detector_.module_of(link), window)) {
        if (extent.links.contains(link)) {
          stored.add(extent.range);
        }
      }
    }
    return SampleSet{{spans.begin(), spans.end()}} - stored;
  }

  std::unique_ptr<SampleReader> reader_;
  std::shared_ptr<PackCache> cache_;
  Geometry detector_;
  RecordQueue queue_;
  std::deque<Record> prepared_;
  RangeSet<uint64_t> damaged_;
};

}  // namespace

std::unique_ptr<SampleReader> with_lost_packs_as_gaps(std::unique_ptr<SampleReader> reader,
                                                      std::shared_ptr<PackCache> cache,
                                                      const Geometry& detector) {
  return std::make_unique<LostPackReader>(std::move(reader), std::move(cache), detector);
}

}  // namespace pluck
