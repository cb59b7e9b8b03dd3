#include "self_trigger/finder_watch.h"

namespace pluck {
namespace {

/// A longer time between two looks is this program's own stall, and counts against no finder.
constexpr Duration longest_look = 200ms;
constexpr Duration longest_idleness = 5s;

}  // namespace

/// A finder itself waits for a link for `link_wait`, or half of the buffer.
FinderWatch::FinderWatch(const Config& config, DetectorTime needed_from)
    : patience_(std::min<Duration>(config.buffer * 3 / 4, config.link_wait + 8s)),
      needed_from_(needed_from),
      records_(config.nodes_of(Role::finder).size()) {}

void FinderWatch::look(const std::deque<Feed>& feeds, DetectorTime position, Instant now,
                       DetectorTime clock) {
  const Duration watched = std::min(now - std::exchange(last_look_, now).value_or(now), longest_look);
  // One host's clock may be ahead, and all links may be behind their hosts.
  const DetectorTime front = std::min(std::ranges::max_element(feeds, {}, &Feed::reached)->reached(), clock);
  const auto searches = [](const Feed& feed) { return feed.searched_until() == feed.reached(); };
  const bool is_any_searching = std::ranges::any_of(feeds, searches);
  const bool is_crowded = std::ranges::any_of(feeds, &Feed::is_full);
  for (uint32_t finder = 0; finder < feeds.size(); ++finder) {
    const Feed& feed = feeds[finder];
    Record& record = records_[finder];
    record.idle_for = searches(feed) ? 0ns : record.idle_for + (is_any_searching ? watched : 0ns);
    const Duration lag = feed.is_full() ? 0ns : front - std::max(feed.reached(), needed_from_);
    const bool crowds = is_crowded && feed.reached() <= position;
    record.trailed_for = lag > patience_ / 2 || crowds ? record.trailed_for + watched : 0ns;
    if (given_up_.contains(finder)) {
      if (feed.reached() > record.given_up_at && lag <= patience_ / 2) {
        given_up_.remove({finder, finder + 1});
        record.trailed_for = {};
      }
    } else if ((lag > patience_ || crowds) && record.trailed_for >= patience_ / 4) {
      given_up_.add({finder, finder + 1});
      record.given_up_at = feed.reached();
    }
  }
}

RangeSet<uint32_t> FinderWatch::dispensable() const {
  RangeSet<uint32_t> finders = given_up_;
  for (uint32_t finder = 0; finder < records_.size(); ++finder) {
    if (records_[finder].idle_for >= longest_idleness) {
      finders.add({finder, finder + 1});
    }
  }
  return finders;
}

}  // namespace pluck
