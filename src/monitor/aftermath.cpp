#include "monitor/aftermath.h"

#include <ranges>
#include <utility>

namespace pluck {

using enum Symptom;

void Aftermath::follow(Instant now, std::span<const Alarm> fresh) {
  Symptoms shown;
  for (const Alarm* alarm : with_related(fresh)) {
    shown |= alarm->symptoms;
    // These two are remembered for what they leave behind.
    shown |= alarm->has(waiting) || alarm->has(unreached) ? set_of({silence}) : Symptoms();
    shown |= alarm->has(refusals) ? set_of({leaders_absent}) : Symptoms();
  }
  for (auto& [symptom, excuse] : excuses_) {
    if (!shown[symptom]) {
      ++excuse.calm;
    } else if (std::exchange(excuse.calm, 0) >= calm_polls) {
      excuse.ends_at = now;
    }
  }
  std::erase_if(excuses_, [now](const auto& one) { return one.second.ends_at <= now; });
}

void Aftermath::add(Instant now, std::span<const Alarm> alarms) {
  Symptoms explained;
  Symptoms unexplained;
  for (const Alarm& cause : alarms) {
    if (cause.kind->name == recovering_kind) {
      continue;
    }
    unexplained |= cause.symptoms & ~set_of({silence, leaders_absent});
    for (const Alarm* alarm : with_related({&cause, 1})) {
      // No alarm may come to excuse itself.
      explained |= (alarm->explained & ~cause.symptoms) | (alarm->symptoms & set_of({silence}));
    }
  }
  for (size_t symptom = 0; symptom < explained.size(); ++symptom) {
    if (unexplained[symptom]) {
      excuses_.erase(symptom);
    } else if (explained[symptom]) {
      excuses_[symptom] = {now + length};
    }
  }
}

Symptoms Aftermath::symptoms() const {
  Symptoms all;
  for (const size_t symptom : std::views::keys(excuses_)) {
    all.set(symptom);
  }
  return all;
}

}  // namespace pluck
