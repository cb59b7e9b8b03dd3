#include "trigger/dumps/writer_lines.h"

#include "format/dump_relay.h"

namespace pluck {
namespace {

constexpr uint32_t own_line = most_lines - 2;
constexpr Duration round_interval = 20ms;
constexpr size_t most_in_a_round = 8;
constexpr Duration busy_interval = 100ms;
/// A node without orders has only its speed to tell.
constexpr Duration idle_interval = 10s;
constexpr Duration unmeasured_interval = 1s;
constexpr Duration wait_before_detour = 200ms;
/// As long as the leader bears with a silent storage node before it doubts its copies.
constexpr Duration patience = 1s;
/// A connection can die without a word.
constexpr Duration redial_silence = 4s;

}  // namespace

WriterLines::WriterLines(const TriggerContext& context)
    : context_(context), nodes_(context.config.nodes_of(Role::readout)), writers_(nodes_.size()) {}

std::optional<uint32_t> WriterLines::writer_of(Peer peer, const Config& config) {
  if (peer >= first_accepted_peer || peer != peer_of(dialled_node(peer), own_line)) {
    return std::nullopt;
  }
  return index_of(peer_of(dialled_node(peer)), config.nodes_of(Role::readout));
}

uint64_t WriterLines::note_news(uint32_t writer) {
  if (!std::exchange(writers_[writer].has_news, true)) {
    with_news_.push_back(writer);
  }
  return serial_ + 1;
}

bool WriterLines::on_reports(uint32_t writer, const DumpReports& reports) {
  Writer& known = writers_[writer];
  if (reports.serial < known.heard_serial || reports.serial > serial_) {
    return false;
  }
  known.heard_serial = reports.serial;
  known.speed = reports.speed;
  known.silence.heard();
  return true;
}

bool WriterLines::is_silent(uint32_t writer) const {
  return writers_[writer].silence.has_lasted(patience, context_.world.now());
}

bool WriterLines::is_due(uint32_t place) const {
  const Writer& writer = writers_[place];
  if (writer.heard_serial == 0 && !writer.own_line.waiting() &&
      context_.world.is_open(peer_of(nodes_[place].id, own_line))) {
    return true;  // Its first turn has only dialled it.
  }
  const bool is_measured = writer.speed > 0 && !writer.silence.waiting();
  const Duration interval = writer.has_orders ? busy_interval
                            : is_measured     ? idle_interval
                                              : unmeasured_interval;
  return context_.world.now() >= writer.asked_at + interval;
}

Instant WriterLines::step(absl::FunctionRef<DumpOrders(uint32_t writer)> orders_for) {
  for (const uint32_t writer : std::exchange(with_news_, {})) {
    ask(writer, orders_for(writer));
  }
  if (const Instant now = context_.world.now(); now >= next_round_) {
    next_round_ = now + round_interval;
    bool has_asked_an_idle_one = false;
    for (size_t seen = 0, asked = 0; seen < writers_.size() && asked < most_in_a_round; ++seen) {
      const uint32_t writer = std::exchange(next_turn_, (next_turn_ + 1) % writers_.size());
      const Writer& known = writers_[writer];
      const bool is_idle = !known.has_orders && known.heard_serial > 0 && !known.silence.waiting();
      if (is_due(writer) && !(is_idle && std::exchange(has_asked_an_idle_one, true))) {
        ask(writer, orders_for(writer));
        ++asked;
      }
    }
    next_turn_ = (next_turn_ + (has_asked_an_idle_one ? 1 : 0)) % writers_.size();  // So that none starves.
  }
  return next_round_;
}

void WriterLines::ask(uint32_t place, DumpOrders orders) {
  World& world = context_.world;
  const Instant now = world.now();
  Writer& writer = writers_[place];
  const Peer line = peer_of(nodes_[place].id, own_line);
  orders.serial = ++serial_;
  if (!writer.silence.waiting()) {
    writer.own_line.heard();
  } else if (writer.own_line.has_lasted(redial_silence, now)) {
    writer.own_line.heard();
    world.close(line);
  }
  if (!world.is_open(line)) {
    world.dial_once(line);
  } else if (world.queued_bytes(line) == 0 || writer.has_news) {
    world.send(line, orders);
    writer.own_line.expect_answer(now);
  }
  writer.has_orders = !orders.orders.empty();
  writer.has_news = false;
  writer.asked_at = now;
  if (writer.has_orders && (!world.is_open(line) || writer.silence.has_lasted(wait_before_detour, now))) {
    if (const std::optional<uint32_t> builder =
            context_.builders.next_that_reaches(place, writer.next_builder)) {
      writer.next_builder = (*builder + 1) % context_.builders.nodes().size();
      world.send(peer_of(context_.builders.nodes()[*builder]), DumpOrdersVia{place, std::move(orders)});
    }
  }
  writer.silence.expect_answer(now);
}

}  // namespace pluck
