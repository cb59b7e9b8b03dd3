#include "trigger/sequencer/admission/wide_flood.h"

#include <cmath>

#include "core/limit.h"

namespace pluck {
namespace {

constexpr Duration fading_time = 250ms;
constexpr Limit least_triggers{"wide triggers that make a flood", 64};
/// They must have this many times the windows of all others.
constexpr double least_ratio = 2;

}  // namespace

void WideFlood::add_wide(size_t modules) {
  ++wide_triggers_;
  wide_windows_ += static_cast<double>(modules);
}

void WideFlood::add(const Rows& rows) {
  size_t others = 0;
  for (const TriggerRow& row : rows) {
    if (const size_t modules = row.modules.size(); !SizeLimit::is_wide(modules)) {
      others += modules;
    } else if (row.share == 0 && !sizes_.is_large(row.samples, modules)) {
      add_wide(modules);
    }
  }
  other_windows_ += static_cast<double>(others);
}

void WideFlood::review(Instant now) {
  const double leeway = is_on_ ? 2 : 1;
  is_on_ = leeway * wide_triggers_ >= static_cast<double>(least_triggers()) &&
           leeway * wide_windows_ >= least_ratio * other_windows_;
  const double fading = std::exp(-seconds(now - std::exchange(reviewed_at_, now)) / seconds(fading_time));
  for (double* amount : {&wide_triggers_, &wide_windows_, &other_windows_}) {
    constexpr double negligible = 1e-3;
    *amount = *amount < negligible ? 0 : *amount * fading;
  }
}

}  // namespace pluck
