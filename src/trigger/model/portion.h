#pragma once

#include <optional>

#include "trigger/model/batch.h"

namespace pluck {

/// One session's part of a batch, on its way to the Judge.
struct Portion {
  SharedBatch batch;
  Batch::Part part;
  /// For how long its first row had waited for a Porter that was busy with others.
  Duration waited{};
  /// The same for the session's next row, if the Porter has that already. Another Portion then follows.
  std::optional<Duration> next_waited;
  /// Whether the Porter is running out of room, and what is left of this session is a large part of it.
  bool crowds = false;
};

}  // namespace pluck
