#include "unit/link/link_story.h"

namespace pluck {

using enum LinkStory::Family;
using enum LinkStory::Kind;

LinkStory::LinkStory(Family of, uint64_t seed) : family(of), random_(seed) {
  packet_size_ = random_.between(2, 20);
  drift_ppm = happens(50) ? 0 : random_.between(-100, 100);
  for (int64_t left = random_.between(3, 14); left > 0; --left) {
    draw_fault();
  }
  std::ranges::sort(boots);
  std::erase_if(faults, [&](const Fault& fault) {
    return fault.kind == restart && (is_settling(fault.during.begin) || is_settling(fault.during.end));
  });
  if (allows(strays) && happens(20)) {
    faults.push_back({strays, {faults_end, end}, 0, 10});
  }
  send();
  std::ranges::stable_sort(arrivals, {}, &Arrival::at);
}

LinkStory::Ms LinkStory::host_error(Ms time) const {
  Ms error = 0;
  for (const Fault& fault : faults) {
    error +=
        (fault.kind == host_step || fault.kind == joint_step) && fault.during.contains(time) ? fault.size : 0;
  }
  return error;
}

bool LinkStory::allows(Kind kind) const {
  switch (kind) {
    case step:
      return family == board_steps || family == anything;
    case host_step:
      return family == host_steps || family == anything;
    case joint_step:
    case new_rings:
      return family == anything;
    case uncounted_drop:
      return family == uncounted_drops;
    case strays:
      return family != uncounted_drops;
    case reboot:
      return family != host_steps;
    default:
      return true;
  }
}

bool LinkStory::is_settling(Ms time) const {
  return family != anything &&
         std::ranges::any_of(boots, [&](Ms boot) { return boot <= time && time < boot + settling; });
}

LinkStory::Kind LinkStory::draw_kind() {
  if (happens(30)) {
    return std::array{step, host_step, uncounted_drop, step}[static_cast<size_t>(family)];
  }
  for (;;) {
    if (const auto kind = static_cast<Kind>(random_.below(static_cast<uint64_t>(new_rings) + 1));
        allows(kind)) {
      return kind;
    }
  }
}

/// Faults like to begin as others begin or end, and to have their sizes. Those are the hard cases.
void LinkStory::draw_fault() {
  const Kind kind = draw_kind();
  Ms begin = random_.between(-200, faults_end);
  Ms size = happens(30) ? packet_size_ * random_.between(1, 6) : up_to(1000);
  if (!faults.empty()) {
    const Fault& other = random_.pick(faults);
    if (happens(60)) {
      begin = random_.one_of({other.during.begin, other.during.end});
      begin += packet_size_ * random_.between(-4, 4);
    }
    if (happens(35)) {
      size = std::clamp<Ms>(std::abs(other.size), 1, 1000);
    }
  }
  begin = std::clamp(begin, family == anything ? 0 : settling + 1, faults_end - 1);
  const Ms until = std::min({faults_end, begin + up_to(3000), kind >= reboot ? begin + 250 : end});
  size *= kind <= strays ? sign() : 1;
  size *= kind <= host_step && family != anything && happens(5) ? 3600 : 1;
  if (kind == reboot) {
    boots.push_back(until);
  }
  const bool is_sparse = kind == strays || kind == bad_counts;
  const int64_t percent = is_sparse ? random_.between(1, 30) : happens(50) ? 100 : random_.between(5, 70);
  faults.push_back({kind, {begin, until}, size, percent});
}

void LinkStory::afflict(Fate& fate, const Fault& fault, Ms taken) {
  const bool hits = happens(fault.percent);
  if (fault.kind == step || fault.kind == joint_step) {
    fate.step += fault.size;
  } else if (fault.kind == strays && hits) {
    const Ms other = up_to(200);
    fate.stray = fault.size != 0 && happens(50) ? fault.size : sign() * other;
  } else if (fault.kind == bad_counts && hits) {
    const int64_t bit = int64_t{1} << random_.between(24, 40);
    fate.count_error = sign() * bit;
  } else if (fault.kind == delay) {
    fate.held_up = std::max(fate.held_up, fault.size);
  } else if (fault.kind == stall) {
    fate.held_up = std::max(fate.held_up, std::min<Ms>(1000, fault.during.end - taken));
  } else if (fault.kind == jitter && hits) {
    fate.jitter = random_.between(0, std::min<Ms>(fault.size, 60));
  } else if (fault.kind == copies && hits) {
    fate.repeats.push_back(random_.between(0, 30));
  } else if (fault.kind == replay) {
    fate.repeats.push_back(fault.size);
  }
  fate.is_counted = fate.is_counted && fault.kind != uncounted_drop;
  fate.is_lost = fate.is_lost || (fault.kind == loss && hits) || fault.kind == counted_drop ||
                 fault.kind == uncounted_drop || fault.kind == reboot;
}

LinkStory::Fate LinkStory::fate_at(Ms taken) {
  Fate fate;
  for (const Fault& fault : faults) {
    if (fault.during.contains(taken) && !is_settling(taken)) {
      afflict(fate, fault, taken);
    }
  }
  if (family == board_steps && std::abs(fate.step) < 4) {
    fate.step = 0;  // Within the slack, only strays are wrong.
  }
  if (fate.step + fate.stray != 0) {
    fate.count_error = 0;
  }
  return fate;
}

void LinkStory::send() {
  const Ms latency = random_.between(0, 1);
  const bool sizes_vary = happens(25);
  size_t boot = 0;
  int64_t count = 0;
  Ms queue = 0;
  for (Ms taken = 0; taken < end;) {
    const Ms size = sizes_vary ? random_.between(1, packet_size_) : packet_size_;
    for (; boot + 1 < boots.size() && boots[boot + 1] <= taken; ++boot) {
      count = 0;
      queue = family == anything ? queue : 0;
    }
    const Fate fate = fate_at(taken);
    const Ms error = fate.step + fate.stray;
    const Ms done = taken + size;
    if (!fate.is_lost) {
      sent.push_back({static_cast<int64_t>(boot), count + fate.count_error, taken + error, size, taken,
                      boots[boot], error == 0 && fate.count_error == 0});
      queue = std::max(queue, done + latency + fate.held_up);
      arrive(queue + fate.jitter);
      for (const Ms later : fate.repeats) {
        arrive(std::max(queue, done + later));
      }
    }
    taken = done;
    count += fate.is_counted ? size : 0;
  }
}

/// Of the last packet. What an earlier boot has sent stays out of a later one's settling, but may come after.
void LinkStory::arrive(Ms at) {
  for (size_t later = sent.back().boot + 1; family != anything && later < boots.size(); ++later) {
    if (boots[later] <= at && at < boots[later] + settling) {
      at = boots[later] + settling;
    }
  }
  if (std::ranges::none_of(faults, [&](const Fault& fault) {
        return fault.stops_the_process() && fault.during.contains(at);
      })) {
    arrivals.push_back({at, sent.size() - 1});
  }
}

}  // namespace pluck
