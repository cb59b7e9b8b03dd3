#include "trigger/sequencer/records/inherited_records.h"

namespace pluck {

void InheritedRecords::read_more(const BlobStore& blobs, Budget& budget) {
  for (; !unread_.empty() && !budget.is_spent(); unread_.erase(unread_.begin())) {
    const auto& [page, earliest_window] = unread_.begin()->second;
    const Instant since =
        earliest_window ? stage_.inherited_packs_since(*earliest_window) : Instant::min() + 1ns;
    if (blobs.last_doubt() < since) {
      continue;
    }
    budget.spend(page.encoded_body.size() / Budget::decoded_bytes_per_unit);
    const PageBody body = page.body().value();  // The follower has decoded it before.
    PagePacks packs(body);
    for (const Saved& record : body.saved) {
      budget.spend_on_trigger(record.packs.size());
      if (in_stage_.try_emplace(record.trigger).second) {
        stage_.inherit(page.header.number, record.trigger, since, packs.of(record));
      }
    }
  }
}

RangeSet<PageNumber> InheritedRecords::unread_pages() const {
  RangeSet<PageNumber> pages;
  for (const auto& [number, page] : unread_) {
    pages.add({number, number + 1});
  }
  return pages;
}

void InheritedRecords::tell_saved(Waiter waiter, TriggerId id, bool has_no_gaps) {
  PLUCK_CHECK(is_read());
  const auto found = in_stage_.find(id);
  if (found == in_stage_.end()) {
    if (const std::optional<bool> lacks_samples = has_no_gaps ? stage_.damaged().has(id) : true) {
      sessions_.tell_saved(waiter, id, !*lacks_samples);
    } else {
      sessions_.tell_unknown(waiter);
    }
    return;
  }
  std::vector<Retry>& retries = found->second;
  if (!retries.empty() && !sessions_.is_open(retries.back().waiter.session)) {
    retries.pop_back();
  }
  retries.push_back({waiter, has_no_gaps});
}

void InheritedRecords::on_passed(TriggerId id, bool is_whole) {
  const auto entry = in_stage_.extract(id);
  PLUCK_CHECK(!entry.empty());
  for (const Retry& retry : entry.mapped()) {
    sessions_.tell_saved(retry.waiter, id, retry.has_no_gaps && is_whole);
  }
}

std::optional<TriggerId> InheritedRecords::first_from(TriggerId id) const {
  const auto found = in_stage_.lower_bound(id);
  return found == in_stage_.end() ? std::nullopt : std::optional(found->first);
}

}  // namespace pluck
