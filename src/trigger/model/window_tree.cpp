#include "trigger/model/window_tree.h"

#include <bit>
#include <numeric>

namespace pluck {

WindowTree::WindowTree(const std::vector<Step>& steps) {
  for (const auto [at, by] : steps) {
    step_at(open_leaf(leaf_number(at)), at) += by;
  }
}

void WindowTree::Profile::extend(Profile next) {
  next.least += last;
  if (frames_at_least == 0 || next.least < least) {
    least = next.least;
    frames_at_least = next.frames_at_least;
  } else if (next.least == least) {
    frames_at_least += next.frames_at_least;
  }
  last += next.last;
}

/// Goes down by the last digits of `number`. It makes the nodes that are missing, and marks all as stale. The
/// last level is that of the leaves if `to_leaf`.
WindowTree::Node& WindowTree::descend(Node& from, int levels, int64_t number, bool to_leaf) const {
  Node* node = &from;
  for (int shift = (levels - 1) * branch_bits; shift >= 0; shift -= branch_bits) {
    auto& children = static_cast<Branch*>(node)->children;
    std::unique_ptr<Node>& child = children[static_cast<uint64_t>(number >> shift) % children.size()];
    if (child == nullptr && shift == 0 && to_leaf) {
      child = new_leaf();
    } else if (child == nullptr) {
      child = std::make_unique<Branch>();
    }
    node = child.get();
    node->is_stale = true;
  }
  return *node;
}

std::unique_ptr<WindowTree::Node> WindowTree::new_leaf() const {
  if (spare_leaves_.empty()) {
    return std::make_unique<Leaf>();
  }
  std::unique_ptr<Node> leaf = std::move(spare_leaves_.back());
  spare_leaves_.pop_back();
  return leaf;
}

WindowTree::Leaf& WindowTree::open_leaf(int64_t number) const {
  if (shortcut_to(number).number == number) {
    return *static_cast<Leaf*>(shortcut_to(number).node);
  }
  constexpr int levels = (root_bits - leaf_bits) / branch_bits;
  constexpr int below_trunk = 3;
  if (const int64_t trunk = number >> (below_trunk * branch_bits); trunk != trunk_.number) {
    root_->is_stale = true;
    trunk_ = {trunk, &descend(*root_, levels - below_trunk, trunk, false)};
  }
  shortcut_to(number) = {number, &descend(*trunk_.node, below_trunk, number, true)};
  return *static_cast<Leaf*>(shortcut_to(number).node);
}

void WindowTree::apply(Change change) const {
  step_at(open_leaf(leaf_number(change.range.begin)), change.range.begin) += change.by;
  step_at(open_leaf(leaf_number(change.range.end)), change.range.end) -= change.by;
}

void WindowTree::change_elsewhere(Change change) {
  constexpr size_t most_put_off = 16;
  const int64_t leaf = leaf_number(change.range.end);
  newest_leaf_ = std::max(newest_leaf_, leaf);
  if (leaf + std::ssize(shortcuts_) / 2 > newest_leaf_) {
    apply(change);
    return;
  }
  const auto opposite = std::ranges::find_if(
      put_off_, [&](const Change& other) { return other.range == change.range && other.by != change.by; });
  if (opposite != put_off_.end()) {
    put_off_.erase(opposite);
  } else if (put_off_.size() < most_put_off) {
    put_off_.push_back(change);
  } else {
    apply(change);
  }
}

/// Also frees the nodes below in which the count never changes.
void WindowTree::refresh(Node& node, int bits) const {
  constexpr size_t most_spare_leaves = 64;
  if (!std::exchange(node.is_stale, false)) {
    return;
  }
  Profile profile;
  if (bits == leaf_bits) {
    const auto& steps = static_cast<Leaf&>(node).steps;
    if (static constexpr decltype(Leaf::steps) none{}; steps == none) {
      node.profile = {0, 0, std::ssize(steps)};
      return;
    }
    std::array<int32_t, 1 << leaf_bits> counts = steps;
    std::partial_sum(counts.begin(), counts.end(), counts.begin());
    const int32_t least = std::ranges::min(counts);
    profile = {counts.back(), least, std::ranges::count(counts, least)};
  } else {
    const Profile level{0, 0, int64_t{1} << (bits - branch_bits)};
    for (std::unique_ptr<Node>& child : static_cast<Branch&>(node).children) {
      if (child != nullptr) {
        refresh(*child, bits - branch_bits);
      }
      profile.extend(child == nullptr ? level : child->profile);
      if (child != nullptr && child->profile == level) {
        if (bits == leaf_bits + branch_bits && spare_leaves_.size() < most_spare_leaves) {
          spare_leaves_.push_back(std::move(child));
        }
        child = nullptr;
      }
    }
  }
  node.profile = profile;
}

void WindowTree::settle() const {
  for (; !put_off_.empty(); put_off_.pop_back()) {
    apply(put_off_.back());
  }
  if (root_->is_stale) {
    shortcuts_ = {};
    trunk_ = {};
    refresh(*root_, root_bits);
  }
}

std::vector<WindowTree::Step> WindowTree::steps() const {
  settle();
  std::vector<Step> steps;
  list_steps(*root_, 0, root_bits, steps);
  return steps;
}

void WindowTree::list_steps(const Node& node, int64_t first, int bits, std::vector<Step>& steps) {
  if (bits == leaf_bits) {
    for (const int32_t by : static_cast<const Leaf&>(node).steps) {
      if (by != 0) {
        steps.push_back({SampleIndex{first * frame_samples}, by});
      }
      ++first;
    }
    return;
  }
  for (const std::unique_ptr<Node>& child : static_cast<const Branch&>(node).children) {
    if (child != nullptr) {
      list_steps(*child, first, bits - branch_bits, steps);
    }
    first += int64_t{1} << (bits - branch_bits);
  }
}

/// Gives `visit.take` the covered parts of the range in ascending order, until it returns false. First it
/// offers `visit.take_sum` just the number of covered frames in a whole node, which spares it that node's
/// parts.
template <class Visit>
void WindowTree::walk(SampleRange within, Visit& visit) const {
  settle();
  walk({root_.get(), 0, root_bits, 0}, {within.begin.value / frame_samples, within.end.value / frame_samples},
       visit);
}

template <class Visit>
bool WindowTree::walk(Place place, Range<int64_t> within, Visit& visit) {
  const Range<int64_t> all{place.first, place.first + (int64_t{1} << place.bits)};
  const Range<int64_t> part = all & within;
  if (part.empty()) {
    return true;
  }
  const Profile profile = place.node == nullptr ? Profile{0, 0, all.size()} : place.node->profile;
  const int64_t bare = place.count + profile.least > 0 ? 0 : profile.frames_at_least;
  if (bare == 0 || bare == all.size()) {
    return bare > 0 || visit.take(part);
  }
  if (part == all && visit.take_sum(all.size() - bare)) {
    return true;
  }
  if (place.bits == leaf_bits) {
    return walk_leaf(place, within, visit);
  }
  Place next{nullptr, place.first, place.bits - branch_bits, place.count};
  for (const std::unique_ptr<Node>& child : static_cast<const Branch*>(place.node)->children) {
    next.node = child.get();
    if ((child != nullptr || next.count > 0) && !walk(next, within, visit)) {
      return false;
    }
    next.count += child == nullptr ? 0 : child->profile.last;
    next.first += int64_t{1} << next.bits;
  }
  return true;
}

template <class Visit>
bool WindowTree::walk_leaf(Place place, Range<int64_t> within, Visit& visit) {
  uint64_t covered = 0;
  int frame = 0;
  for (const int32_t step : static_cast<const Leaf*>(place.node)->steps) {
    place.count += step;
    covered |= uint64_t{place.count > 0} << frame++;
  }
  while (covered != 0) {
    const int first = std::countr_zero(covered);
    const int end = first + std::countr_one(covered >> first);
    const Range<int64_t> part = Range<int64_t>{place.first + first, place.first + end} & within;
    if (!part.empty() && !visit.take(part)) {
      return false;
    }
    covered &= covered + (uint64_t{1} << first);  // The carry clears the lowest run of ones.
  }
  return true;
}

int64_t WindowTree::covered(SampleRange within) const {
  struct Counter {
    int64_t frames = 0;

    bool take(Range<int64_t> part) { return take_sum(part.size()); }
    bool take_sum(int64_t sum) {
      frames += sum;
      return true;
    }
  } counter;
  walk(within, counter);
  return counter.frames * frame_samples;
}

std::vector<SampleRange> WindowTree::stretches(SampleRange within, size_t most) const {
  struct Lister {
    size_t most;
    SampleSet found;

    bool take(Range<int64_t> part) {
      found.add({SampleIndex{part.begin * frame_samples}, SampleIndex{part.end * frame_samples}});
      return found.ranges.size() <= most;
    }
    static bool take_sum(int64_t /*sum*/) { return false; }
  } lister{most, {}};
  walk(within, lister);
  lister.found.ranges.resize(std::min(most, lister.found.ranges.size()));
  return std::move(lister.found.ranges);
}

}  // namespace pluck
