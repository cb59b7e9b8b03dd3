#include "builder/open_requests.h"

namespace pluck {

void OpenRequests::add(uint64_t number, Pending pending) {
  Source& source = sources_[pending.request.readout];
  if (source.asked.empty()) {
    owing_.set(pending.request.readout);
    source.silent_since = pending.sent;
  }
  source.bytes += pending.request.bytes;
  source.asked.emplace_hint(source.asked.end(), number, std::move(pending));
}

const Pending* OpenRequests::find(uint32_t readout, uint64_t number) const {
  const ByNumber& asked = sources_[readout].asked;
  const auto found = asked.find(number);
  return found == asked.end() ? nullptr : &found->second;
}

Pending OpenRequests::take(uint32_t readout, uint64_t number, Instant now) {
  Source& source = sources_[readout];
  const auto found = source.asked.find(number);
  PLUCK_CHECK(found != source.asked.end());
  Pending pending = std::move(found->second);
  source.asked.erase(found);
  source.bytes -= pending.request.bytes;
  source.silent_since = now;
  owing_.set(readout, !source.asked.empty());
  return pending;
}

OpenRequests::ByNumber OpenRequests::take_all(uint32_t readout) {
  owing_.reset(readout);
  return std::exchange(sources_[readout], {}).asked;
}

std::vector<uint32_t> OpenRequests::owing() const {
  std::vector<uint32_t> readouts;
  for (size_t at = owing_.find_first(); at < owing_.size(); at = owing_.find_next(at)) {
    readouts.push_back(at);
  }
  return readouts;
}

}  // namespace pluck
