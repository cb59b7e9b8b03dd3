#include "trigger/dumps/dump_admission.h"

#include "trigger/dumps/dump_reserve.h"

namespace pluck {
namespace {

/// Beyond the buffer. Nearly all of such a window would be a gap.
constexpr Duration longest_window = 1h;
constexpr Duration look_interval = 500ms;
/// The room of a node that begins to answer is offered to triggers at once, reserve and all.
constexpr Duration look_interval_for_silent = 20ms;

double link_rate(const Geometry& detector) {
  return static_cast<double>(detector.sample_bytes()) / seconds(detector.sample_period);
}

std::optional<std::string> lack_in_the_log(const LogState& state) {
  if (state.dumps.open.size() >= max_open_dumps) {
    return fmt::format("{} dumps are open already", max_open_dumps);
  }
  if (state.volumes.dumps.size() >= max_waiting_dump_volumes) {
    return fmt::format("{} dumps await the archive", state.volumes.dumps.size());
  }
  return std::nullopt;
}

std::string what_would_fit(Duration length) {
  return length == 0s ? "; no shorter one would fit now"
                      : fmt::format("; one of {:g} s on these modules would fit now", seconds(length));
}

}  // namespace

/// While storage is silent its disks are no fuller than before.
void DumpAdmission::look_at_disks() {
  if (rooms_.empty() || context_.blobs.can_store(BlobKind::page)) {
    rooms_ = context_.blobs.rooms();
  }
  if (places_.empty() || placed_without_ != log_.committed_state().retired) {
    placed_without_ = log_.committed_state().retired;
    places_ = dump_places(context_.config, placed_without_);
  }
  DiskDivision division = divide_disks(
      rooms_, places_, reserved_length_ > 0s ? rates() : std::vector<double>(), reserved_length_);
  reserved_bytes_ = division.reserve.bytes;
  disks_.divide(std::move(division.reserve), division.ordinary_bytes);
  const bool is_urgent = (reserved_length_ > 0s || !context_.config.shares.empty()) &&
                         !std::ranges::all_of(rooms_, &PackRoom::answers);
  next_look_ = context_.world.now() + (is_urgent ? look_interval_for_silent : look_interval);
}

void DumpAdmission::keep_room_for(Duration length) {
  reserved_length_ = length;
  look_at_disks();
}

void DumpAdmission::review() {
  if (context_.world.now() >= next_look_) {
    look_at_disks();
  }
  const auto owed_bytes = [this](bool with_awaited) {
    return book_.volumes().empty()
               ? 0
               : DumpCapacity{.config = context_.config, .owed = owed(with_awaited)}.owed_bytes();
  };
  const uint64_t for_writers = owed_bytes(false);
  const uint64_t awaited = owed_bytes(true) - for_writers;
  for_awaited_ = awaited == 0 ? 0 : std::min(awaited, most_for_awaited());
  disks_.set_aside(for_writers + for_awaited_);
}

/// Awaited nodes may never return, and their disks may have gone with them. So data taking keeps half of
/// those that are left.
uint64_t DumpAdmission::most_for_awaited() const {
  std::vector<NodeRoom> if_empty;
  if_empty.reserve(rooms_.size());
  for (const PackRoom& room : rooms_) {
    if_empty.push_back({room.domain, room.answers ? room.capacity : 0});
  }
  return assured_room(if_empty) / 2;
}

std::vector<WriterLoad> DumpAdmission::owed(bool with_awaited) const {
  std::vector<WriterLoad> loads(log_.state().readout.nodes);
  for (const auto& [id, volume] : book_.volumes()) {
    for (const ShareBook::Share& share : volume.shares) {
      // What had left the rings is the first to count as written, and has no copies to make.
      const ShareReport& report = share.report;
      const uint64_t gone = share.plan.bytes - share.plan.room;
      const uint64_t written = std::min(std::max(report.written_bytes, gone) - gone, share.plan.room);
      const double single = static_cast<double>(report.written_bytes - report.copied_bytes) /
                            static_cast<double>(std::max<uint64_t>(report.written_bytes, 1));
      const uint64_t unwritten =
          (share.is_awaited && !with_awaited) || share.is_given_up ? 0 : share.plan.room - written;
      WriterLoad& load = loads[share.plan.order.share.readout % loads.size()];
      load.unwritten += unwritten;
      load.uncopied += unwritten + static_cast<uint64_t>(single * static_cast<double>(written));
    }
  }
  return loads;
}

DumpCapacity DumpAdmission::capacity() const {
  DumpCapacity capacity{.config = context_.config,
                        .places = places_,
                        .owed = owed(),
                        .rooms = rooms_,
                        .assured_bytes = std::max(disks_.unpromised_bytes(), for_awaited_) - for_awaited_};
  for (uint32_t writer = 0; writer < capacity.owed.size(); ++writer) {
    capacity.speeds.push_back(book_.lines().speed(writer));
  }
  return capacity;
}

/// What has left the rings takes no room.
DumpDemand DumpAdmission::demand_of(OpenDump dump, DetectorTime now, bool may_share) const {
  const std::optional<uint32_t> shared = may_share ? volume_to_join(log_.state(), dump) : std::nullopt;
  const Duration ring_length = context_.config.ring_length();
  const TimeRange window =
      dump.accepted.decision.window() & TimeRange{now - ring_length, DetectorTime::max()};
  dump.accepted_at = now;
  dump.volume = shared.value_or(0);
  const VolumeId volume = volume_of(dump);

  DumpDemand demand{std::vector<WriterLoad>(dump.readout.nodes), {window.begin - now, window.end - now}};
  std::vector<OpenDump> dumps = log_.state().dumps.open;
  std::vector<uint64_t> had(demand.loads.size());
  for (const PlannedShare& share : plan_shares(dumps, volume, ring_length)) {
    had[share.order.share.readout] = share.room;
  }
  dumps.push_back(std::move(dump));
  for (const PlannedShare& share : plan_shares(dumps, volume, ring_length)) {
    if (const uint32_t readout = share.order.share.readout; !readouts_.is_given_up(readout)) {
      WriterLoad& load = demand.loads[readout];
      load.uncopied = load.unwritten = share.room - had[readout];
      for (const Piece& piece : share.order.wanted) {
        load.rate += piece.links.size() * link_rate(context_.config.detector);
      }
    }
  }
  return demand;
}

std::optional<Refusal> DumpAdmission::check(OpenDump dump, DetectorTime now) {
  const Config& config = context_.config;
  const LogState& state = log_.state();
  const TimeRange window = dump.accepted.decision.window();
  if (window.size() > config.buffer + longest_window) {
    return Refusal{RefusalReason::too_large, fmt::format("a dump's window has at most {:g} s",
                                                         seconds(config.buffer + longest_window))};
  }
  if (window.end <= now - config.buffer) {
    return Refusal{RefusalReason::too_late, "the whole window is older than the buffer"};
  }
  look_at_disks();
  const DumpCapacity present = capacity();
  const DumpDemand demand = demand_of(dump, now, true);
  std::optional<std::string> lack = present.lack_for(demand);
  const std::string advice =
      lack && !lack_in_the_log(state) ? what_would_fit(present.longest_like(demand)) : "";
  if (auto for_good =
          lack ? present.at_best().lack_for(demand_of(std::move(dump), now, false)) : std::nullopt) {
    return Refusal{RefusalReason::too_large, *for_good + advice};
  }
  lack = lack ? *lack + advice : lack_in_the_log(state);
  return lack ? std::optional(Refusal{RefusalReason::busy, std::move(*lack)}) : std::nullopt;
}

std::optional<std::string> DumpAdmission::lack_for(OpenDump dump, const Inclusion& more, DetectorTime now) {
  dump.excluded.add({LinkId{0}, LinkId{detector_of(dump).links()}});
  dump.included = {more};
  look_at_disks();
  return capacity().lack_for(demand_of(std::move(dump), now, true));
}

/// Of the links that a dump would have now, by readout node.
std::vector<double> DumpAdmission::rates() const {
  const Config& config = context_.config;
  const LogState& state = log_.state();
  std::vector<double> rates(state.readout.nodes);
  for (LinkId link; link.value < config.detector.links(); ++link) {
    const uint32_t readout = deal(link, config.detector, config.layout, rates.size());
    rates[readout] +=
        state.excluded.contains(link) || readouts_.is_given_up(readout) ? 0 : link_rate(config.detector);
  }
  return rates;
}

std::optional<DumpRoom> DumpAdmission::room() const {
  if (std::ranges::none_of(rooms_, &PackRoom::answers)) {
    return std::nullopt;
  }
  DumpRoom room = capacity().room(rates());
  uint64_t copies = 0;
  for (const PackRoom& each : rooms_) {
    copies += each.held_of_dumps;
  }
  room.reserved_bytes = reserved_bytes_ - std::min(reserved_bytes_, copies / 2);
  if (std::optional<std::string> lack = lack_in_the_log(log_.state())) {
    room.now = 0s;
    room.limit = std::move(*lack);
  }
  return room;
}

}  // namespace pluck
