#include "builder/open_requests.h"

namespace pluck {

void OpenRequests::add(uint64_t number, Pending pending) {
  Source& source = sources_.try_emplace(pending.request.readout, Source{pending.sent}).first->second;
  source.bytes += pending.request.bytes;
  source.asked.emplace_hint(source.asked.end(), number, std::move(pending));
}

const Pending* OpenRequests::find(uint32_t readout, uint64_t number) const {
  const auto source = sources_.find(readout);
  if (source == sources_.end()) {
    return nullptr;
  }
  const auto found = source->second.asked.find(number);
  return found == source->second.asked.end() ? nullptr : &found->second;
}

Pending OpenRequests::take(uint32_t readout, uint64_t number, Instant now) {
  Source& source = sources_.at(readout);
  Pending pending = std::move(source.asked.at(number));
  source.asked.erase(number);
  source.bytes -= pending.request.bytes;
  source.silent_since = now;
  if (source.asked.empty()) {
    sources_.erase(readout);
  }
  return pending;
}

OpenRequests::ByNumber OpenRequests::take_all(uint32_t readout) {
  const auto source = sources_.extract(readout);
  return source ? std::move(source.mapped().asked) : ByNumber{};
}

uint64_t OpenRequests::bytes_owed_by(uint32_t readout) const {
  const auto source = sources_.find(readout);
  return source == sources_.end() ? 0 : source->second.bytes;
}

}  // namespace pluck
