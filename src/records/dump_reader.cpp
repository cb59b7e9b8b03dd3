#include "records/dump_reader.h"

#include "records/dump_cells.h"

namespace pluck {
namespace {

/// The index of each stays in memory until its cell is through.
constexpr size_t max_packs_under_way = 2048;

/// Takes cells from a SampleReader, which returns them in order.
class CellSink : public SampleSink {
 public:
  bool has_room() const { return packs_ < max_packs_under_way; }
  /// Returns the record to give to the reader.
  Record expect(DumpCells::Cell cell) {
    packs_ += weight_of(cell);
    return cells_.emplace_back(std::move(cell)).record;
  }

 protected:
  const DumpCells::Cell& cell(size_t place = 0) const { return cells_.at(place); }
  void finish_cell() {
    packs_ -= weight_of(cell());
    cells_.pop_front();
  }

 private:
  static size_t weight_of(const DumpCells::Cell& cell) { return 1 + cell.record.packs.size(); }

  std::deque<DumpCells::Cell> cells_;
  size_t packs_ = 0;
};

class GapSurvey final : public CellSink {
 public:
  std::vector<Record> prepare(Record record) override {
    if (has_lost_samples(record) || cell().whole->dump->has_more_gaps) {
      gaps_.insert(gaps_.end(), record.missing.begin(), record.missing.end());
    }
    if (gaps_.size() > 2 * merged_) {
      merge_gaps(gaps_);
      merged_ = gaps_.size();
    }
    finish_cell();
    return {};
  }
  void on_samples(const Record& /*record*/, LinkId /*link*/, SampleRange /*range*/,
                  ByteView /*samples*/) override {}

  void add_findings_to(Record& dump) {
    std::ranges::move(std::exchange(gaps_, {}), std::back_inserter(dump.missing));
    merge_gaps(dump.missing);
    merged_ = 0;
  }

 private:
  std::vector<Gap> gaps_;
  size_t merged_ = 0;
};

class CellJoiner final : public CellSink {
 public:
  void pass_on_to(SampleSink& sink) { sink_ = &sink; }

  /// The sink has been promised all but the gaps that it knows of.
  std::vector<Record> prepare(Record record) override {
    has_new_loss_.push_back(record.missing != cell(has_new_loss_.size()).record.missing);
    return SampleSink::prepare(std::move(record));
  }
  void begin_record(const Record& record) override {
    if (cell().is_first) {
      sink_->begin_record(whole());
    }
    if (has_new_loss_.front()) {
      fail(loss("record {} of run {} cannot be read: a pack of it is lost", record.number(),
                run_of(record.accepted.trigger))
               .value());
    }
  }
  void begin_fragment(const Record& /*record*/, LinkId link) override {
    if (!has_failed_ && link != open_link_) {
      close_fragment();
      open_link_ = link;
      sink_->begin_fragment(whole(), link);
    }
  }
  void on_samples(const Record& /*record*/, LinkId link, SampleRange range, ByteView samples) override {
    if (!has_failed_) {
      sink_->on_samples(whole(), link, range, samples);
    }
  }
  void end_record(const Record& /*record*/) override {
    if (cell().is_last && !std::exchange(has_failed_, !status_)) {
      close_fragment();
      sink_->end_record(whole());
    }
    has_new_loss_.pop_front();
    finish_cell();
  }
  Result<> on_unreadable(const Record& record, Error error) override {
    fail(std::move(error));
    end_record(record);
    return status_;
  }

  /// The sink's answer to a failure.
  const Result<>& status() const { return status_; }

 private:
  const Record& whole() const { return *cell().whole; }

  void close_fragment() {
    if (const std::optional<LinkId> link = std::exchange(open_link_, std::nullopt)) {
      sink_->end_fragment(whole(), *link);
    }
  }
  void fail(Error error) {
    if (!std::exchange(has_failed_, true)) {
      open_link_.reset();
      status_ = sink_->on_unreadable(whole(), std::move(error));
    }
  }

  SampleSink* sink_ = nullptr;
  std::deque<bool> has_new_loss_;  ///< For each of the first cells.
  std::optional<LinkId> open_link_;
  bool has_failed_ = false;  ///< The rest of this record is passed over.
  Result<> status_;
};

class DumpReader final : public SampleReader {
 public:
  DumpReader(std::unique_ptr<SampleReader> reader, BlobSource& blobs, const Geometry& detector,
             uint64_t cache_bytes)
      : reader_(std::move(reader)), detector_(detector), cells_(blobs, detector, cache_bytes) {}

  bool has_room() const override { return waiting_.empty() && reader_->has_room(); }
  bool idle() const override { return waiting_.empty() && reader_->idle(); }
  Losses losses() const override { return reader_->losses(); }

  void add(Record record) override {
    if (waiting_.empty() && !record.dump) {
      reader_->add(std::move(record));
    } else {
      waiting_.push_back(std::move(record));
    }
  }

  Result<bool> deliver(SampleSink& sink) override {
    if (pass_ == nullptr && (waiting_.empty() || (waiting_.front().dump && !reader_->idle()))) {
      return reader_->deliver(sink);
    }
    joiner_.pass_on_to(sink);
    if (pass_ != nullptr && !(cells_.idle() && reader_->idle())) {
      return read_cells();
    }
    if (pass_ == &survey_) {
      begin_reading(sink);
    } else if (pass_ == &joiner_) {
      pass_ = nullptr;
      waiting_.pop_front();
    } else if (waiting_.front().dump) {
      begin_survey(sink);
    } else {
      reader_->add(std::move(waiting_.front()));
      waiting_.pop_front();
    }
    return true;
  }

 private:
  void begin_survey(const SampleSink& sink) {
    pass_ = &survey_;
    const Record& dump = waiting_.front();
    if (dump.is_suspect || dump.sample_bytes(detector_) <= sink.largest_survey()) {
      cut(slices_of(dump, detector_));
    }
  }

  void begin_reading(SampleSink& sink) {
    pass_ = &joiner_;
    survey_.add_findings_to(waiting_.front());
    cut(sink.prepare(std::move(waiting_.front())));
  }

  void cut(std::vector<Record> parts) {
    for (Record& part : parts) {
      cells_.add(std::move(part));
    }
  }

  Result<bool> read_cells() {
    for (std::optional<DumpCells::Cell> cell;
         pass_->has_room() && reader_->has_room() && (cell = cells_.next());) {
      reader_->add(pass_->expect(std::move(*cell)));
    }
    Result<bool> got_further = reader_->deliver(*pass_);
    PLUCK_TRY(joiner_.status());
    return got_further;
  }

  std::unique_ptr<SampleReader> reader_;
  Geometry detector_;
  DumpCells cells_;
  std::deque<Record> waiting_;  ///< A dump, and what came after it.
  GapSurvey survey_;
  CellJoiner joiner_;
  CellSink* pass_ = nullptr;  ///< One of those two, while the first of waiting_ is being read.
};

}  // namespace

std::unique_ptr<SampleReader> with_dumps(std::unique_ptr<SampleReader> reader, BlobSource& blobs,
                                         const Geometry& detector, uint64_t manifest_cache_bytes) {
  return std::make_unique<DumpReader>(std::move(reader), blobs, detector, manifest_cache_bytes);
}

}  // namespace pluck
