// Two disks that are lost at once, and the operator who then runs `pluck salvage`.
#pragma once

#include <optional>

#include "sim/loss.h"

namespace pluck::sim {

/// Asks the trigger nodes how they are, as `pluck salvage` does.
class Salvager final : public Machine {
 public:
  explicit Salvager(Trial& trial);
  ~Salvager() override { world_.crash(); }

  /// Waits until a trigger node leads, or says that the log's end is unknown. Returns that doubt.
  std::optional<UnknownEnd> await_verdict();
  /// Gives its word for whichever page is offered, until a trigger node leads.
  void salvage();

  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  Trial& trial_;
  SimWorld& world_;
  Instant next_round_{};
  bool consents_ = false;
  bool one_leads_ = false;
  std::optional<UnknownEnd> doubt_;
};

enum class Bookmarks : uint8_t { lost, kept };

/// Their nodes are down for a moment. The clients die too, and so forget what they have heard.
void wipe_disks(Trial& trial, std::initializer_list<StorageId> nodes, Bookmarks bookmarks = Bookmarks::lost);
/// Kills every trigger and storage node for a moment, and replaces etcd.
void start_cold(Trial& trial);

/// Cuts the power of every storage and trigger node, and damages every copy of the newest committed pages.
void cut_power_and_rot(Trial& trial, uint64_t pages);

/// Wipes two disks of a settled trial under traffic, or lets its last pages rot, and salvages if need be.
void run_two_lost_disks(Trial& trial);

}  // namespace pluck::sim
