// A random story of one board, its path and its host: steps of either clock, stray timestamps and counts,
// losses, delays, repeats, reordering, drift, reboots and restarts.
//
// A sample lasts 1 ms, and all times are the board's true milliseconds.
#pragma once

#include <vector>

#include "core/range.h"
#include "support/sim_loop.h"

namespace pluck {

class LinkStory {
 public:
  using Ms = int64_t;

  /// In the first three, each boot begins with a right clock and a sound path for `settling`.
  enum class Family : uint8_t { board_steps, host_steps, uncounted_drops, anything };
  enum class Kind : uint8_t {
    step,
    host_step,
    joint_step,
    strays,
    bad_counts,
    loss,
    counted_drop,
    uncounted_drop,
    delay,
    stall,
    jitter,
    copies,
    replay,
    reboot,
    restart,  ///< Of the link's process.
    new_rings
  };
  struct Fault {
    Kind kind{};
    Range<Ms> during;
    Ms size = 0;
    int64_t percent = 100;  ///< Of the packets, for faults that pick some.

    bool stops_the_process() const { return kind >= Kind::restart; }
  };
  struct Sent {
    int64_t boot = 0;
    int64_t count = 0;
    Ms stamp = 0;
    Ms size = 0;
    Ms taken = 0;
    Ms booted = 0;
    bool is_true = false;  ///< Both its timestamp and its count.

    Ms error() const { return stamp - taken; }
  };
  struct Arrival {
    Ms at = 0;
    size_t packet = 0;
  };

  /// It takes 0.2 s to outvote a rival, and as long again to be believed.
  static constexpr Ms settling = 460;
  static constexpr Ms faults_end = 3400;
  static constexpr Ms end = 5800;

  LinkStory(Family of, uint64_t seed);

  Ms host_error(Ms time) const;

  Family family;
  int64_t drift_ppm = 0;  ///< Of both of the host's clocks.
  std::vector<Fault> faults;
  std::vector<Ms> boots{0};
  std::vector<Sent> sent;
  std::vector<Arrival> arrivals;  ///< In order.

 private:
  /// What the faults do to one packet.
  struct Fate {
    Ms step = 0;
    Ms stray = 0;
    int64_t count_error = 0;
    Ms held_up = 0;  ///< With all that follows it.
    Ms jitter = 0;
    bool is_lost = false;
    bool is_counted = true;
    std::vector<Ms> repeats;
  };

  bool happens(int64_t percent) { return random_.between(0, 99) < percent; }
  Ms up_to(Ms most) { return random_.between(1, std::max<Ms>(2, most >> random_.between(0, 6))); }
  Ms sign() { return happens(50) ? 1 : -1; }
  bool allows(Kind kind) const;
  bool is_settling(Ms time) const;
  Kind draw_kind();
  void draw_fault();
  void afflict(Fate& fate, const Fault& fault, Ms taken);
  Fate fate_at(Ms taken);
  void send();
  void arrive(Ms at);

  SimRandom random_;
  Ms packet_size_ = 0;
};

}  // namespace pluck
