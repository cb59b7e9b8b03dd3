#include "client/peek_lines.h"

namespace pluck {
namespace {

/// A node that has been silent for this long is asked nothing more, and leaves its part of the cap to others.
constexpr Duration late_after = 100ms;
constexpr Duration look_interval = 50ms;
/// If the client has not been stepped for this long, it was held up itself.
constexpr Duration held_up_after = 5 * look_interval;
/// One may be left from an earlier attempt, or end when the client has learnt of added nodes.
constexpr Duration believe_objections_after = 1s;
/// Of an answer, beside its samples.
constexpr uint64_t answer_bytes = 32;

}  // namespace

PeekLines::PeekLines(World& world, const Config& config, Listeners listeners)
    : world_(world),
      config_(config),
      nodes_(config.nodes_of(Role::readout)),
      listeners_(std::move(listeners)),
      lines_(nodes_.size()) {}

uint64_t PeekLines::bytes_of(const PeekPart& part) const {
  return answer_bytes +
         (part.range ? part.range->size() * part.links.size() * config_.detector.sample_bytes() : 0);
}

void PeekLines::add(const OpenPart& part) {
  Line& line = lines_[part.readout];
  line.unasked.push_back(part);
  if (!std::exchange(line.is_active, true)) {
    active_.push_back(part.readout);
  }
}

const OpenPart* PeekLines::find_asked(uint32_t readout, uint64_t id) const {
  const auto found = lines_[readout].asked.find(id);
  return found == lines_[readout].asked.end() ? nullptr : &found->second;
}

void PeekLines::settle(uint32_t readout, uint64_t id) {
  Line& line = lines_[readout];
  line.asked_bytes -= bytes_of(line.asked.extract(id).mapped().part);
  line.silence.heard();
  line.owing.heard();
}

void PeekLines::clear() {
  for (const uint32_t readout : std::exchange(active_, {})) {
    if (!std::exchange(lines_[readout], {.is_remote = lines_[readout].is_remote}).asked.empty()) {
      world_.close(peer_of(nodes_[readout]));
    }
  }
}

/// A node that connects and then answers nothing must not be waited for without end. So its silence goes on.
void PeekLines::on_open(uint32_t readout) {
  lines_[readout].is_remote = world_.counters(peer_of(nodes_[readout])).has_value();
  lines_[readout].down_until = {};
}

void PeekLines::on_close(uint32_t readout) {
  Line& line = lines_[readout];
  std::vector<OpenPart> again;
  for (const auto& [id, part] : std::exchange(line.asked, {})) {
    if (!part.is_dropped) {
      again.push_back(part);
    }
  }
  line.unasked.insert(line.unasked.begin(), again.begin(), again.end());
  line.asked_bytes = 0;
  line.owing.heard();
}

Instant PeekLines::step() {
  const Instant now = world_.now();
  const Instant before = std::exchange(stepped_at_, now);
  const bool was_held_up = now > before + held_up_after;
  Instant next = never;
  for (size_t left = active_.size(); left > 0; --left) {
    const uint32_t readout = active_.front();
    active_.pop_front();
    Line& line = lines_[readout];
    if (was_held_up) {
      line.silence.heard();
      line.owing.heard();
    }
    // A node that has not been asked is not silent.
    if (std::exchange(line.awaits_turn, false)) {
      const Instant since = std::exchange(line.silence, {}).reaches(now - before);
      line.silence.expect_answer(since);
    }
    next = std::min(next, watch(readout, now));
    line.is_active = !line.unasked.empty() || !line.asked.empty() || now < line.down_until;
    if (line.is_active) {
      active_.push_back(readout);
    } else {
      line.silence.heard();
    }
  }
  ask_in_turns(now);
  return active_.empty() ? never : std::min(next, now + look_interval);
}

Instant PeekLines::watch(uint32_t readout, Instant now) {
  Line& line = lines_[readout];
  const Peer peer = peer_of(nodes_[readout]);
  const bool is_open = world_.is_open(peer);
  if (!is_open && now >= line.dial_at) {
    line.dial_at = now + look_interval;
    world_.dial_once(peer);
  }
  if (!line.asked.empty()) {
    line.owing.expect_answer(now);
  }
  if (!line.asked.empty() || (!is_open && !line.unasked.empty() && now >= line.down_until)) {
    line.silence.expect_answer(now);
  }
  if (line.silence.has_lasted(config_.link_wait, now)) {
    line.silence.heard();
    line.down_until = now + config_.link_wait;
    if (is_open) {
      world_.close(peer);
    }
    on_close(readout);
  }
  if (line.silence.has_lasted(late_after, now) && now >= line.review_at) {
    line.review_at = now + look_interval;
    review(line);
  }
  if (line.unasked.empty()) {
    return line.silence.reaches(config_.link_wait);
  }
  if (const std::optional<std::string> cause = unfitness_of(readout, now)) {
    for (const OpenPart& part : std::exchange(line.unasked, {})) {
      listeners_.on_unfit(part, *cause);
    }
  } else if (now < line.down_until) {
    line.down_until = now + config_.link_wait;
    review(line);
    for (const OpenPart& part : std::exchange(line.unasked, {})) {
      listeners_.on_unreachable(part);
    }
  }
  return line.silence.reaches(config_.link_wait);
}

/// So that nobody waits for a silent node whose links are excluded.
void PeekLines::review(Line& line) const {
  std::erase_if(line.unasked, [this](OpenPart part) { return !listeners_.is_wanted(part); });
  for (auto& [id, part] : line.asked) {
    OpenPart copy = part;
    part.is_dropped = part.is_dropped || !listeners_.is_wanted(copy);
  }
}

std::optional<std::string> PeekLines::unfitness_of(uint32_t readout, Instant now) const {
  const Node& node = nodes_[readout];
  const Line& line = lines_[readout];
  if (world_.is_open(peer_of(node))) {
    const FormatVersion version = world_.version_of(peer_of(node));
    if (version >= AskPeek::added_in) {
      return std::nullopt;
    }
    return fmt::format(
        "{} speaks format {}, which has no peeks: upgrade Pluck on every host, set `format = {}` in "
        "[cluster], and run `pluck apply` (docs/operate/changes.md#raise-the-format)",
        node.name, version, AskPeek::added_in);
  }
  const bool has_lasted = line.silence.has_lasted(believe_objections_after, now) || now < line.down_until;
  const auto objection =
      has_lasted && listeners_.objection_of ? listeners_.objection_of(node.id) : std::nullopt;
  if (!objection) {
    return std::nullopt;
  }
  return fmt::format("cannot talk to {} at {} port {}: {}", node.name, node.address, node.port, *objection);
}

/// Those that have had a turn go to the back.
void PeekLines::ask_in_turns(Instant now) {
  std::array<uint64_t, 2> lent{};  // By whether they are remote.
  for (const uint32_t readout : active_) {
    const Line& line = lines_[readout];
    lent.at(line.is_remote ? 1 : 0) += line.owing.has_lasted(late_after, now) ? 0 : line.asked_bytes;
  }
  std::vector<uint32_t> served;
  std::erase_if(active_, [&](uint32_t readout) {
    const bool has_asked = ask(readout, lent.at(lines_[readout].is_remote ? 1 : 0), now);
    if (has_asked) {
      served.push_back(readout);
    }
    return has_asked;
  });
  active_.insert(active_.end(), served.begin(), served.end());
}

bool PeekLines::ask(uint32_t readout, uint64_t& lent, Instant now) {
  Line& line = lines_[readout];
  const Peer peer = peer_of(nodes_[readout]);
  if (line.unasked.empty() || !world_.is_open(peer) || line.owing.has_lasted(late_after, now)) {
    return false;
  }
  const uint64_t usual_cap = line.is_remote ? peek_cap_bytes : local_peek_cap_bytes();
  const uint64_t cap = config_.credit_bytes > 0
                           ? std::min<uint64_t>(config_.credit_bytes, local_peek_cap_bytes.usual)
                           : usual_cap;
  const uint64_t first_id = next_id_;
  const auto flush = [&] {
    if (!message_.parts.empty()) {
      world_.send(peer, message_);
      message_.parts.clear();
      line.silence.expect_answer(now);
      line.owing.expect_answer(now);
    }
  };
  for (; !line.unasked.empty() && line.asked.size() < max_open_peek_parts; line.unasked.pop_front()) {
    OpenPart& open = line.unasked.front();
    const uint64_t bytes = bytes_of(open.part);
    if (lent > 0 && lent + bytes > cap) {
      lent = std::max(lent, cap);  // Or smaller parts of other nodes would always overtake it.
      line.awaits_turn = line.asked.empty();
      break;
    }
    if (listeners_.is_wanted(open)) {
      open.part.id = next_id_++;
      lent += bytes;
      line.asked_bytes += bytes;
      line.asked.emplace(open.part.id, open);
      message_.parts.push_back(open.part);
    }
    if (message_.parts.size() == max_peek_parts_in_message) {
      flush();
    }
  }
  flush();
  return next_id_ != first_id;
}

}  // namespace pluck
