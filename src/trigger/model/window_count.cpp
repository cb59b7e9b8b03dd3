#include "trigger/model/window_count.h"

namespace pluck {

void WindowCount::change(SampleRange range, int32_t by) {
  windows_ += by;
  total_length_ += by * range.size();
  if (tree_ != nullptr) {
    tree_->change(range, by);
    if (windows_ <= most_listed / 4) {
      steps_ = std::exchange(tree_, nullptr)->steps();
    }
    return;
  }
  list({range.begin, by});
  list({range.end, -by});
  if (windows_ > most_listed) {
    tree_ = std::make_unique<WindowTree>(std::exchange(steps_, {}));
  }
}

void WindowCount::list(WindowTree::Step step) {
  if (steps_.empty() || steps_.back().at < step.at) {
    steps_.push_back(step);
  } else if (const auto place = std::ranges::lower_bound(steps_, step.at, {}, &WindowTree::Step::at);
             place->at != step.at) {
    steps_.insert(place, step);
  } else if (place->by + step.by == 0) {
    steps_.erase(place);
  } else {
    place->by += step.by;
  }
}

/// Gives `visit` the covered stretches of the range in ascending order, until it returns false.
template <class Visit>
void WindowCount::walk_list(SampleRange within, Visit visit) const {
  int32_t count = 0;
  SampleIndex begin;
  for (const auto [at, by] : steps_) {
    begin = count == 0 ? at : begin;
    count += by;
    if (begin >= within.end) {
      return;
    }
    if (const SampleRange part = SampleRange{begin, at} & within;
        count == 0 && !part.empty() && !visit(part)) {
      return;
    }
  }
}

int64_t WindowCount::covered(SampleRange within) const {
  if (tree_ != nullptr) {
    return tree_->covered(within);
  }
  int64_t samples = 0;
  walk_list(within, [&](SampleRange part) {
    samples += part.size();
    return true;
  });
  return samples;
}

std::vector<SampleRange> WindowCount::stretches(SampleRange within, size_t most) const {
  if (tree_ != nullptr) {
    return tree_->stretches(within, most);
  }
  std::vector<SampleRange> found;
  walk_list(most > 0 ? within : SampleRange{}, [&](SampleRange part) {
    found.reserve(std::min(most, steps_.size() / 2));
    found.push_back(part);
    return found.size() < most;
  });
  return found;
}

}  // namespace pluck
