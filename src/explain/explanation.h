// Puts a trigger's trace into words.
//
// The log has no entry for who was slow. It has the times of its pages, and they tell a decision that came
// late from one that came in time and then had to wait.
#pragma once

#include <string>
#include <vector>

#include "explain/trigger_trace.h"

namespace pluck {

/// As a word for scripts and a sentence for people.
struct Conclusion {
  std::string_view cause;
  std::string text;
};

/// The same samples, missing on some links for the same reason.
struct Loss {
  RangeSet<LinkId> links;
  SampleRange range;
  GapReason reason = GapReason::link_gap;
  Conclusion why;
};

struct Explanation {
  std::string selection;
  Duration lateness{};  ///< From the window's end to the decision's arrival. Negative if it was early.
  std::optional<Duration> saving;  ///< From the later of those two to the record's commit.
  std::vector<Conclusion> delays;
  std::vector<Loss> losses;
};

/// Pages before version 3 lack the buffer's length and who serves which link. Those then come from `config`.
Explanation explain_trigger(const TriggerTrace& trace, const RunSettings& settings, const Config& config);

/// Such as "1.25 s" or "310 us".
std::string in_words(Duration duration);

}  // namespace pluck
