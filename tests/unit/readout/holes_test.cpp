// A frame of a real link keeps the samples that follow a loss, in the ring and in the hold area.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

constexpr int64_t packet = 8;
constexpr int64_t length = 640;  ///< It fits a hold area.

using Source = LinkSettings::Source;

Config detector_with(Source source) {
  Config config = small_detector();
  config.links.source = source;
  return config;
}

/// Link 0 sends packets until `length`, some of which are lost, and then goes on without loss.
class LossyLink : public ReadoutRig {
 public:
  explicit LossyLink(std::set<int64_t> lost, Source source = Source::udp)
      : ReadoutRig(detector_with(source)), lost_(std::move(lost)) {
    current_.replace({hold_memory});
    writers_holds = &current_;
    silent = {0};
  }

  void send_until(int64_t end) {
    for (; sent_ < end; sent_ += packet) {
      run_until(sent_ + packet);
      if (!lost_.contains(sent_ / packet)) {
        write(0, at(sent_, sent_ + packet));
      }
    }
  }

  Gaps losses_in(int64_t begin, int64_t end) const {
    SampleSet lost;
    for (const int64_t number : lost_) {
      lost.add(at(number * packet, (number + 1) * packet) & at(begin, end));
    }
    Gaps gaps;
    for (const SampleRange range : lost.ranges) {
      gaps.push_back({LinkId{0}, range, GapReason::link_gap});
    }
    return gaps;
  }

 private:
  CurrentHolds current_{HoldLayout(config, layout)};
  std::set<int64_t> lost_;
  int64_t sent_ = 0;
};

int64_t any(int64_t begin, int64_t end) {
  return *rc::gen::resize(100, rc::gen::inRange(begin, end));
}

void check_that_only_lost_packets_are_missing(Source source) {
  constexpr int64_t per_frame = frame_samples / packet;
  std::set<int64_t> lost;
  for (int64_t losses = any(1, 40); losses > 0; --losses) {
    lost.insert(any(0, length / packet));
  }
  // A frame that is lost whole, and that nobody has held, counts as overwritten.
  for (int64_t first = 0; first < length / packet; first += per_frame) {
    lost.erase(first + any(0, per_frame));
  }
  LossyLink link(lost, source);
  const auto check = [&] {
    const int64_t begin = any(0, length);
    const int64_t end = any(begin, length) + 1;
    RC_ASSERT(link.fetch(on_link(0, begin, end)).value() == link.losses_in(begin, end));
    RC_ASSERT(link.fetch(on_link(0, 0, length)).value() == link.losses_in(0, length));
  };
  link.keep({at(0, length)});
  // The node holds what there is while the link lags, and the rest later.
  link.send_until(any(1, length));
  link.run_until(link.time + any(0, 900));
  link.send_until(length + packet);
  check();
  link.paused = any(0, 2) == 0;  // Then the writer holds the frames.
  link.send_until(4000);
  link.paused = false;
  link.restart();
  check();
}

RC_GTEST_PROP(Holes, OnlyLostPacketsAreMissingWhoeverHasHeldTheFrames, ()) {
  check_that_only_lost_packets_are_missing(Source::udp);
}

RC_GTEST_PROP(Holes, AnOutsideSourceLosesNoMoreWhoeverHasHeldTheFrames, ()) {
  check_that_only_lost_packets_are_missing(Source::external);
}

TEST(Holes, AFrameOfANarrowLinkHasOnlyAFew) {
  LossyLink link({});
  for (int64_t sample = 0; sample < 66; sample += 2) {
    link.write(0, at(sample, sample + 1));
  }
  EXPECT_EQ(link.readable(0, at(0, 65)),
            (SampleSet{{at(0, 1), at(2, 3), at(4, 5), at(6, 7), at(8, 9), at(64, 65)}}));
}

TEST(Holes, TheLeaderIsToldOfEachInItsPlace) {
  LossyLink link({9, 12, 13, 15, 16});
  link.send_until(64);
  link.keep({});
  link.send_until(160);
  EXPECT_EQ(link.keep({}).links.at(0).gaps, (std::vector{at(72, 80), at(96, 112), at(120, 136)}));
}

}  // namespace
}  // namespace pluck
