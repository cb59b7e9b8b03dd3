#include "builder/keep_relay.h"

#include <algorithm>

namespace pluck {
namespace {

/// A node that says nothing for this long after a Keep is hung up on. An idle connection to a frozen node
/// would otherwise stay open, and pass for a way to it.
constexpr Duration patience = 1s;

}  // namespace

void KeepRelay::pass_on(Peer leader, KeepVia via) {
  const Dialler::State state = readouts_.use(via.readout);
  if (state == Dialler::State::unreached) {
    return;
  }
  Errand& errand = errands_[via.readout];
  errand.leader = leader;
  errand.unsent = std::move(via.keep);
  errand.silence.expect_answer(world_.now());
  if (state == Dialler::State::open) {
    on_open(via.readout);
  }
}

void KeepRelay::pass_on(Peer leader, const DumpOrdersVia& via) {
  if (readouts_.use(via.readout) == Dialler::State::open) {
    errands_[via.readout].orders_from = leader;
    world_.send(readouts_.peer(via.readout), via.orders);
  }
}

void KeepRelay::on_open(uint32_t readout) {
  if (const auto errand = errands_.find(readout); errand != errands_.end()) {
    if (const std::optional<Keep> keep = std::exchange(errand->second.unsent, std::nullopt)) {
      world_.send(readouts_.peer(readout), *keep);
    }
  }
}

bool KeepRelay::on_message(uint32_t readout, const Message& message) {
  const auto errand = errands_.find(readout);
  if (errand == errands_.end()) {
    return false;
  }
  errand->second.silence.heard();
  const auto pass_back = [&](DumpReports reports) {
    world_.send(errand->second.orders_from, DumpReportsVia{readout, std::move(reports)});
  };
  return dispatch<DumpReports>(message, pass_back) || dispatch<Kept>(message, [&](Kept kept) {
           world_.send(errand->second.leader, KeptVia{readout, std::move(kept)});
         });
}

Instant KeepRelay::step() {
  Instant due = never;
  for (auto& [readout, errand] : errands_) {
    if (errand.silence.has_lasted(patience, world_.now())) {
      errand.silence.heard();
      errand.unsent.reset();
      world_.close(readouts_.peer(readout));
    }
    due = std::min(due, errand.silence.reaches(patience));
  }
  return due;
}

}  // namespace pluck
