#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "builder/local_rings.h"
#include "ring/ring_files.h"

namespace pluck {

/// Maps the rings of the builder's own host, on a thread of its own, since that takes seconds.
///
/// It leaves out most rings of small frames. Rings that cannot be mapped are simply fetched from, and those
/// that are deleted are let go.
class RingMapper {
 public:
  RingMapper(const Config& config, const Node& self);

  FindRings finder() const;

 private:
  void keep_mapped(std::span<const uint32_t> readouts, const std::stop_token& stop);
  Result<std::shared_ptr<const SharedFile>> map(uint32_t readout);
  void publish(uint32_t readout, std::shared_ptr<const LocalRings> rings);

  const Config& config_;
  mutable std::mutex mutex_;
  std::map<uint32_t, std::shared_ptr<const LocalRings>> rings_;
  std::jthread thread_;
};

}  // namespace pluck
