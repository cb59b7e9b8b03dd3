#include "play/pulse_source.h"

#include <cmath>
#include <random>
#include <thread>

namespace pluck {
namespace {

class PulseSource final : public LineSource {
 public:
  PulseSource(Pulses pulses, std::function<DetectorTime()> clock)
      : pulses_(std::move(pulses)), clock_(std::move(clock)), random_(pulses_.seed) {
    PLUCK_CHECK(pulses_.hz >= least_pulse_hz && pulses_.hz <= most_pulse_hz);
  }

  void start(DetectorTime origin) override {
    origin_ = origin;
    periods_ = pulses_.is_poisson ? draw_periods() : 0;
  }

  std::optional<DetectorTime> next_due() override {
    const DetectorTime due = origin_ + offset() + pulses_.model.after;
    return due <= known_until_ && !finished() ? std::optional(due) : std::nullopt;
  }

  DecisionLine take() override {
    DecisionLine line{.number = ++taken_, .decision = pulses_.model, .has_key = true};
    line.decision.key += std::to_string(taken_);
    line.decision.t = origin_ + offset();
    line.send = line.decision.window().end;
    periods_ += pulses_.is_poisson ? draw_periods() : 1;
    return line;
  }

  Result<> wait(Duration limit) override {
    follow_step();
    const DetectorTime now = clock_();
    known_until_ = now + limit;
    if (!finished()) {
      std::this_thread::sleep_for(
          std::min(limit, std::max(next_due().value_or(known_until_) - now, least_wait)));
    }
    return {};
  }

  bool finished() override {
    return taken_ == pulses_.count || offset() >= pulses_.length || pulses_.is_stopped();
  }

 private:
  static constexpr Duration least_wait = 200us;
  static constexpr Duration least_step = 100ms;

  void follow_step() {
    const Instant before = std::chrono::steady_clock::now();
    const DetectorTime booted_at = clock_() - before.time_since_epoch();
    // Being held up between the two readings would look like a step.
    if (std::chrono::steady_clock::now() - before < least_step / 2) {
      const Duration step = booted_at - std::exchange(booted_at_, booted_at).value_or(booted_at);
      origin_ += std::chrono::abs(step) >= least_step ? step : 0ns;
    }
  }

  double draw_periods() { return std::exponential_distribution<double>()(random_); }
  Duration offset() const { return Duration{std::llround(periods_ * std::nano::den / pulses_.hz)}; }

  Pulses pulses_;
  std::function<DetectorTime()> clock_;
  std::optional<DetectorTime> booted_at_;  ///< By that clock, when it was last read.
  std::mt19937_64 random_;
  DetectorTime origin_;
  /// Later ones count as not read yet, so that giving up on the rest has an end.
  DetectorTime known_until_;
  long double periods_ = 0;  ///< Until the next one. A double would lose nanoseconds within months.
  uint64_t taken_ = 0;
};

}  // namespace

std::unique_ptr<LineSource> open_pulse_source(Pulses pulses, std::function<DetectorTime()> clock) {
  return std::make_unique<PulseSource>(std::move(pulses), std::move(clock));
}

}  // namespace pluck
