#include "trigger/readouts/readout_promises.h"

namespace pluck {
namespace {

constexpr Duration review_interval = 10ms;

TriggerId last_numbered(const LogState& state) {
  return trigger_id(state.run, state.counts.accepted);
}

}  // namespace

ReadoutPromises::ReadoutPromises(LogWriter& log, const ReadoutWatch& readouts)
    : log_(log), readouts_(readouts), inherited_(nodes_.size(), last_numbered(log.state())) {
  const auto has_left = [this](const AbsentReadout& absent) { return absent.readout >= nodes_.size(); };
  if (std::ranges::any_of(log.state().absent_readouts, has_left)) {
    std::erase_if(log.change_state().absent_readouts, has_left);
  }
  for (const AbsentReadout& absent : log.state().absent_readouts) {
    inherited_[absent.readout] = absent.acknowledged;
  }
}

TriggerId ReadoutPromises::acknowledged(uint32_t readout) const {
  return std::max(inherited_[readout], nodes_[readout].acknowledged);
}

bool ReadoutPromises::is_absent(uint32_t readout) const {
  const ReadoutState& node = nodes_[readout];
  return (node.silent_since && node.answered_at <= node.silent_since) || node.work.failing_since ||
         readouts_.is_unreachable(readout);
}

const AbsentReadout* ReadoutPromises::find(uint32_t readout) const {
  const std::vector<AbsentReadout>& all = log_.state().absent_readouts;
  const auto found = std::ranges::lower_bound(all, readout, {}, &AbsentReadout::readout);
  return found != all.end() && found->readout == readout ? &*found : nullptr;
}

AbsentReadout& ReadoutPromises::change(uint32_t readout) {
  std::vector<AbsentReadout>& all = log_.change_state().absent_readouts;
  const auto place = std::ranges::lower_bound(all, readout, {}, &AbsentReadout::readout);
  return find(readout) != nullptr ? *place : *all.insert(place, {readout, acknowledged(readout)});
}

bool ReadoutPromises::is_written_off(uint32_t readout, TriggerId trigger) const {
  const AbsentReadout* absent = find(readout);
  return absent != nullptr && trigger <= absent->written_off;
}

bool ReadoutPromises::is_dump_written_off(uint32_t readout, TriggerId dump) const {
  const AbsentReadout* absent = find(readout);
  return absent != nullptr && dump <= std::max(absent->written_off, absent->dumps_written_off);
}

TriggerId ReadoutPromises::last_acceptable() const {
  TriggerId last{UINT64_MAX};
  for (const AbsentReadout& absent : log_.state().absent_readouts) {
    if (acknowledged(absent.readout) > absent.acknowledged) {
      last = std::min(last, absent.acknowledged);
    }
  }
  for (const Return& each : returns_) {
    if (!log_.has_reached({.page = each.page})) {
      last = std::min(last, each.acknowledged);
    }
  }
  return last;
}

void ReadoutPromises::step(Instant now) {
  while (!returns_.empty() && log_.has_reached({.page = returns_.front().page})) {
    returns_.pop_front();
  }
  const auto is_back = [this](const AbsentReadout& absent) {
    return acknowledged(absent.readout) > absent.acknowledged ||
           (nodes_[absent.readout].answers > 0 && !is_absent(absent.readout));
  };
  const size_t known = returns_.size();
  for (const AbsentReadout& absent : log_.state().absent_readouts | std::views::filter(is_back)) {
    returns_.push_back({log_.draft_page(), absent.acknowledged});
  }
  if (returns_.size() > known) {
    std::erase_if(log_.change_state().absent_readouts, is_back);
  }
  if (now < next_review_) {
    return;
  }
  next_review_ = now + review_interval;
  for (uint32_t readout = 0; readout < nodes_.size(); ++readout) {
    if (is_absent(readout) && find(readout) == nullptr) {
      change(readout);
    }
  }
}

uint64_t ReadoutPromises::count_wait(uint32_t readout, uint64_t log_bytes) {
  const AbsentReadout* absent = find(readout);
  return absent != nullptr && log_bytes == 0 ? absent->waited_bytes
                                             : change(readout).waited_bytes += log_bytes;
}

void ReadoutPromises::write_off(uint32_t readout) {
  AbsentReadout& absent = change(readout);
  absent.written_off = last_numbered(log_.state());
  absent.waited_bytes = 0;
  ++write_offs_;
}

void ReadoutPromises::write_off_dumps(uint32_t readout) {
  change(readout).dumps_written_off = last_numbered(log_.state());
}

}  // namespace pluck
