#include "records/sample_reader.h"

#include <algorithm>
#include <boost/container/deque.hpp>

#include "records/dump_reader.h"
#include "records/lost_packs.h"
#include "records/record_queue.h"
#include "records/spooling_reader.h"

namespace pluck {
namespace {

constexpr uint64_t cache_bytes_per_manifest_byte = 2;
constexpr size_t max_steps_ahead = 1U << 15;
/// So that the network is served now and then, even while all that is wanted is in the cache.
constexpr size_t max_steps_at_once = 1U << 14;
constexpr uint64_t max_bytes_at_once = 4U << 20;

/// A record passes four stages, each of which runs ahead of the next: its packs' indexes are read; it is
/// planned, module by module, into steps; the steps' blocks are read; and the steps are played to the sink.
class PipelinedReader final : public SampleReader {
 public:
  PipelinedReader(std::shared_ptr<PackCache> cache, const Geometry& detector)
      : detector_(detector), cache_(std::move(cache)), queue_(*cache_) {}

  bool has_room() const override { return queue_.has_room(); }
  bool idle() const override { return queue_.empty(); }
  void add(Record record) override { queue_.add(std::move(record)); }

  Result<bool> deliver(SampleSink& sink) override {
    queue_.open_packs();
    plan();
    if (cache_->runs_low()) {
      read_blocks();
    }
    size_t played = 0;
    for (uint64_t bytes = 0;
         played < max_steps_at_once && bytes < max_bytes_at_once && read_ > 0 && is_ready(steps_.front());
         ++played) {
      bytes += steps_.front().range.size() * steps_.front().links.size() * detector_.sample_bytes();
      PLUCK_TRY(play(steps_.front(), sink));
      steps_.pop_front();
      --read_;
    }
    return played > 0;
  }

 private:
  struct Source {
    const OpenPack::Extent* extent = nullptr;
    const std::shared_ptr<OpenPack>* pack = nullptr;  ///< Points into queue_.
  };
  struct Step {
    /// `fragments` stands for the three steps of each of its links, which lie in one extent.
    enum class Kind : uint8_t { begin_record, begin_fragment, samples, end_fragment, fragments, end_record };
    Kind kind = Kind::samples;
    LinkRange links;
    SampleRange range;
    Source source;

    bool has_samples() const { return source.pack != nullptr; }
    OpenPack::Block& block() const { return (*source.pack)->block(source.extent->block); }
  };

  void plan() {
    while (steps_.size() < max_steps_ahead && (planned_modules_ > 0 || queue_.has_indexes(planned_))) {
      const RecordQueue::Entry& queued = queue_[planned_];
      const ModuleList& modules = queued.record.accepted.modules;
      if (planned_modules_ == 0) {
        steps_.push_back({Step::Kind::begin_record});
      }
      const Result<> planned =
          modules.empty() ? Result<>() : plan_module(queued, modules[planned_modules_++]);
      if (!planned || planned_modules_ == modules.size()) {
        steps_.push_back({Step::Kind::end_record});
        plan_outcomes_.push_back(planned);
        planned_modules_ = 0;
        ++planned_;
      }
    }
  }

  Result<> plan_module(const RecordQueue::Entry& queued, ModuleId module) {
    const SampleRange window = detector_.samples_in(queued.record.stretch());
    const LinkRuns runs = queued.record.excerpt.links_of(module, detector_);
    if (runs.empty()) {
      return {};
    }
    sources_.clear();
    for (const std::shared_ptr<OpenPack>& pack : queued.packs) {
      PLUCK_TRY(*pack->outcome());
      if (!pack->may_have(module)) {
        continue;
      }
      for (const OpenPack::Extent& extent : pack->extents_near(module, window)) {
        if (extent.range.overlaps(window)) {
          sources_.push_back({&extent, &pack});
        }
      }
    }
    for (const LinkRange links : runs) {
      if (!queued.record.complete() || !plan_whole_fragments(links, window)) {
        PLUCK_TRY(plan_link_by_link(queued.record, links, window));
      }
    }
    return {};
  }

  /// The usual case: each link's whole window is in one extent. False, with nothing planned, if it is not.
  bool plan_whole_fragments(LinkRange links, SampleRange window) {
    std::ranges::sort(sources_, {}, [](Source source) { return source.extent->links.begin; });
    const size_t steps_before = steps_.size();
    for (const Source source : sources_) {
      const OpenPack::Extent& extent = *source.extent;
      if (!links.empty() && extent.links.contains(links.begin) && (extent.range & window) == window) {
        steps_.push_back({Step::Kind::fragments, extent.links & links, window, source});
        links.begin = extent.links.end;
      }
    }
    if (!links.empty()) {
      steps_.resize(steps_before);
      return false;
    }
    for (auto step = steps_.begin() + static_cast<ptrdiff_t>(steps_before); step != steps_.end(); ++step) {
      // A piece of many links is large, or is read with its neighbours anyway.
      if (step->source.extent->links.size() == 1) {
        PackCache::foresee(**step->source.pack, step->source.extent->block);
      }
    }
    return true;
  }

  Result<> plan_link_by_link(const Record& record, LinkRange links, SampleRange window) {
    std::ranges::sort(sources_, {}, [](Source source) { return source.extent->range.begin; });
    for (LinkId link = links.begin; link < links.end; ++link) {
      steps_.push_back({Step::Kind::begin_fragment, {link, link + 1}});
      PLUCK_TRY(plan_link(link, spans_between(window, record.missing_on(link))));
      steps_.push_back({Step::Kind::end_fragment, {link, link + 1}});
    }
    return {};
  }

