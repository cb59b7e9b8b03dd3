// Plays random stories to a real sorter and ring, and holds what they keep against the truth.
//
// Where only the board or only the host steps, no wrong sample is kept and none is lost that was due.
// Whatever happens, a wrong time is believed only if the board held it and the host's error and the delay hid
// it, two times never adjoin, no timestamp is written twice, and a link whose faults are over comes back.
//
// With --gtest_random_seed=N it plays other stories.
#include <gtest/gtest.h>

#include <set>

#include "link/packet_sorter.h"
#include "unit/link/link_story.h"
#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

using Ms = LinkStory::Ms;
using Sent = LinkStory::Sent;
using enum LinkStory::Family;

constexpr SampleIndex t0{1'800'000'000'000};
constexpr Ms proof = 200;
constexpr Ms reach = 100;
constexpr Ms slack = 2;
constexpr Ms patience = 20;
constexpr Ms last_stretch = 300;
constexpr Ms unknown = INT64_MAX / 4;
/// Every timestamp that can be believed.
constexpr SampleRange all_times{t0 - 16'000, t0 + 16'000};

/// Its ring has room for the whole story, and its frames for any number of holes.
Config one_wide_link() {
  Config config = small_detector();
  config.detector = {.modules = 1, .links_per_module = 1, .channels = 32, .sample_period = 1ms};
  config.buffer = 11s;
  config.links.source = LinkSettings::Source::udp;
  return config;
}

class Oracle {
 public:
  explicit Oracle(const LinkStory& story)
      : story_(story), kept_(story.sent.size()), came_(story.sent.size(), unknown) {}

  /// Returns what went wrong.
  std::set<std::string> play() {
    std::vector<LinkStory::Fault> stops;
    std::ranges::copy_if(story_.faults, std::back_inserter(stops), &LinkStory::Fault::stops_the_process);
    std::ranges::sort(stops, std::greater{}, [](const LinkStory::Fault& stop) { return stop.during.begin; });
    start_process();
    for (const LinkStory::Arrival& arrival : story_.arrivals) {
      for (; !stops.empty() && stops.back().during.begin <= arrival.at; stops.pop_back()) {
        sorter_->expire(host_at(stops.back().during.begin));
        if (stops.back().kind == LinkStory::Kind::new_rings) {
          end_rings();
        }
        start_process();
      }
      deliver(arrival);
    }
    sorter_->expire(host_at(10 * LinkStory::end));
    end_rings();
    check_losses();
    return breaches_;
  }

  int64_t samples_due = 0;

 private:
  /// What each sample holds.
  struct Value {
    uint32_t packet;
    uint32_t place;
    std::array<std::byte, 56> rest;
  };

  void require(bool holds, const char* otherwise) {
    if (!holds) {
      breaches_.insert(otherwise);
    }
  }

  /// A packet leaves as its last sample is taken, which is one before its end.
  HostTime host_at(Ms time) const {
    const Duration since = (time - 1) * (1ms + story_.drift_ppm * 1ns);
    return {rings_.config.detector.time_of(t0 + story_.host_error(time)) + since, Instant{1h + since}};
  }
  void start_process() { sorter_.emplace(rings_.layout, rings_.memory, 0, patience * 1ms - 500us); }

  void deliver(const LinkStory::Arrival& arrival) {
    const Sent& sent = story_.sent[arrival.packet];
    came_[arrival.packet] = std::min(came_[arrival.packet], arrival.at);
    std::vector<Value> values;
    for (uint32_t place = 0; place < sent.size; ++place) {
      values.push_back({static_cast<uint32_t>(arrival.packet), place, {}});
    }
    sorter_->expire(host_at(arrival.at));
    const LinkClockState& clock = rings_.layout.clocks.in(rings_.memory).front();
    const int64_t trusted = clock.trusted;
    const uint64_t written = sorter_->health()[LinkCount::samples_written].value();
    sorter_->add({.count = {static_cast<uint64_t>(sent.boot), static_cast<uint64_t>(sent.count)},
                  .range = {t0 + sent.stamp, t0 + sent.stamp + sent.size},
                  .samples = std::as_bytes(std::span(values))},
                 host_at(arrival.at));
    const Ms delay = arrival.at - sent.taken - sent.size;
    if (clock.trusted != trusted) {
      check_belief(sent, arrival.at, delay);
    } else if (sorter_->health()[LinkCount::samples_written].value() != written) {
      least_delay_ = std::min(least_delay_, delay);
    }
  }

