#include "launch/recall.h"

#include <algorithm>
#include <condition_variable>
#include <ranges>

#include "launch/errand.h"
#include "launch/old_markers.h"
#include "log/spares.h"

namespace pluck {
namespace {

constexpr Duration poll_interval = 1s;

}  // namespace

bool is_recalled(const Config& config, const Node& node, const TriggerStatus& status) {
  if (node.role != Role::storage) {
    const bool is_run_elsewhere =
        node.role == Role::link && config.links.source == LinkSettings::Source::external;
    return node.is_spare && !is_run_elsewhere && status.state &&
           !is_idle_spare(config, node, status.state->excluded, status.state->drained);
  }
  const StorageId id{node.index};
  if (!status.leading || !status.state) {
    // Another node of the host may yet bring the page with the retirement.
    const auto is_starting = [&](const Node& other) {
      return other.host == node.host && std::ranges::count(status.awaited, StorageId{other.index}) > 0 &&
             !is_left_out(config, other);
    };
    return std::ranges::count(status.awaited, id) > 0 &&
           std::ranges::none_of(config.nodes_of(Role::storage), is_starting);
  }
  return std::ranges::count(status.state->drained, id) == 0 && !has_old_marker(config, node);
}

RecallWatch::RecallWatch(const Host& host)
    : host_(host),
      has_spares_(std::ranges::any_of(host.nodes(), &Node::is_spare)),
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

bool RecallWatch::is_wanted(const Node& node) const {
  if (is_dismissed(node)) {
    return false;
  }
  if (!is_left_out(host_.config(), node)) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  return word_ && is_recalled(host_.config(), node, *word_);
}

bool RecallWatch::is_dismissed(const Node& node) const {
  const std::scoped_lock lock(mutex_);
  return node.role != Role::link && word_ && word_->leading && word_->state &&
         word_->state->dumps.open.empty() &&
         is_idle_spare(host_.config(), node, word_->state->excluded, word_->state->drained);
}

void RecallWatch::watch(const std::stop_token& stop) {
  const Config& config = host_.config();
  const auto is_out = [&](const Node* node) {
    return node->role == Role::storage && is_left_out(config, *node);
  };
  const auto is_marked = [&](const Node& node) { return has_old_marker(config, node); };
  std::condition_variable_any stopped;
  for (bool has_markers = true; !stop.stop_requested();) {
    has_markers = has_markers && std::ranges::any_of(config.nodes, is_marked);
    const bool is_needed = has_markers || has_spares_ || std::ranges::any_of(host_.nodes(), is_out);
    if (is_needed) {
      ask(stop);
    }
    std::unique_lock lock(mutex_);
    if (!is_needed) {
      word_.reset();
    }
    stopped.wait_for(lock, stop, poll_interval, [] { return false; });
  }
}

void RecallWatch::ask(const std::stop_token& stop) {
  using Asking = Errand<AskStatus, TriggerStatus>;
  const auto rank = [](const TriggerStatus& one) {
    return std::tuple(one.leading, one.epoch, one.awaited.size());
  };
  const auto is_done = [&](const Asking::Answers& answers) {
    return stop.stop_requested() || answers.size() == host_.config().nodes_of(Role::trigger).size();
  };
  const Result<Asking::Answers> answers =
      Asking::run(host_.config(), Role::trigger, {}, poll_interval, is_done);
  std::optional<TriggerStatus> word;
  if (answers && !answers->empty()) {
    word = std::ranges::max(*answers | std::views::values, {}, rank);
  }
  if (word && word->leading && word->state) {
    migrate_old_markers(host_, *word->state);
  }
  const std::scoped_lock lock(mutex_);
  word_ = std::move(word);
}

}  // namespace pluck
