#include "client/hit_collector.h"

namespace pluck {
namespace {

constexpr Duration watch_interval = 100ms;
/// If a watch comes this late, the follower was held up itself.
constexpr Duration held_up_after = 300ms;
constexpr uint64_t least_reply_bytes = 32U << 10;

}  // namespace

Result<std::unique_ptr<HitCollector>> HitCollector::start(World& world, const Config& config,
                                                          HitRequest request) {
  auto served = links_by_finder(config, request.links);
  PLUCK_TRY(served);
  if (request.end && !request.begin) {
    request.begin = world.clock();
  }
  for (const std::optional<DetectorTime> time : {request.begin, request.end}) {
    if (time && !TimeRange{{}, end_of_time}.contains(*time)) {
      return bad_input("the times of hits lie between the years 1970 and 2116");
    }
  }
  if (request.begin && request.end && *request.end <= *request.begin) {
    return bad_input("the end must come after the beginning, which is now unless it is given");
  }
  std::unique_ptr<HitCollector> collector(new HitCollector(world, config, std::move(request)));
  for (auto& [index, links] : *served) {
    const Node& finder = config.nodes_of(Role::finder)[index];
    collector->lines_[peer_of(finder)] = {&finder, std::move(links), {}, collector->request_.begin};
    world.dial(finder.id);
  }
  return collector;
}

TimeRange HitCollector::wanted() const {
  return {request_.begin.value_or(DetectorTime{}), request_.end.value_or(end_of_time)};
}

bool HitCollector::is_done(const Line& line) const {
  return line.reached >= wanted().end;
}

bool HitCollector::is_full() const {
  return batch_.hits.size() + batch_.slices.size() + batch_.unsearched.size() >= most_untaken_findings();
}

bool HitCollector::reaches_nobody() const {
  return std::ranges::all_of(lines_,
                             [](const auto& each) { return each.second.is_silent && !each.second.next; });
}

HitBatch HitCollector::take() {
  HitBatch& batch = batch_;
  batch.is_last = request_.end.has_value();
  std::optional<DetectorTime> least;
  for (const auto& [peer, line] : lines_) {
    if (line.is_silent) {
      batch.silent.add(line.links);
    } else {
      least = std::min(least.value_or(wanted().end), line.reached.value_or(DetectorTime{}));
      batch.is_last = batch.is_last && is_done(line);
    }
  }
  // With only silent finders, the clock alone tells that the end has come.
  batch.is_last = batch.is_last && (least || world_.clock() >= wanted().end + patience_);
  for (auto& [peer, line] : lines_) {
    if (batch.is_last && !is_done(line)) {
      const TimeRange rest{line.reached.value_or(wanted().begin), wanted().end};
      add_unsearched(line, {UnsearchedReason::finder_silent, {{}, LinkId{UINT32_MAX}}, {}, rest});
      line.reached = rest.end;
    }
  }
  batch.watermark = watermark_ = batch.is_last ? wanted().end : least.value_or(watermark_);
  join_unsearched(batch.unsearched);
  has_news_ = batch.is_last;
  has_lines_to_ask_ = true;
  return std::exchange(batch_, {});
}

/// A finder of an old format may have come back with a newer one.
void HitCollector::on_open(Peer peer) {
  const bool had_error = std::exchange(error_, std::nullopt).has_value();
  for (const auto& [each, line] : lines_) {
    if (each != peer && !(had_error && world_.is_open(each))) {
      continue;
    }
    if (const Result<> fit = check_format_of_finder(world_, *line.finder); !fit) {
      error_ = fit.error();
    }
  }
  has_lines_to_ask_ = true;
}

void HitCollector::on_close(Peer peer) {
  lines_.at(peer).is_asked = false;
  has_lines_to_ask_ = true;
}

bool HitCollector::on_message(Peer peer, const Message& message) {
  Line& line = lines_.at(peer);
  std::optional<Slices> reply;
  if (!line.is_asked || !dispatch<Slices>(message, [&](Slices slices) { reply = std::move(slices); })) {
    return false;
  }
  SliceName name = reply->first;
  for (const Bytes& encoded : reply->encoded) {
    const std::optional<HitSlice> slice = decode<HitSlice>(encoded.view(), HitSlice::encoded_in);
    if (!slice) {
      return false;
    }
    add(line, name, *slice);
    ++name.number;
    line.next = name;
  }
  line.next = name;
  line.is_asked = false;
  line.silence.heard();
  has_news_ |= std::exchange(line.is_silent, false);
  has_lines_to_ask_ = true;
  return true;
}

void HitCollector::add(Line& line, SliceName name, const HitSlice& slice) {
  if (is_done(line)) {
    return;
  }
  // A clock may have gone back among the slices that are gone.
  const bool skips_some = line.next && line.next->series == name.series && line.next->number < name.number;
  const DetectorTime reached = line.reached.value_or(started_at_);
  if ((line.reached && reached < slice.window.begin) || skips_some) {
    const auto [begin, end] = std::minmax(reached, slice.window.begin);
    add_unsearched(line, {UnsearchedReason::missed, {{}, LinkId{UINT32_MAX}}, {}, {begin, end}});
  }
  line.reached = std::max(slice.window.end, wanted().begin);
  has_news_ |= line.reached != reached;
  if (!slice.window.overlaps(wanted())) {
    return;
  }
  has_news_ = true;
  const size_t first_row = batch_.hits.size();
  for (const FoundHit& hit : slice.hits) {
    if (wanted().contains(hit.t) && line.links.contains(hit.link)) {
      batch_.hits.push_back(hit);
    }
  }
  for (const Unsearched& entry : slice.unsearched) {
    add_unsearched(line, entry);
  }
  batch_.slices.push_back(
      {line.finder->index, name, slice.window, slice.is_unsure, {first_row, batch_.hits.size()}});
}

/// As far as it concerns the line's links and the wanted time.
void HitCollector::add_unsearched(const Line& line, const Unsearched& entry) {
  const TimeRange window = entry.window & wanted();
  if (window.empty() || !line.links.overlaps(entry.links)) {
    return;
  }
  for (const LinkRange links : (line.links & RangeSet<LinkId>{{entry.links}}).ranges) {
    batch_.unsearched.push_back({entry.reason, links, entry.channel, window});
  }
}

Instant HitCollector::step() {
  const Instant now = world_.now();
  if (std::exchange(has_lines_to_ask_, false) && !error_) {
    for (auto& [peer, line] : lines_) {
      ask(line, now);
    }
  }
  if (now < next_watch_) {
    return next_watch_;
  }
  const bool was_held_up = now > std::exchange(next_watch_, now + watch_interval) + held_up_after;
  for (auto& [peer, line] : lines_) {
    if (was_held_up && line.silence.waiting()) {
      line.silence.heard();
      line.silence.expect_answer(now);
    } else if (line.silence.has_lasted(patience_, now)) {
      line.silence.heard();
      line.silence.expect_answer(now);
      line.is_silent = has_news_ = true;
      // When it answers, its new slices will not be all that it owes.
      line.reached = line.reached.value_or(started_at_);
      world_.close(peer);
    }
  }
  return next_watch_;
}

void HitCollector::ask(Line& line, Instant now) {
  if (line.is_asked) {
    return;
  }
  if (is_done(line) || is_full()) {
    line.silence.heard();
    return;
  }
  line.silence.expect_answer(now);
  if (const Peer peer = peer_of(*line.finder); world_.is_open(peer)) {
    line.is_asked = true;
    const uint64_t share = std::max(max_slices_reply_bytes / lines_.size(), least_reply_bytes);
    world_.send(peer, AskSlices{line.next, line.reached, share});
  }
}

}  // namespace pluck
