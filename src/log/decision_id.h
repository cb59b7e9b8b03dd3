#pragma once

#include <cstdint>
#include <utility>

#include "format/decision.h"

namespace pluck {

/// Stands for a decision's key and time. Two that differ share a hash with a chance of 2^-128.
struct DecisionId {
  using Hash = std::pair<uint64_t, uint64_t>;

  DetectorTime t;
  Hash hash;

  static DecisionId of(const Decision& decision);
};

/// The 32 bits of a hash that are enough to tell that nearly every new decision is new. Clients send them in
/// an Excess, so they are part of the protocol.
constexpr uint32_t trace_of(DecisionId::Hash hash) {
  return static_cast<uint32_t>(hash.first);
}

}  // namespace pluck
