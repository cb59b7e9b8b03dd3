#include "records/spooling_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "format/sample_codec.h"

namespace pluck {
namespace {

constexpr uint64_t played_bytes_at_once = 1U << 20;

/// One module's samples of one window, link after link, in a temporary file.
class Spool final : public SampleSink {
 public:
  Spool(const Geometry& detector, SampleRange window) : detector_(detector), window_(window) {
    std::error_code no_folder;
    file_ =
        ::open(std::filesystem::temp_directory_path(no_folder).c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  }
  Spool(const Spool&) = delete;
  Spool& operator=(const Spool&) = delete;
  ~Spool() override {
    if (file_ >= 0) {
      ::close(file_);
    }
  }

  bool reserve(uint64_t links) const {
    return ::fallocate(file_, 0, 0, static_cast<off_t>(links * window_.size() * detector_.sample_bytes())) ==
           0;
  }
  void begin_module(const LinkRuns& links) { links_ = links; }
  /// The first thing that went wrong.
  const std::optional<Error>& error() const { return error_; }

  void on_samples(const Record& /*record*/, LinkId link, SampleRange range, ByteView samples) override {
    check(::pwrite(file_, samples.data(), samples.size(), offset_of(link, range.begin)), samples.size());
  }
  Result<> on_unreadable(const Record& /*record*/, Error error) override {
    error_ = error_.value_or(std::move(error));
    return {};
  }

  /// Valid until the next call, unless there is an error().
  ByteView read(LinkId link, SampleRange range) {
    buffer_.resize(range.size() * detector_.sample_bytes());
    check(::pread(file_, buffer_.data(), buffer_.size(), offset_of(link, range.begin)), buffer_.size());
    return buffer_;
  }

 private:
  off_t offset_of(LinkId link, SampleIndex sample) const {
    const int64_t place =
        static_cast<int64_t>(count_links(links_, link)) * window_.size() + (sample - window_.begin);
    return place * static_cast<off_t>(detector_.sample_bytes());
  }

  void check(ssize_t done, size_t wanted) {
    if (!error_ && std::cmp_not_equal(done, wanted)) {
      error_ = failure("cannot pass a large record through a temporary file: {}",
                       std::strerror(done < 0 ? errno : EIO))
                   .value();
    }
  }

  Geometry detector_;
  SampleRange window_;
  LinkRuns links_;
  int file_ = -1;
  std::vector<std::byte> buffer_;
  std::optional<Error> error_;
};

class SpoolingReader final : public SampleReader {
 public:
  SpoolingReader(std::unique_ptr<SampleReader> reader, const Geometry& detector, uint64_t cache_bytes)
      : reader_(std::move(reader)), detector_(detector), cache_bytes_(cache_bytes) {}

  bool has_room() const override { return waiting_.empty() && reader_->has_room(); }
  bool idle() const override { return waiting_.empty() && reader_->idle(); }

  void add(Record record) override {
    if (waiting_.empty() && !is_oversized(record)) {
      reader_->add(std::move(record));
    } else {
      waiting_.push_back(std::move(record));
    }
  }

  Result<bool> deliver(SampleSink& sink) override {
    if (!spool_ && (waiting_.empty() || !reader_->idle())) {
      return reader_->deliver(sink);
    }
    if (!spool_) {
      begin_record(sink);
    } else if (!reader_->idle()) {
      add_slices();
      return reader_->deliver(*spool_);
    } else if (spool_->error() || module_ == record().accepted.modules.size()) {
      PLUCK_TRY(end_record(sink));
    } else if (!unread_.empty()) {
      add_slices();
    } else {
      play_some(sink);
    }
    return true;
  }

 private:
  const Record& record() const { return waiting_.front(); }
  SampleRange window() const { return detector_.samples_in(record().stretch()); }
  int64_t samples_for(uint64_t bytes) const {
    return static_cast<int64_t>(bytes / detector_.sample_bytes()) + 1;
  }

  uint64_t most_links_of_a_module(const Record& record) const {
    uint64_t most = 0;
    for (const ModuleId module : record.accepted.modules) {
      most = std::max(most, count_links(record.excerpt.links_of(module, detector_)));
    }
    return most;
  }

