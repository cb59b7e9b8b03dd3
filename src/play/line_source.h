#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "core/config.h"
#include "core/result.h"
#include "play/decision_line.h"

namespace pluck {

/// Lines of decisions, in the order in which they are due. Lines that are due together keep their order.
class LineSource {
 public:
  virtual ~LineSource() = default;

  /// Fixes the origin. It comes before all the calls below.
  virtual void start(DetectorTime origin) = 0;
  /// When the next of the lines known so far is due.
  virtual std::optional<DetectorTime> next_due() = 0;
  /// Only if next_due() has a time.
  virtual DecisionLine take() = 0;
  /// Lets this much time pass, or less if more lines become known.
  virtual Result<> wait(Duration limit) = 0;
  /// Whether every line has been taken.
  virtual bool finished() = 0;
  /// Whether that file is known to have just the text from which these lines came.
  virtual bool has_text_of(int /*descriptor*/) const { return false; }
};

/// A regular file. It is surveyed before this returns, so that playing can begin at full speed wherever its
/// first line is. `origin` is the one that start() will get, or a moment shortly before. The descriptor must
/// stay open.
Result<std::unique_ptr<LineSource>> open_file_source(int descriptor, DetectorTime origin,
                                                     Duration clock_offset);

/// A pipe or a terminal. It reads ahead of what is due, up to a bound. wait() fails once that has made a line
/// late, but goes on reading.
std::unique_ptr<LineSource> open_stream_source(int descriptor, Duration clock_offset);

}  // namespace pluck
