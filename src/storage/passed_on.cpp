#include "storage/passed_on.h"

#include <ranges>

namespace pluck {

void PassedOn::remove(StorageId node) {
  nodes_.remove({node, node + 1});
  if (is_recalling_) {
    heard_.add({node, node + 1});
  }
}

void PassedOn::note_retirements() {
  nodes_ = {};
  said_.clear();
  recalled_.clear();
}

std::optional<PassedOn::Nodes> PassedOn::said_by(StorageId partner) const {
  const auto found = said_.find(partner);
  return found == said_.end() ? std::nullopt : std::optional(found->second);
}

void PassedOn::recall(StorageId partner, const std::optional<Nodes>& word) {
  if (is_recalling_) {
    recalled_[partner] = word;
  }
}

void PassedOn::end_recall() {
  std::optional<Nodes> agreed;
  for (const std::optional<Nodes>& word : recalled_ | std::views::values) {
    if (word) {
      agreed = *word & agreed.value_or(*word);
    }
  }
  nodes_.add(agreed.value_or(Nodes()) - heard_);
  recalled_.clear();
  is_recalling_ = false;
}

}  // namespace pluck
