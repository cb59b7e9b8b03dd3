#pragma once

#include <vector>

#include "core/silence.h"
#include "format/builder_messages.h"
#include "net/world.h"

namespace pluck {

/// Knows which builders answer, and which of those can take a job.
class BuilderWatch {
 public:
  BuilderWatch(World& world, const Config& config);

  std::span<const Node> nodes() const { return nodes_; }
  bool any_answers() const;
  bool is_usable(uint32_t builder) const {
    return builders_[builder].answers && builders_[builder].can_store;
  }

  /// Whether its jobs would fare better elsewhere. When storage holds up all builders, they would not.
  bool has_better_than(uint32_t builder) const;

  void on_state(uint32_t builder, BuilderState state);
  void on_open(uint32_t builder);
  void on_close(uint32_t builder) { builders_[builder] = {}; }
  Instant step();

 private:
  struct Builder {
    bool answers = false;
    bool can_store = false;
    Silence silence;
  };

  World& world_;
  std::span<const Node> nodes_;
  std::vector<Builder> builders_;
  Instant next_round_;
};

}  // namespace pluck
