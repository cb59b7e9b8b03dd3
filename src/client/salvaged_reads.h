#pragma once

#include "net/world.h"
#include "recall/forgotten_volumes.h"

namespace pluck {

/// The storage nodes, and for what they all lack, the volumes that a salvage has made the log forget.
class SalvagedReads final : public BlobSource {
 public:
  struct Hooks {
    std::function<BlobSource&()> nodes;
    std::function<void()> ask_head;  ///< note() is to follow, if a leader answers.
    std::function<void()> wake;      ///< As in FolderThreads.
  };
  SalvagedReads(World& world, Duration patience, Hooks hooks)
      : world_(world), patience_(patience), hooks_(std::move(hooks)), volumes_(hooks_.wake) {}

  void note(const Head& head) { state_ = head.state; }
  /// Says whether it has called anything back.
  bool step();
  void rest() { volumes_.rest(); }

  using BlobSource::get;
  void get(const BlobRef& ref, Read read, GetCallback done) override;
  void find_page(const PageSearch& search, FindCallback done) override {
    hooks_.nodes().find_page(search, std::move(done));
  }
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override {
    hooks_.nodes().check_copies(ref, patience, std::move(done));
  }
  bool are_apart(std::span<const StorageId> nodes) const override { return hooks_.nodes().are_apart(nodes); }

 private:
  struct Lacking {
    BlobRef ref;
    Read read;
    Error error;
    GetCallback done;
  };

  World& world_;
  Duration patience_;
  Hooks hooks_;
  ForgottenVolumes volumes_;
  std::optional<LogState> state_;
  std::vector<Lacking> lacking_;  ///< They wait for the state.
  Instant head_overdue_at_ = never;
};

}  // namespace pluck
