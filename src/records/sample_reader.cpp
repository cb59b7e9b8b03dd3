#include "records/sample_reader.h"

#include <algorithm>

#include "records/pack_cache.h"
#include "records/spooling_reader.h"

namespace pluck {
namespace {

constexpr size_t max_queued_records = 8192;
constexpr size_t max_steps_ahead = 1U << 15;
/// So that the network is served now and then, even while all that is wanted is in the cache.
constexpr size_t max_steps_at_once = 1U << 14;
constexpr uint64_t max_bytes_at_once = 4U << 20;

/// A record passes four stages, each of which runs ahead of the next: its packs' indexes are read; it is
/// planned, module by module, into steps; the steps' blocks are read; and the steps are played to the sink.
class PipelinedReader final : public SampleReader {
 public:
  PipelinedReader(BlobStore& blobs, const Geometry& detector, uint64_t cache_bytes)
      : detector_(detector), cache_(blobs, detector, cache_bytes), max_queued_bytes_(cache_bytes / 8) {}

  bool has_room() const override {
    return queue_.size() < max_queued_records && queued_bytes_ <= max_queued_bytes_;
  }
  bool idle() const override { return queue_.empty(); }

  void add(Record record) override {
    queued_bytes_ += weight(record);
    queue_.push_back({std::move(record)});
  }

  Result<bool> deliver(SampleSink& sink) override {
    open_packs();
    plan();
    read_blocks();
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
  struct Queued {
    Record record;
    absl::InlinedVector<std::shared_ptr<OpenPack>, 2> packs;
    size_t planned_modules = 0;
    std::optional<Error> unplannable;
  };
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

  /// A queued record keeps its packs' indexes in memory, but shares them with hundreds of its neighbours.
  static uint64_t weight(const Record& record) {
    uint64_t bytes = footprint(record);
    for (const PackRef& pack : record.packs) {
      bytes += pack.index_size / 256;
    }
    return bytes;
  }

  void open_packs() {
    for (; opened_ < queue_.size(); ++opened_) {
      Queued& queued = queue_[opened_];
      while (queued.packs.size() < queued.record.packs.size()) {
        if (!cache_.can_open()) {
          return;
        }
        queued.packs.push_back(cache_.open(queued.record.packs[queued.packs.size()]));
      }
    }
  }

  void plan() {
    while (planned_ < opened_ && steps_.size() < max_steps_ahead) {
      Queued& queued = queue_[planned_];
      const ModuleList& modules = queued.record.accepted.modules;
      if (queued.planned_modules == 0) {
        if (!std::ranges::all_of(queued.packs,
                                 [](const auto& pack) { return pack->outcome().has_value(); })) {
          return;
        }
        steps_.push_back({Step::Kind::begin_record});
      }
      if (!modules.empty()) {
        if (const Result<> planned = plan_module(queued, modules[queued.planned_modules++]); !planned) {
          queued.unplannable = planned.error();
        }
      }
      if (queued.unplannable || queued.planned_modules == modules.size()) {
        steps_.push_back({Step::Kind::end_record});
        ++planned_;
      }
    }
  }

  Result<> plan_module(const Queued& queued, ModuleId module) {
    const SampleRange window = detector_.samples_in(queued.record.window());
    sources_.clear();
    for (const std::shared_ptr<OpenPack>& pack : queued.packs) {
      PLUCK_TRY(*pack->outcome());
      for (const OpenPack::Extent& extent : pack->extents_near(module, window)) {
        if (extent.range.overlaps(window)) {
          sources_.push_back({&extent, &pack});
        }
      }
    }
    const LinkRange links = detector_.links_of(module);
    if (!queued.record.complete() || !plan_whole_fragments(links, window)) {
      PLUCK_TRY(plan_link_by_link(queued.record, links, window));
    }
    return {};
  }

  /// The usual case: each link's whole window is in one extent. False, with nothing planned, if it is not.
  bool plan_whole_fragments(LinkRange links, SampleRange window) {
    const size_t steps_before = steps_.size();
    for (const Source source : sources_) {
      const OpenPack::Extent& extent = *source.extent;
      if (extent.links.begin == links.begin && (extent.range & window) == window) {
        steps_.push_back({Step::Kind::fragments, extent.links, window, source});
        links.begin = extent.links.end;
      }
    }
    if (!links.empty()) {
      steps_.resize(steps_before);
    }
    return links.empty();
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
      if (step->block().users == 0 && !cache_.can_use()) {
        return;
      }
      cache_.use(*step->source.pack, step->block());
    }
  }

  static bool is_ready(const Step& step) { return !step.has_samples() || step.block().bytes; }

  Result<> play(const Step& step, SampleSink& sink) {
    const Record& record = queue_.front().record;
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
    cache_.release(step.block());
  }

  void cut_out(const Step& step, ByteView block, SampleSink& sink) const {
    const Record& record = queue_.front().record;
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
    const Record& record = queue_.front().record;
    Result<> result;
    if (const std::optional<Error>& error = unreadable_ ? unreadable_ : queue_.front().unplannable) {
      result = sink.on_unreadable(record, failure("record {} of run {} cannot be read: {}", record.number(),
                                                  run_of(record.accepted.trigger), error->message)
                                              .value());
    } else {
      sink.end_record(record);
    }
    unreadable_.reset();
    queued_bytes_ -= weight(record);
    queue_.pop_front();
    --opened_;
    --planned_;
    return result;
  }

  Geometry detector_;
  PackCache cache_;
  uint64_t max_queued_bytes_;
  std::deque<Queued> queue_;
  uint64_t queued_bytes_ = 0;
  size_t opened_ = 0;   ///< How many of queue_ have asked for all their indexes.
  size_t planned_ = 0;  ///< How many of queue_ have all their steps.
  std::deque<Step> steps_;
  size_t read_ = 0;  ///< How many of steps_ have asked for their block.
  std::vector<Source> sources_;
  std::optional<Error> unreadable_;  ///< Why the record that is being played has failed.
};

}  // namespace

std::unique_ptr<SampleReader> SampleReader::create(BlobStore& blobs, const Geometry& detector,
                                                   uint64_t cache_bytes) {
  return with_spooling(std::make_unique<PipelinedReader>(blobs, detector, cache_bytes), detector,
                       cache_bytes);
}

}  // namespace pluck
