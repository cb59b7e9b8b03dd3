#include "trigger/peers/claim_book.h"

namespace pluck {

ClaimBook::ClaimBook(const Config& config, Epoch epoch)
    : epoch_(epoch),
      readouts_(config.nodes_of(Role::readout).size()),
      readouts_of_(config.detector.modules),
      demand_(config.detector.modules) {
  ModuleId module;
  for (const std::vector<LinkRun>& runs : link_runs_by_module(config)) {
    for (const LinkRun& run : runs) {
      std::vector<ModuleId>& served = readouts_[run.readout].modules;
      if (served.empty() || served.back() != module) {
        served.push_back(module);
        readouts_of_[module.value].push_back(run.readout);
      }
    }
    ++module;
  }
}

void ClaimBook::claim(const Trigger& trigger) {
  claimed_ = trigger.id;
  const SampleRange frames = whole_frames(trigger.samples);
  demand_.add(frames, trigger.modules);
  count_windows(trigger, 1);
  if (frames.begin < endangered_) {
    for (const ModuleId module : trigger.modules) {
      for (const uint32_t readout : readouts_of_[module.value]) {
        readouts_[readout].is_urgent = true;
      }
    }
  }
}

void ClaimBook::release(const Trigger& trigger) {
  demand_.remove(whole_frames(trigger.samples), trigger.modules);
  count_windows(trigger, -1);
}

void ClaimBook::count_windows(const Trigger& trigger, int64_t sign) {
  for (const ModuleId module : trigger.modules) {
    for (const uint32_t readout : readouts_of_[module.value]) {
      readouts_[readout].windows += sign;
    }
  }
}

bool ClaimBook::has_fewer_windows(ModuleId module, int64_t limit) const {
  return std::ranges::all_of(readouts_of_[module.value],
                             [&](uint32_t readout) { return readouts_[readout].windows < limit; });
}

Keep ClaimBook::next_keep(uint32_t readout) {
  Keep keep{epoch_, ++serial_, claimed_};
  for (const ModuleId module : readouts_[readout].modules) {
    if (demand_.size(module) > 0) {
      keep.claims.push_back({module, demand_.ranges(module)});
    }
  }
  readouts_[readout].is_urgent = false;
  return keep;
}

void ClaimBook::on_kept(uint32_t readout, const Kept& kept) {
  readouts_[readout].acknowledged = kept.through;
}

void ClaimBook::pass_over(uint32_t readout, bool is_silent) {
  const bool was_silent = std::exchange(readouts_[readout].is_passed_over, is_silent);
  has_return_ = has_return_ || (was_silent && !is_silent);
}

void ClaimBook::review() {
  secured_ = claimed_;
  any_passed_over_ = false;
  for (const Readout& readout : readouts_) {
    if (readout.is_passed_over) {
      any_passed_over_ = true;
    } else {
      secured_ = std::min(secured_, readout.acknowledged);
    }
  }
}

bool ClaimBook::awaits_silent_node(const Trigger& trigger) const {
  const auto lags = [&](uint32_t readout) { return readouts_[readout].acknowledged < trigger.id; };
  return any_passed_over_ && std::ranges::any_of(trigger.modules, [&](ModuleId module) {
           return std::ranges::any_of(readouts_of_[module.value], lags);
         });
}

}  // namespace pluck
