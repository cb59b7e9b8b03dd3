#include "launch/ring_keeper.h"

#include <sys/resource.h>

namespace pluck {
namespace {

constexpr Duration look_interval = 1s;

/// Each node takes two, and the supervisor must have enough left to start processes.
bool has_descriptors_for(size_t readouts) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && 4 * readouts <= limit.rlim_cur;
}

}  // namespace

RingKeeper::RingKeeper(const Host& host) : config_(host.config()) {
  for (const Node* node : host.nodes()) {
    if (node->role == Role::readout) {
      const RingLayout rings(config_, node->index);
      files_.emplace(node->index, Files{rings, HoldLayout(config_, rings), nullptr});
    }
  }
}

void RingKeeper::step(Instant now) {
  if (now >= due_) {
    due_ = now + look_interval;
    for (auto& [readout, files] : files_) {
      keep(readout, files);
    }
  }
}

void RingKeeper::keep_for(const Node& node) {
  const bool uses_rings = node.role == Role::link || node.role == Role::readout;
  if (const auto found = files_.find(node.index); uses_rings && found != files_.end()) {
    keep(node.index, found->second);
  }
}

void RingKeeper::keep(uint32_t readout, Files& files) const {
  if (files.open && files.open->keep_if_claimed(files.holds)) {
    return;
  }
  files.open = has_descriptors_for(files_.size()) ? SharedFile::find(config_, readout, files.rings) : nullptr;
  if (files.open) {
    files.open->keep_if_claimed(files.holds);
  }
}

}  // namespace pluck
