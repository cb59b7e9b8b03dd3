// The supervisor as a third user of its host's rings and hold areas.
//
// If those files are deleted, they last only while a process has them open (ring/ring_files.h). With this
// they also outlast the end of both a link process and its readout node, as long as they have claims.
#pragma once

#include <map>

#include "launch/host.h"
#include "ring/ring_files.h"

namespace pluck {

class RingKeeper {
 public:
  explicit RingKeeper(const Host& host);

  /// Call it often. It looks once a second.
  void step(Instant now);
  /// Call it just before a node starts, which must find the files.
  void keep_for(const Node& node);

 private:
  struct Files {
    RingLayout rings;
    HoldLayout holds;
    std::unique_ptr<SharedFile> open;
  };

  void keep(uint32_t readout, Files& files) const;

  const Config& config_;
  std::map<uint32_t, Files> files_;  ///< By readout node.
  Instant due_;
};

}  // namespace pluck
