// What an etcd node's logic needs from outside, so that it can run on a simulated etcd too. Etcd nodes are
// named by their index.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "format/etcd_messages.h"

namespace pluck {

/// The member that this node runs, and the node's disk.
class LocalMember {
 public:
  virtual ~LocalMember() = default;

  /// As in EtcdState.
  virtual std::vector<std::string> peer_hosts() const = 0;
  virtual void note_peer_hosts(uint32_t index, const std::vector<std::string>& hosts) = 0;

  /// Starts an empty member of a new cluster.
  virtual void found(const Founders& founders) = 0;
  /// Starts an empty member of the cluster of all the nodes, to which it has been added.
  virtual void join() = 0;
  /// Returns once the member has stopped and its folder is gone.
  virtual void wipe() = 0;
  /// In words, if the member's files may soon be unable to grow, which would end it.
  virtual std::optional<std::string> lack_of_room() const = 0;
  /// The bytes that the member has in memory, apart from its files.
  virtual uint64_t memory() const = 0;

  /// Kept across restarts, if the disk is.
  virtual std::optional<uint32_t> load_retired() = 0;
  virtual void store_retired(std::optional<uint32_t> index) = 0;
};

/// etcd's name for a member. A cluster never takes back one that it has removed.
using MemberId = Ordinal<struct MemberTag, uint64_t>;

/// Calls to the member of node `via`. Each callback comes once, later, within a short timeout. A change that
/// is not confirmed may still happen at any later time.
class Membership {
 public:
  struct Member {
    MemberId id;
    uint32_t index = 0;
    bool learner = false;
  };
  struct Status {
    bool has_leader = false;
    bool learner = false;
  };
  template <class T>
  using Callback = std::function<void(std::optional<T>)>;

  virtual ~Membership() = default;

  virtual void status(uint32_t via, Callback<Status> done) = 0;
  /// As that member knows them, which may be out of date.
  virtual void list(uint32_t via, Callback<std::vector<Member>> done) = 0;
  virtual void add_learner(uint32_t via, uint32_t index, Callback<MemberId> done) = 0;
  virtual void remove(uint32_t via, MemberId member, std::function<void()> done) = 0;
  virtual void promote(uint32_t via, MemberId member, std::function<void()> done) = 0;
};

}  // namespace pluck
