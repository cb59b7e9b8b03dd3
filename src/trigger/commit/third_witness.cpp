#include "trigger/commit/third_witness.h"

#include <algorithm>
#include <set>

namespace pluck {
namespace {

/// A note costs its host two syncs, so a third copy that is under way gets this long after the commit.
constexpr Duration copy_patience = 20ms;
/// With a takeover, it must stay within the wait that one failure may cost.
constexpr Duration patience = 400ms;

}  // namespace

bool ThirdWitness::has_three_storage_hosts(std::span<const StorageId> retired) const {
  std::set<std::string_view> hosts;
  return std::ranges::any_of(config_.nodes_of(Role::storage), [&](const Node& node) {
    return std::ranges::count(retired, StorageId{node.index}) == 0 && hosts.insert(node.host).second &&
           hosts.size() == 3;
  });
}

void ThirdWitness::on_third_copy(PageNumber page, bool stored, std::span<const StorageId> retired) {
  PageNumber& last = stored && has_three_storage_hosts(retired) ? copied_ : uncopied_;
  last = std::max(last, page);
}

void ThirdWitness::on_commit(LogPlace place, const BlobRef& page, Instant now) {
  const std::span<const Node> nodes = config_.nodes_of(Role::storage);
  waiting_.push_back({place, {nodes[page.first_copy.value].host, nodes[page.second_copy.value].host}, now});
}

bool ThirdWitness::is_witnessed(const Commit& commit) const {
  return copied_ >= commit.place.page || notes_.is_noted(commit.place, commit.holders);
}

Instant ThirdWitness::step(Instant now) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    if (missed_ && is_witnessed(*missed_)) {
      missed_.reset();
    }
    const Commit& first = waiting_.front();
    if (!missed_ && notes_.has_other_hosts(first.holders) && !is_witnessed(first)) {
      if (now < first.at + patience) {
        const bool needs_note = uncopied_ >= first.place.page || now >= first.at + copy_patience;
        return needs_note ? std::min(notes_.hurry(first.holders), first.at + patience)
                          : first.at + copy_patience;
      }
      missed_ = waiting_.back();
    }
    passed_ = first.place.page;
  }
  return never;
}

}  // namespace pluck
