#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "net/world.h"
#include "storage/pace.h"
#include "storage/read_share.h"

namespace pluck {

/// Holds clients' reads to their ReadShare while a storage node takes data, and serves the clients in turn.
class ReadQueue {
 public:
  /// A read calls it once, when it has ended.
  using Ended = std::function<void()>;
  using Read = std::function<void(Ended)>;

  explicit ReadQueue(World& world) : world_(world) {}

  /// The read starts in a later step(), unless its peer has closed by then. False if too many wait.
  [[nodiscard]] bool add(Peer peer, Read read);
  void on_close(Peer peer);
  void on_written(Duration took) {
    share_.on_written(took, std::exchange(has_held_back_, false), world_.now());
  }
  Instant step(bool is_writing);

 private:
  struct Waiting {
    Peer peer;
    Read read;
  };

  World& world_;
  /// By round. Each peer has one read in a round, so a single lookup does not wait for a scan.
  std::multimap<uint64_t, Waiting> waiting_;
  absl::flat_hash_map<Peer, uint64_t> next_rounds_;
  uint64_t round_ = 0;  ///< Of the read that started last.
  size_t under_way_ = 0;
  Instant takes_data_until_{};
  ReadShare share_;
  bool has_held_back_ = false;
  /// The burst lets a few lookups pass without any pause.
  Pace pace_{50ms};
};

}  // namespace pluck
