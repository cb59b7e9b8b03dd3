#include "trigger/control/return_check.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr Duration wait_for_the_absent = 1s;
constexpr Duration longest_answer = 2s;

}  // namespace

ReturnCheck::ReturnCheck(const TriggerContext& context, ClusterSigns seen)
    : world_(context.world),
      blobs_(context.blobs),
      seen_(std::move(seen)),
      asks_the_present_at_(world_.now()) {
  if (seen_.size() != context.config.nodes_of(Role::storage).size()) {
    objection_ = failure("the leader knows another number of storage nodes").value();
    return;
  }
  for (StorageId node; node.value < seen_.size(); ++node) {
    if (seen_[node.value]) {
      unheard_.insert(node);
    } else {
      asks_the_present_at_ = world_.now() + wait_for_the_absent;
      ask(node);
    }
  }
}

void ReturnCheck::ask(StorageId node) {
  blobs_.survey(node, lifetime_.guard([this, node](const PageSurvey& survey) {
    unheard_.erase(node);
    if (survey.signs != seen_[node.value]) {
      objection_ = failure("storage-{} has started or found data since the last look", node).value();
    }
  }));
}

std::optional<Result<>> ReturnCheck::poll(const std::vector<StorageId>& retired) {
  if (objection_) {
    return tl::unexpected(*objection_);
  }
  for (StorageId node; node.value < seen_.size(); ++node) {
    if (!seen_[node.value] && std::ranges::count(retired, node) == 0) {
      return failure("storage-{} has been reinstated since the last look", node);
    }
  }
  if (!answers_due_ && world_.now() >= asks_the_present_at_) {
    answers_due_ = world_.now() + longest_answer;
    std::ranges::for_each(unheard_, std::bind_front(&ReturnCheck::ask, this));
  }
  if (answers_due_ && world_.now() > *answers_due_) {
    return unheard_.empty() ? failure("the leader was held up while it asked the storage nodes")
                            : failure("storage-{} does not answer the leader", *unheard_.begin());
  }
  return answers_due_ && unheard_.empty() ? std::optional(Result<>()) : std::nullopt;
}

}  // namespace pluck