  void check_belief(const Sent& sent, Ms now, Ms delay) {
    const bool goes_on = believed_ != nullptr && believed_->boot == sent.boot;
    least_delay_ = std::min(goes_on ? least_delay_ : unknown, delay);
    if (const Ms error = std::abs(sent.error()); error != 0) {
      const Ms blur = std::abs(story_.host_error(now)) + least_delay_ + 1;  // With the drift.
      Ms shown = 0;
      for (size_t packet = 0; packet < came_.size(); ++packet) {
        const Sent& other = story_.sent[packet];
        shown +=
            other.boot == sent.boot && other.error() == sent.error() && came_[packet] <= now ? other.size : 0;
      }
      require(shown >= proof, "a wrong time was believed before it had lasted");
      require(error <= reach + blur || (!goes_on && sent.error() < 0), "a time too far off was believed");
      require(!goes_on || believed_->error() != 0 || error <= std::max(2 * blur, blur + slack),
              "the true time was left for one that was plainly worse");
    }
    believed_ = &sent;
    believed_errors_.insert(sent.error());
  }

  /// Takes stock of all that the ring has, and empties it.
  void end_rings() {
    const Ring ring = rings_.ring(0);
    uint64_t found = 0;
    const Sent* before = nullptr;
    for (SampleIndex sample = all_times.begin; sample < all_times.end; ++sample) {
      Value value{};
      if (sample == start_of_frame(sample) && ring.samples_in(frame_of(sample)) == 0) {
        sample = sample + (frame_samples - 1);
      } else if (ring.copy({sample, sample + 1}, reinterpret_cast<std::byte*>(&value)) == 1) {
        const Sent& sent = story_.sent.at(value.packet);
        require(sample == t0 + sent.stamp + value.place, "a sample was given another timestamp");
        require(sent.error() == 0 || story_.family == anything, "a wrong sample was kept");
        require(believed_errors_.contains(sent.error()), "a sample was kept whose time was never believed");
        require(before == nullptr || (before->boot == sent.boot && before->error() == sent.error()),
                "two times adjoin");
        kept_[value.packet] += sent.error() == 0 ? 1 : 0;
        ++found;
        before = &sent;
        continue;
      }
      before = nullptr;
    }
    require(found == ring.health()[LinkCount::samples_written].value(), "a timestamp was written twice");
    std::ranges::fill(rings_.memory, std::byte{});
    believed_ = nullptr;
    believed_errors_.clear();
  }

  /// A true packet is due if it came before a later one had waited `patience`, after its boot had settled,
  /// before the next boot, and not just before its process was killed.
  void check_losses() {
    Ms later_came = unknown;
    for (size_t packet = came_.size(); packet-- > 0;) {
      const Sent& sent = story_.sent[packet];
      const Ms came = came_[packet];
      if (!sent.is_true || came == unknown) {
        continue;
      }
      const size_t next_boot = sent.boot + 1;
      const auto kills_it = [&](const LinkStory::Fault& fault) {
        return fault.stops_the_process() && came < fault.during.begin &&
               may_wait_at(packet, fault.during.begin);
      };
      const bool is_due = came < later_came + patience && sent.taken >= sent.booted + LinkStory::settling &&
                          (next_boot == story_.boots.size() || came < story_.boots[next_boot]) &&
                          (kept_[packet] == sent.size || std::ranges::none_of(story_.faults, kills_it));
      later_came = std::min(later_came, came);
      samples_due += is_due ? sent.size : 0;
      if (is_due && kept_[packet] < sent.size) {
        require(story_.family > host_steps, "a true sample was lost");
        require(story_.family != anything || sent.taken < LinkStory::end - last_stretch,
                "the link stayed out");
      }
    }
  }

  /// Whether the packet, or one before it, may then still have waited for a hole.
  bool may_wait_at(size_t packet, Ms time) const {
    return std::ranges::any_of(std::span(came_).first(packet + 1),
                               [&](Ms came) { return came < time && time < came + patience; });
  }

  const LinkStory& story_;
  HeapRings rings_{one_wide_link()};
  std::optional<PacketSorter> sorter_;
  std::vector<Ms> kept_;  ///< By packet: its samples that were kept under their true time.
  std::vector<Ms> came_;  ///< By packet: its first arrival.
  const Sent* believed_ = nullptr;
  std::set<Ms> believed_errors_;
  Ms least_delay_ = unknown;  ///< In this boot.
  std::set<std::string> breaches_;
};

void play_stories(LinkStory::Family family) {
  constexpr uint64_t stories = 2000;
  const uint64_t first = static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)) * stories;
  int64_t due = 0;
  for (uint64_t seed = first; seed < first + stories; ++seed) {
    const LinkStory story(family, seed);
    Oracle oracle(story);
    ASSERT_EQ(oracle.play(), std::set<std::string>{}) << "seed " << seed;
    due += oracle.samples_due;
  }
  EXPECT_GT(due, stories * LinkStory::end / 2);
}

TEST(LinkStories, StepsOfTheBoardCostOnlyTheirOwnSamples) {
  play_stories(board_steps);
}

TEST(LinkStories, StepsOfTheHostCostNothing) {
  play_stories(host_steps);
}

TEST(LinkStories, DropsThatTheBoardDoesNotCountKeepNoWrongSample) {
  play_stories(uncounted_drops);
}

TEST(LinkStories, WhateverHappensOnlyWhatCannotBeToldFromTheTruthIsBelieved) {
  play_stories(anything);
}

}  // namespace
}  // namespace pluck
