#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/geometry.h"

namespace pluck {

/// A WindowCount for any number of windows.
///
/// Only the two ends of a window are noted, as a rise and a fall of the count, so its length costs nothing.
/// The ends lie in the leaves of a sparse radix tree. Each node sums up its part of time in a Profile, which
/// is worked out when a question needs it, and not with each change.
class WindowTree {
 public:
  /// A rise or fall of the count.
  struct Step {
    SampleIndex at;
    int32_t by = 0;
  };

  explicit WindowTree(const std::vector<Step>& steps);

  /// Adds a window, or removes one that has been added.
  void change(SampleRange range, int32_t by) {
    const Shortcut first = shortcut_to(leaf_number(range.begin));
    const Shortcut last = shortcut_to(leaf_number(range.end));
    if (first.number == leaf_number(range.begin) && last.number == leaf_number(range.end)) [[likely]] {
      step_at(*static_cast<Leaf*>(first.node), range.begin) += by;
      step_at(*static_cast<Leaf*>(last.node), range.end) -= by;
    } else {
      change_elsewhere({range, by});
    }
  }

  /// Ascending.
  std::vector<Step> steps() const;
  /// The number of samples in the range that some window covers.
  int64_t covered(SampleRange within) const;
  /// The first `most` stretches of the range that windows cover.
  std::vector<SampleRange> stretches(SampleRange within, size_t most) const;

 private:
  static constexpr int leaf_bits = 6;
  static constexpr int branch_bits = 3;
  /// Enough for each frame of a detector that takes a sample every nanosecond.
  static constexpr int root_bits = leaf_bits + 17 * branch_bits;

  /// The count over some frames, taken from what it is just before them.
  struct Profile {
    int32_t last = 0;
    int32_t least = 0;
    int64_t frames_at_least = 0;

    void extend(Profile next);
    friend bool operator==(const Profile&, const Profile&) = default;
  };
  struct Node {
    virtual ~Node() = default;

    bool is_stale = true;  ///< Whether `profile` is out of date. If so, those above are too.
    Profile profile;
  };
  struct Leaf : Node {
    std::array<int32_t, 1 << leaf_bits> steps{};  ///< By how much the count changes at each frame.
  };
  struct Branch : Node {
    std::array<std::unique_ptr<Node>, 1 << branch_bits> children;  ///< Null where no window begins or ends.
  };
  /// The 2^bits frames from `first` on. Just before them the count is `count`.
  struct Place {
    const Node* node;
    int64_t first;
    int bits;
    int32_t count;
  };
  struct Shortcut {
    int64_t number = -1;
    Node* node = nullptr;
  };

  struct Change {
    SampleRange range;
    int32_t by = 0;
  };

  static uint64_t frame_of(SampleIndex sample) { return static_cast<uint64_t>(sample.value) / frame_samples; }
  static int64_t leaf_number(SampleIndex sample) {
    return static_cast<int64_t>(frame_of(sample) >> leaf_bits);
  }
  static int32_t& step_at(Leaf& leaf, SampleIndex sample) {
    return leaf.steps[frame_of(sample) % leaf.steps.size()];
  }

  void change_elsewhere(Change change);
  void apply(Change change) const;
  Shortcut& shortcut_to(int64_t number) const {
    return shortcuts_[static_cast<uint64_t>(number) % shortcuts_.size()];
  }
  Node& descend(Node& from, int levels, int64_t number, bool to_leaf) const;
  std::unique_ptr<Node> new_leaf() const;
  Leaf& open_leaf(int64_t number) const;
  void refresh(Node& node, int bits) const;
  void settle() const;
  static void list_steps(const Node& node, int64_t first, int bits, std::vector<Step>& steps);
  template <class Visit>
  void walk(SampleRange within, Visit& visit) const;
  template <class Visit>
  static bool walk_leaf(Place place, Range<int64_t> within, Visit& visit);
  template <class Visit>
  static bool walk(Place place, Range<int64_t> within, Visit& visit);

  /// To stale nodes only, so that a change through one has nothing to mark.
  mutable std::array<Shortcut, 16> shortcuts_;
  mutable Shortcut trunk_;  ///< To a branch a few levels above the leaves, which has seconds of them.
  /// Changes to old leaves that are out of reach of the shortcuts. Most late triggers are saved before a
  /// question is asked, and then cost no leaf.
  mutable std::vector<Change> put_off_;
  /// Leaves without steps. With fast sampling a leaf serves only a few windows, so they come and go often.
  mutable std::vector<std::unique_ptr<Node>> spare_leaves_;
  int64_t newest_leaf_ = 0;
  std::unique_ptr<Branch> root_ = std::make_unique<Branch>();
};

}  // namespace pluck