  /// By what its packs can hold too, since a long window may be nearly all missing.
  bool is_oversized(const Record& record) const {
    uint64_t held = 0;
    for (const PackRef& pack : record.packs) {
      held += std::min(pack.blob.size, max_blob_bytes) * max_compression;
    }
    return held > cache_bytes_ &&
           detector_.module_bytes(detector_.samples_in(record.stretch())) > cache_bytes_ &&
           most_links_of_a_module(record) > 1;
  }

  void begin_record(SampleSink& sink) {
    if (is_oversized(record()) &&
        spool_.emplace(detector_, window()).reserve(most_links_of_a_module(record()))) {
      sink.begin_record(record());
      begin_module(0);
      return;
    }
    spool_.reset();
    reader_->add(std::move(waiting_.front()));
    waiting_.pop_front();
  }

  void begin_module(size_t place) {
    const ModuleList& modules = record().accepted.modules;
    unplayed_.reset();
    for (module_ = place; module_ < modules.size(); ++module_) {
      links_ = record().excerpt.links_of(modules[module_], detector_);
      if (!links_.empty()) {
        unread_ = window();
        spool_->begin_module(links_);
        return;
      }
    }
  }

  void add_slices() {
    const int64_t length = samples_for(cache_bytes_ / 16 / detector_.links_per_module);
    while (!unread_.empty() && reader_->has_room() && !spool_->error()) {
      const SampleRange part = unread_ & SampleRange{unread_.begin, unread_.begin + length};
      unread_.begin = part.end;
      Record slice{.saved = true, .packs = record().packs, .missing = record().missing};
      slice.accepted.trigger = record().accepted.trigger;
      slice.accepted.modules = {record().accepted.modules[module_]};
      slice.accepted.decision.t = detector_.time_of(part.begin);
      slice.accepted.decision.after = detector_.sample_period * part.size();
      slice.excerpt.links = record().excerpt.links;
      reader_->add(std::move(slice));
    }
  }

  void play_some(SampleSink& sink) {
    const LinkId link = links_.front().begin;
    if (!unplayed_) {
      sink.begin_fragment(record(), link);
      unplayed_ = spans_between(window(), record().missing_on(link));
      std::ranges::reverse(*unplayed_);
    } else if (!unplayed_->empty()) {
      play_part_of(link, unplayed_->back(), sink);
      if (unplayed_->back().empty()) {
        unplayed_->pop_back();
      }
    } else {
      sink.end_fragment(record(), link);
      unplayed_.reset();
      if (++links_.front().begin == links_.front().end) {
        links_.erase(links_.begin());
      }
      if (links_.empty()) {
        begin_module(module_ + 1);
      }
    }
  }

  void play_part_of(LinkId link, SampleRange& span, SampleSink& sink) {
    const SampleRange part = span & SampleRange{span.begin, span.begin + samples_for(played_bytes_at_once)};
    span.begin = part.end;
    if (const ByteView samples = spool_->read(link, part); !spool_->error()) {
      sink.on_samples(record(), link, part, samples);
    }
  }

  Result<> end_record(SampleSink& sink) {
    Result<> result;
    if (spool_->error()) {
      result = sink.on_unreadable(record(), *spool_->error());
    } else {
      sink.end_record(record());
    }
    spool_.reset();
    waiting_.pop_front();
    return result;
  }

  std::unique_ptr<SampleReader> reader_;
  Geometry detector_;
  uint64_t cache_bytes_;
  std::deque<Record> waiting_;  ///< An oversized record, and those that came after it.
  std::optional<Spool> spool_;  ///< While the first of them is being delivered.
  size_t module_ = 0;           ///< Its place in the record.
  SampleRange unread_;
  LinkRuns links_;                        ///< Those of the module that are still to be played.
  std::optional<SampleRanges> unplayed_;  ///< The spans of the fragment that has begun, the next one last.
};

}  // namespace

std::unique_ptr<SampleReader> with_spooling(std::unique_ptr<SampleReader> reader, const Geometry& detector,
                                            uint64_t cache_bytes) {
  return std::make_unique<SpoolingReader>(std::move(reader), detector, cache_bytes);
}

}  // namespace pluck
