#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "format/note.h"
#include "net/world.h"

namespace pluck {

/// A trigger node's side of the hosts' notes. Every trigger node reads them once, for the eras that pages no
/// longer list. A search for the log's end reads them anew, and a leader keeps them up with the log.
///
/// Any node of a host will do, so it takes them in turn until one answers.
class NoteWatch {
 public:
  NoteWatch(World& world, const Config& config);

  /// Whether it is a connection that only this class dials.
  static bool owns(Peer peer);
  void on_open(Peer peer);
  bool on_message(Peer peer, const Message& message);
  Instant step();

  /// Forgets what the hosts have said, and asks them again and again until stop_seeking().
  void seek();
  void stop_seeking() { is_seeking_ = false; }
  /// The hosts that have not answered since then, but for those that have only these storage nodes.
  std::vector<std::string_view> unheard(const std::vector<StorageId>& out_of_service) const;
  /// By host. One that has taken this node's offer has no note here.
  std::vector<std::pair<std::string_view, const Noted*>> answers() const;

  /// The lineage with all of its past that this node has seen. Valid until the next call.
  const Lineage& complete(const Lineage& logged);
  /// Adds to that past what `other` knows of it, as Lineage::learn() does.
  bool learn(const Lineage& logged, const Lineage& other);

  /// From a leader whose log is open, whenever etcd has confirmed it. The offer lapses unless it is repeated.
  void offer(const LogState& committed, LogPlace place);
  /// Null once it has lapsed.
  const HostNote* offered() const { return world_.now() < offers_until_ ? &offer_ : nullptr; }
  /// How many of the hosts that answer have yet to hear of the latest change but that of the place.
  size_t behind() const;
  /// The hosts that have long answered without taking the offer, although their notes are not of another
  /// history.
  std::vector<std::string_view> stuck() const;

  /// The hosts with a page's first two copies, whose notes may be lost with it.
  using Holders = std::array<std::string_view, 2>;
  bool has_other_hosts(const Holders& holders) const;
  /// Whether one of the others has synced this node's offer of that place, or of a later one.
  bool is_noted(LogPlace place, const Holders& holders) const;
  /// Makes the offer to a few of the others at once, and later to more. Call it until one has taken it.
  Instant hurry(const Holders& holders);

 private:
  struct Host {
    std::string_view name;
    std::vector<const Node*> nodes;  ///< That of this turn first.
    Instant due{};
    Instant asked_at{};
    bool is_asked = false;  ///< And has not answered yet.
    bool answers = false;
    uint64_t asked_news = 0;
    uint64_t heard_news = 0;
    bool has_lineage = false;  ///< Whether it has taken the offer's.
    Instant refuses_since = never;
    std::optional<Noted> answer;
    LogPlace taken;  ///< The furthest, in the offer's lineage.

    bool is_other_than(const Holders& holders) const { return name != holders[0] && name != holders[1]; }
  };

  void ask(Host& host);

  World& world_;
  std::vector<Host> hosts_;
  std::vector<size_t> host_of_;  ///< By NodeId.
  Instant next_round_{};
  LogPlace hurried_;  ///< It is offered to more hosts at `next_hurry_`.
  Instant next_hurry_{};
  bool is_seeking_ = false;
  std::optional<Lineage> completed_;  ///< What `whole_` was made from, unless a note has come since.
  Lineage whole_;
  HostNote offer_;
  Instant offers_until_{};
  uint64_t news_ = 0;  ///< Counts the changes that are offered at once.
};

}  // namespace pluck