  /// Takes each stretch from the source that starts in time and reaches furthest.
  Result<> plan_link(LinkId link, const SampleRanges& spans) {
    auto next = sources_.begin();
    Source best;
    for (SampleRange rest : spans) {
      while (!rest.empty()) {
        for (; next != sources_.end() && next->extent->range.begin <= rest.begin; ++next) {
          if (next->extent->links.contains(link) &&
              (best.extent == nullptr || next->extent->range.end > best.extent->range.end)) {
            best = *next;
          }
        }
        if (best.extent == nullptr || !best.extent->range.contains(rest.begin)) {
          return failure("sample {} of link {} is in none of its packs, and is not listed as missing",
                         rest.begin, link);
        }
        const SampleRange cut = rest & best.extent->range;
        steps_.push_back({Step::Kind::samples, {link, link + 1}, cut, best});
        rest.begin = cut.end;
      }
    }
    return {};
  }

  void read_blocks() {
    for (auto step = steps_.begin() + static_cast<ptrdiff_t>(read_); step != steps_.end(); ++step, ++read_) {
      if (!step->has_samples()) {
        continue;
      }
      if (step->block().users == 0 && !cache_->can_use()) {
        break;
      }
      cache_->use(*step->source.pack, step->source.extent->block);
    }
    cache_->read_wanted();
  }

  static bool is_ready(const Step& step) { return !step.has_samples() || step.block().bytes; }

  Result<> play(const Step& step, SampleSink& sink) {
    const Record& record = queue_[0].record;
    if (step.has_samples()) {
      play_samples(step, sink);
    } else if (step.kind == Step::Kind::end_record) {
      return end_record(sink);
    } else if (step.kind == Step::Kind::begin_record) {
      sink.begin_record(record);
    } else if (!unreadable_ && step.kind == Step::Kind::begin_fragment) {
      sink.begin_fragment(record, step.links.begin);
    } else if (!unreadable_) {
      sink.end_fragment(record, step.links.begin);
    }
    return {};
  }

  void play_samples(const Step& step, SampleSink& sink) {
    const Result<Bytes>& bytes = *step.block().bytes;
    if (!bytes) {
      unreadable_ = bytes.error();
    } else if (!unreadable_) {
      cut_out(step, bytes->view(), sink);
    }
    cache_->release(step.block());
  }

  void cut_out(const Step& step, ByteView block, SampleSink& sink) const {
    const Record& record = queue_[0].record;
    const OpenPack::Extent& extent = *step.source.extent;
    const size_t size = step.range.size() * detector_.sample_bytes();
    const size_t start = extent.offset + (step.range.begin - extent.range.begin) * detector_.sample_bytes();
    for (LinkId link = step.links.begin; link < step.links.end; ++link) {
      const size_t offset = start + uint64_t{link - extent.links.begin} * extent.link_stride;
      PLUCK_CHECK(offset + size <= block.size());
      if (step.kind == Step::Kind::fragments) {
        sink.begin_fragment(record, link);
      }
      sink.on_samples(record, link, step.range, block.subspan(offset, size));
      if (step.kind == Step::Kind::fragments) {
        sink.end_fragment(record, link);
      }
    }
  }

  Result<> end_record(SampleSink& sink) {
    const Record& record = queue_[0].record;
    Result<> result = unreadable_ ? tl::unexpected(*unreadable_) : plan_outcomes_.front();
    if (!result) {
      const std::string message = fmt::format("record {} of run {} cannot be read: {}", record.number(),
                                              run_of(record.accepted.trigger), result.error().message);
      result = sink.on_unreadable(record, {result.error().kind, message});
    } else {
      sink.end_record(record);
    }
    unreadable_.reset();
    queue_.take();
    plan_outcomes_.pop_front();
    --planned_;
    return result;
  }

  Geometry detector_;
  std::shared_ptr<PackCache> cache_;
  RecordQueue queue_;
  size_t planned_ = 0;                  ///< How many of queue_ have all their steps.
  std::deque<Result<>> plan_outcomes_;  ///< Of those.
  size_t planned_modules_ = 0;          ///< Of the next one.
  /// With std::deque's small blocks, every few steps would cost an allocation.
  boost::container::deque<Step, void, boost::container::deque_options_t<boost::container::block_size<1024>>>
      steps_;
  size_t read_ = 0;  ///< How many of steps_ have asked for their block.
  std::vector<Source> sources_;
  std::optional<Error> unreadable_;  ///< Why the record that is being played has failed.
};

}  // namespace

std::unique_ptr<SampleReader> SampleReader::create(BlobSource& blobs, const Geometry& detector,
                                                   uint64_t cache_bytes) {
  const auto cache = std::make_shared<PackCache>(blobs, detector, cache_bytes);
  std::unique_ptr<SampleReader> of_packs = with_lost_packs_as_gaps(
      with_spooling(std::make_unique<PipelinedReader>(cache, detector), detector, cache_bytes), cache,
      detector);
  return with_dumps(std::move(of_packs), blobs, detector, cache_bytes / cache_bytes_per_manifest_byte);
}

std::vector<Record> SampleSink::prepare(Record record) {
  std::vector<Record> whole;
  whole.push_back(std::move(record));
  return whole;
}

}  // namespace pluck
