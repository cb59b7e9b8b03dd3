#include "storage/segment_writer.h"

#include <ranges>

#include "net/frame_reader.h"
#include "storage/segment_check.h"

namespace pluck {
namespace {

constexpr size_t parallel_page_segments = 2;
constexpr size_t parallel_pack_segments = 4;
constexpr uint64_t full_group_bytes = 4U << 20;
constexpr size_t full_group_entries = 1024;
/// Appends of packs are so many times as far apart as one takes, unless a full group comes sooner.
constexpr int gathering_per_append = 4;
constexpr Duration shortest_gathering = 2ms;
constexpr Duration longest_gathering = 10ms;
constexpr Duration review_interval = 100ms;
/// A segment that is left alone for this long gets its footer.
constexpr Duration idle_limit = 60s;
/// They cannot be deleted before that.
constexpr Duration idle_limit_of_substitutes = 5s;
/// An open segment's entries are in memory, and a node that catches up writes to every run at once.
constexpr size_t max_open_entries = 3 * full_segment_entries;
constexpr Duration hung_after = 5s;
constexpr Duration trial_interval = 250ms;
/// So that a brief failure is seen too.
constexpr Duration trouble_memory = 5s;

uint64_t cost_of(const SegmentEntry& entry) {
  return entry.size + block_bytes;
}

/// A large blob starts a block with its header, and so lies in the file as it does in memory.
Bytes padding_before(const SegmentEntry& entry, uint64_t end) {
  static_assert(payload_lead_bytes == entry_header_bytes && payload_page_bytes == block_bytes);
  static constexpr std::array<std::byte, block_bytes> zeros{};
  const bool is_large = entry.size >= least_aligned_payload_bytes;
  return {nullptr, std::span(zeros).first(is_large ? round_up(end, block_bytes) - end : 0)};
}

}  // namespace

void SegmentWriter::write(const SegmentEntry& entry, Bytes blob, Done done, bool is_urgent,
                          std::optional<StorageId> stands_in_for) {
  const BlobLabel& label = entry.label;
  const Holds holds = label.kind == BlobKind::pack
                          ? Holds{volume_id(label.run, label.volume), label.run_id, stands_in_for}
                          : Holds{};
  Stream& stream = streams_[holds];
  stream.queue.push_back({entry, std::move(blob), std::move(done)});
  stream.queued_bytes += cost_of(entry);
  if (is_urgent || !holds.volume) {
    stream.gathers_until = {};
  }
  state(lane_of(entry.label.kind)).unwritten_bytes += cost_of(entry);
}

void SegmentWriter::release(const StorageOrders& orders) {
  for (auto& [holds, stream] : streams_) {
    if (holds.volume && orders.frees(*holds.volume, holds.run_id)) {
      refuse_queued(stream);
    }
    stream.is_archived = holds.volume && orders.freed.volumes.contains(*holds.volume);
  }
}

Instant SegmentWriter::step() {
  const Instant now = world_.now();
  const bool reviews = now >= next_review_;
  if (reviews) {
    next_review_ = now + review_interval;
    look_for_hangs();
  }
  Instant next = never;
  for (auto& [holds, stream] : streams_) {
    const Disk::Lane lane = holds.volume ? Disk::Lane::bulk : Disk::Lane::log;
    if (reviews || is_due(stream, now)) {
      close_finished(stream, lane, find_surplus());
      drain(holds, stream, lane, now);
    }
    // A stream that is still due waits for a segment, and so for an append to finish.
    if (!stream.queue.empty() && !is_due(stream, now)) {
      next = std::min(next, stream.gathers_until);
    }
  }
  std::erase_if(streams_,
                [](const auto& entry) { return entry.second.open.empty() && entry.second.queue.empty(); });
  for (const Disk::Lane lane : {Disk::Lane::log, Disk::Lane::bulk}) {
    if (now >= state(lane).next_trial) {
      try_again(lane);
    }
  }
  return std::min({next, lanes_[0].next_trial, lanes_[1].next_trial});
}

bool SegmentWriter::is_open(SegmentId segment) const {
  return std::ranges::any_of(streams_ | std::views::values, [segment](const Stream& stream) {
    return std::ranges::count(stream.open, segment, &OpenSegment::id) > 0;
  });
}

void SegmentWriter::look_for_hangs() {
  for (LaneState& lane : lanes_) {
    lane.hangs_for.reset();
  }
  for (const auto& [holds, stream] : streams_) {
    std::optional<Duration>& longest = state(holds.volume ? Disk::Lane::bulk : Disk::Lane::log).hangs_for;
    for (const OpenSegment& open : stream.open) {
      if (const Duration waited = world_.now() - open.used_at; !open.writing.empty() && waited > hung_after) {
        longest = std::max(longest, std::optional(waited));
      }
    }
  }
}

bool SegmentWriter::is_due(const Stream& stream, Instant now) {
  return !stream.queue.empty() && (now >= stream.gathers_until || stream.queued_bytes >= full_group_bytes);
}

/// To close the one with the most entries makes the fewest files.
std::optional<SegmentId> SegmentWriter::find_surplus() const {
  size_t entries = 0;
  std::pair<size_t, SegmentId> largest;
  for (const auto& [run, stream] : streams_) {
    for (const OpenSegment& open : stream.open) {
      entries += open.entries.size();
      largest = std::max(largest, {open.entries.size(), open.id});
    }
  }
  return entries > max_open_entries ? std::optional(largest.second) : std::nullopt;
}

void SegmentWriter::close_finished(Stream& stream, Disk::Lane lane, std::optional<SegmentId> surplus) {
  stream.open.remove_if([&](OpenSegment& open) {
    if (!open.writing.empty()) {
      return false;
    }
    const Segment* segment = inventory_.find_segment(open.id);
    if (segment == nullptr || segment->damaged || segment->freed_pages > 0) {
      return true;
    }
    const bool finished = open.id == surplus || stream.is_archived || segment->size >= full_segment_bytes ||
                          open.entries.size() >= full_segment_entries ||
                          world_.now() - open.used_at >
                              (segment->name.has_substitutes() ? idle_limit_of_substitutes : idle_limit);
    if (finished) {
      append_footer(disk_, inventory_, open.id, std::move(open.entries), lane);
    }
    return finished;
  });
}

void SegmentWriter::drain(const Holds& holds, Stream& stream, Disk::Lane lane, Instant now) {
  const auto [volume, run_id, stands_in_for] = holds;
  const std::optional<RunNumber> run = volume ? std::optional(run_of(*volume)) : std::nullopt;
  if (is_failing(lane)) {
    refuse_queued(stream);
  }
  while (is_due(stream, now)) {
    auto open =
        std::ranges::find_if(stream.open, [](const OpenSegment& each) { return each.writing.empty(); });
    if (open == stream.open.end()) {
      const size_t parallel = run ? parallel_pack_segments : parallel_page_segments;
      if (stream.open.size() >= (disk_.is_cramped() ? 1 : parallel)) {
        return;
      }
      const SegmentName name{.run = run,
                             .number = inventory_.next_segment_number(),
                             .salt = world_.random() | (stands_in_for ? SegmentName::substitutes_mark : 0),
                             .run_id = run_id,
                             .volume = volume ? number_of(*volume) : 1};
      open = stream.open.insert(open, {inventory_.add_segment(name, 0)});
      open->began_cramped = disk_.is_cramped();
    }
    append(stream, open, lane);
    stream.gathers_until =
        run ? now + std::clamp(gathering_, shortest_gathering, longest_gathering) : Instant{};
  }
}

Disk::Lane SegmentWriter::lane_on_disk(Disk::Lane lane, std::optional<LogPlace> page, uint64_t bytes) const {
  return lane == Disk::Lane::log && is_freeing_ && is_freeing_(page, bytes) ? Disk::Lane::freeing : lane;
}

void SegmentWriter::append(Stream& stream, OpenSegments::iterator open, Disk::Lane lane) {
  const Segment& segment = *inventory_.find_segment(open->id);
  open->used_at = world_.now();
  std::vector<Bytes> parts;
  uint64_t end = segment.size;
  LogPlace newest;
  while (!stream.queue.empty() && end - segment.size < full_group_bytes &&
         open->writing.size() < full_group_entries) {
    Write& write = open->writing.emplace_back(std::move(stream.queue.front()));
    stream.queue.pop_front();
    stream.queued_bytes -= cost_of(write.entry);
    parts.push_back(padding_before(write.entry, end));
    end += parts.back().size();
    write.entry.offset = end;
    encode_entry(write.entry, write.blob, segment.name.salt, parts);
    end = write.entry.end();
    if (const std::optional<PageRank> page = PageRank::of(write.entry)) {
      newest = std::max(newest, {page->epoch, page->number});
    }
  }
  ++syncs_;
  disk_.append(
      segment.name.file(), segment.size, std::move(parts),
      lane_on_disk(lane, newest, round_up(end - segment.size, block_bytes)),
      [this, &stream, open, lane](const Result<>& result) { on_appended(stream, open, lane, result); });
}

void SegmentWriter::on_appended(Stream& stream, OpenSegments::iterator open, Disk::Lane lane,
                                const Result<>& result) {
  const Duration took = world_.now() - open->used_at;
  on_append_timed_(took);
  if (lane == Disk::Lane::bulk) {
    gathering_ += (std::min(gathering_per_append * took, 2 * longest_gathering) - gathering_) / 8;
  }
  // Meanwhile the segment may have been released, or found gone.
  Segment* segment = inventory_.find_segment(open->id);
  const bool stored = result && segment != nullptr;
  const bool moves_on =
      !result && segment != nullptr && disk_.is_cramped() && (segment->size > 0 || !open->began_cramped);
  if (moves_on) {
    queue_again(stream, std::exchange(open->writing, {}));
  }
  for (const Write& write : std::exchange(open->writing, {})) {
    if (stored) {
      inventory_.resize_segment(open->id, round_up(write.entry.end(), block_bytes));
      inventory_.add(open->id, write.entry, true);
      open->entries.push_back(write.entry);
      written_bytes_ += write.entry.size;
    }
    report(write, stored);
  }
  if (!result && segment != nullptr) {
    if (!moves_on) {
      fail(lane, result.error());
    }
    segment->suspect = true;
    if (segment->size == 0) {
      disk_.remove(segment->name.file(), [](const Result<>&) {});
      inventory_.forget_segment(open->id);
    }
    stream.open.erase(open);
  }
}

void SegmentWriter::queue_again(Stream& stream, std::vector<Write> writes) {
  for (Write& write : std::views::reverse(writes)) {
    stream.queued_bytes += cost_of(write.entry);
    stream.queue.push_front(std::move(write));
  }
}

void SegmentWriter::refuse_queued(Stream& stream) {
  stream.queued_bytes = 0;
  for (const Write& write : std::exchange(stream.queue, {})) {
    report(write, false);
  }
}

void SegmentWriter::report(const Write& write, bool stored) {
  state(lane_of(write.entry.label.kind)).unwritten_bytes -= cost_of(write.entry);
  write.done(stored);
}

void SegmentWriter::fail(Disk::Lane lane, const Error& error) {
  ++failures_;
  last_error_ = error.message;
  last_error_at_ = world_.now();
  if (!std::exchange(state(lane).failing, true)) {
    state(lane).next_trial = world_.now();
  }
}

void SegmentWriter::try_again(Disk::Lane lane) {
  state(lane).next_trial = never;
  const std::string file = lane == Disk::Lane::log ? "trial-log" : "trial-bulk";
  const auto on_written = [this, lane, file](const Result<>& written) {
    disk_.remove(file, [this, lane, written](const Result<>&) {
      if (written) {
        state(lane).failing = false;
      } else {
        fail(lane, written.error());
        state(lane).next_trial = world_.now() + trial_interval;
      }
    });
  };
  disk_.append(file, 0, {Bytes::copy_of("trial")}, lane_on_disk(lane, std::nullopt, block_bytes), on_written);
}

std::optional<std::string> SegmentWriter::trouble() const {
  if (const std::optional<Duration> waited = std::max(lanes_[0].hangs_for, lanes_[1].hangs_for)) {
    return fmt::format("a write has not finished in {:.0f} s", seconds(*waited));
  }
  const bool recent = failures_ > 0 && world_.now() - last_error_at_ < trouble_memory;
  return recent || lanes_[0].failing || lanes_[1].failing ? std::optional(last_error_) : std::nullopt;
}

}  // namespace pluck
