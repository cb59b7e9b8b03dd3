#include "trigger/sequencer/inheritance.h"

namespace pluck {

Inheritance::Inheritance(TriggerTable& unsaved, const Geometry& detector, bool samples_are_gone,
                         Budget& budget, Hooks hooks)
    : unsaved_(unsaved),
      detector_(detector),
      samples_are_gone_(samples_are_gone),
      budget_(budget),
      hooks_(std::move(hooks)) {}

void Inheritance::track_more() {
  while (!is_tracked_ && !budget_.is_spent()) {
    Trigger* trigger = unsaved_.after(tracked_);
    if (trigger == nullptr) {
      is_tracked_ = true;
      return;
    }
    tracked_ = trigger->id;
    budget_.spend_on_trigger(trigger->modules.size());
    trigger->samples = detector_.samples_in(trigger->window);
    if (samples_are_gone_) {
      old_modules_.push_back(trigger->modules);
      trigger->modules.clear();
    }
    hooks_.track(*trigger);
  }
}

void Inheritance::resume_more() {
  while (!is_resumed() && !budget_.is_spent()) {
    Trigger* trigger = unsaved_.after(resumed_);
    PLUCK_CHECK(is_tracked_ && trigger != nullptr);
    resumed_ = trigger->id;
    if (!samples_are_gone_) {
      budget_.spend_on_trigger(trigger->modules.size());
      hooks_.resume(*trigger);
      continue;
    }
    std::vector<Gap> missing;
    for (const ModuleId module : old_modules_.front()) {
      for (LinkId link = detector_.links_of(module).begin; link < detector_.links_of(module).end; ++link) {
        missing.push_back({link, trigger->samples, GapReason::readout_unreachable});
      }
    }
    old_modules_.pop_front();
    budget_.spend_on_trigger(missing.size());
    hooks_.give_up(trigger->id, std::move(missing));
  }
}

}  // namespace pluck
