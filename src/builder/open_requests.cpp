#include "builder/open_requests.h"

#include "builder/check_timer.h"

namespace pluck {
namespace {

/// For a bulk request, to a node that goes on answering others.
constexpr Duration bulk_patience = 10s;
/// A source that has been silent for this long is not filling the switch's queue.
constexpr Duration loan_patience = 50ms;

}  // namespace

void OpenRequests::add(uint64_t number, Pending pending) {
  Source& source = sources_[pending.request.readout];
  if (source.asked.empty()) {
    source.silent_since = pending.sent;
  }
  source.bytes += pending.request.bytes;
  source.asked.emplace_hint(source.asked.end(), number, std::move(pending));
  ++count_;
}

const Pending* OpenRequests::find(uint32_t readout, uint64_t number) const {
  const auto found = sources_[readout].asked.find(number);
  return found == sources_[readout].asked.end() ? nullptr : &found->second;
}

Pending OpenRequests::take(uint32_t readout, uint64_t number, Instant now) {
  Source& source = sources_[readout];
  Pending pending = std::move(source.asked.extract(number).mapped());
  source.bytes -= pending.request.bytes;
  source.silent_since = now;
  Queue& queue = queue_of(pending);
  queue = {now, std::max(queue.newest_answered, pending.sent)};
  --count_;
  return pending;
}

OpenRequests::ByNumber OpenRequests::take_all(uint32_t readout) {
  count_ -= sources_[readout].asked.size();
  return std::exchange(sources_[readout], {}).asked;
}

std::vector<uint32_t> OpenRequests::check(Instant now) {
  std::vector<uint32_t> failed;
  for (Source& source : sources_) {
    for (auto& [number, pending] : source.asked) {
      // A queue is first in, first out. So a prompt reply to a request that is older than an answered one
      // would be here, and if nothing is arriving then so would any.
      const Queue& queue = queue_of(pending);
      const Instant served = now - queue.last_reply_at >= loan_patience ? now : queue.newest_answered;
      if (served - source.silent_since >= loan_patience) {
        pending.loan.reset();
      }
      const bool is_overdue = is_bulk(pending.job_class()) ? now - pending.sent > bulk_patience
                                                           : served - pending.turn_came > peer_patience;
      if (is_overdue || served - source.silent_since >= peer_patience) {
        failed.push_back(pending.request.readout);
        break;
      }
    }
  }
  return failed;
}

}  // namespace pluck
