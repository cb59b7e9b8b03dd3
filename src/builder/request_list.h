#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "builder/pack_draft.h"
#include "core/config.h"

namespace pluck {

/// What one Fetch asks of one readout node.
struct Request {
  uint32_t readout = 0;
  std::vector<Piece> pieces;
  uint64_t bytes = 0;  ///< Of samples, if none is missing.
};

/// Cuts jobs into requests: one for each readout node, or several where one would be too big.
class RequestList {
 public:
  explicit RequestList(const Config& config);

  /// Tells the draft which pieces to expect, and gives up at once those of excluded links. `most_bytes` gives
  /// the size at which to cut, for a readout node.
  std::vector<Request> of(PackDraft& draft, absl::FunctionRef<uint64_t(uint32_t)> most_bytes);

 private:
  void add(uint32_t readout, LinkRange links, const std::vector<SampleRange>& ranges, uint64_t most_bytes);
  Request& request_with_room(uint32_t readout, uint64_t bytes, uint64_t most_bytes);

  uint64_t sample_bytes_;
  std::vector<std::vector<LinkRun>> link_runs_;
  std::vector<Request> requests_;
  /// For each readout node, the place of its latest request in requests_, if that place has one for it.
  std::vector<size_t> latest_;
};

}  // namespace pluck
