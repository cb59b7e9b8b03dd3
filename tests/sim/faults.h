// The things that go wrong. Each begins now and ends by itself after its length, or at heal().
#pragma once

#include <memory>
#include <optional>

#include "core/lifetime.h"
#include "sim/answers.h"
#include "sim/gaps.h"

namespace pluck::sim {

class Faults {
 public:
  /// The checkers are told what they may excuse.
  struct Witnesses {
    Copies& copies;
    AnswerChecker& answers;
    GapChecker& gaps;
  };
  enum class DiskTrouble : uint8_t {
    full,
    read_only,
    failing_writes,
    failing_reads,
    slow,
    hung,
    hung_reads,
    unmounted,
    small
  };
  enum class DiskLoss : uint8_t { wiped, rolled_back, damaged };
  enum class ArchiveTrouble : uint8_t { failing, hung, namesakes, flickering };

  Faults(SimLoop& loop, const Config& config, Cluster& cluster, Witnesses witnesses)
      : loop_(loop), config_(config), cluster_(cluster), witnesses_(witnesses) {}

  // `place` is a node or a client.
  void crash(const Node& node, Duration length);
  void pause(NodeId place, Duration length);
  /// Its work takes this many times as long.
  void starve(const Node& node, int64_t stretch, Duration length);
  /// It is frozen for `halt` and runs for `run`, by turns.
  void stutter(const Node& node, Duration halt, Duration run, Duration length);
  void power_off(const std::string& host, Duration length);
  /// One way only.
  void cut(NodeId from, NodeId to, Duration length);
  /// From everything, etcd included.
  void isolate(NodeId place, Duration length);
  /// One of crash(), pause(), power_off() and isolate().
  void knock_out(const Node& node, Duration length);
  void delay(NodeId place, Duration extra, Duration length);
  void reset_a_connection(NodeId place);
  void lose_packets(double loss, Duration length);
  void lose_packets_to(NodeId place, double loss, Duration length);
  /// As with a wrong MTU: connections open, and carry only messages up to this size.
  void drop_large_packets(const std::string& host, size_t bytes, Duration length);
  /// Before the nodes start.
  void skew_clock(const std::string& host, Duration offset);
  void jump_clock(const std::string& host, Duration offset, Duration length);
  /// It runs at `rate`, which is below 1, and jumps to the right time at the end.
  void slow_clock(const std::string& host, double rate, Duration length);

  void stop_etcd(Duration length);
  void cut_from_etcd(NodeId node, Duration length);
  /// Calls time out, and reads are stale.
  void shake_etcd(Duration length);
  /// The cluster is down for `length`, and then there is a new, empty one.
  void replace_etcd(Duration length);

  DiskTrouble any_disk_trouble();
  void trouble_disk(StorageId node, DiskTrouble trouble, Duration length);
  /// What a roll-back will go back to.
  void snapshot_disk(StorageId node);
  /// Two copies survive the loss of one disk, so it returns false if another was lost since note_repaired().
  /// The node is down for `downtime`, or with none its disk changes under it.
  bool lose_disk(StorageId node, DiskLoss loss, std::optional<Duration> downtime);
  /// Restarts the node on a folder from elsewhere, which counts as a lost disk and must not be changed.
  /// Afterwards it gets its own back.
  void misplace_folder(StorageId node, const SimDisk::Files& folder, Duration length);
  void note_repaired() { lost_disk_.reset(); }

  /// The first two strike one of its folders.
  void trouble_archive(ArchiveTrouble trouble, Duration length);

  /// Readout nodes' replies are doubled, withheld, damaged or given another's bytes.
  void garble_replies(double chance, Duration length);
  /// Messages of this kind to the node are lost.
  void withhold(MessageKind kind, NodeId to, Duration length);
  /// Runs `strike` with the sender and the receiver, just after the next message of this kind is sent.
  void ambush(MessageKind kind, std::function<void(NodeId from, NodeId to)> strike);
  void on_transmit(NodeId from, NodeId to, std::vector<Message>& messages);

  void heal();

 private:
  void end_after(Duration length, std::function<void()> undo);
  void set_clock(const std::string& host, Duration offset);
  void lose_time(const std::string& host, double rate, Duration since, const std::shared_ptr<bool>& is_over);
  void halt_again(NodeId place, Duration halt, Duration run, const std::shared_ptr<bool>& is_over);
  void excuse(NodeId place, Duration length);
  void excuse_refusals(NodeId place, Duration length);
  void excuse_only_copies(StorageId node);
  void garble(std::vector<Message>& messages);
  const std::string& name(NodeId place) const { return cluster_.network.name(place); }

  SimLoop& loop_;
  const Config& config_;
  Cluster& cluster_;
  Witnesses witnesses_;
  std::map<uint64_t, std::function<void()>> undos_;
  uint64_t next_undo_ = 0;
  std::map<std::string, Duration> skews_;
  std::map<StorageId, SimDisk::Files> snapshots_;
  std::optional<StorageId> lost_disk_;
  bool has_misplaced_folder_ = false;
  double garbled_ = 0;
  std::optional<Message> last_reply_;
  std::optional<std::pair<MessageKind, NodeId>> withheld_;
  std::map<MessageKind, std::function<void(NodeId, NodeId)>> ambushes_;
};

}  // namespace pluck::sim
