#include "log/selection.h"

#include <Random123/philox.h>

#include <algorithm>
#include <numeric>

namespace pluck {
namespace {

/// The year 2250. It leaves room to add lengths of time to any valid window without overflow.
constexpr DetectorTime last_time = detector_time(8'836'000'000'000'000'000);

/// The weights of the modules that have not been drawn, laid end to end. Sums of blocks spare a draw the walk
/// through thousands of them.
class Urn {
 public:
  explicit Urn(std::span<const uint32_t> weights) : weights_(weights.begin(), weights.end()) {
    for (size_t first = 0; first < weights.size(); first += block_size) {
      const auto block = weights.subspan(first, std::min(block_size, weights.size() - first));
      total_ += block_sums_.emplace_back(std::accumulate(block.begin(), block.end(), uint64_t{0}));
    }
  }

  uint64_t total() const { return total_; }

  /// Takes out the module whose weight covers the point.
  ModuleId take(uint64_t point) {
    PLUCK_CHECK(point < total_);
    uint32_t block = 0;
    for (; point >= block_sums_[block]; ++block) {
      point -= block_sums_[block];
    }
    uint32_t module = block * block_size;
    for (; point >= weights_[module]; ++module) {
      point -= weights_[module];
    }
    const uint32_t weight = std::exchange(weights_[module], 0);
    block_sums_[block] -= weight;
    total_ -= weight;
    return ModuleId{module};
  }

 private:
  static constexpr size_t block_size = 64;

  absl::InlinedVector<uint32_t, 256> weights_;
  absl::InlinedVector<uint64_t, 4> block_sums_;
  uint64_t total_ = 0;
};

struct SelectorCheck {
  const RunSettings& settings;
  uint32_t total = settings.detector.modules;

  Result<> operator()(const ListedModules& listed) const {
    if (listed.modules.empty()) {
      return bad_input("modules: the list is empty");
    }
    if (const ModuleId last = std::ranges::max(listed.modules); last.value >= total) {
      return bad_input("modules: there is no module {}; the last is {}", last, total - 1);
    }
    return {};
  }

  Result<> operator()(AllModules /*all*/) const { return {}; }

  Result<> operator()(SequentialModules sequential) const {
    if (sequential.count == 0 || sequential.count > total) {
      return bad_input("sequential.count: must be from 1 to {}", total);
    }
    return {};
  }

  Result<> operator()(RandomModules random) const {
    const std::span<const uint32_t> weights = settings.selection.weights;
    const size_t drawable = weights.size() - std::ranges::count(weights, 0U);
    if (random.count == 0 || random.count > drawable) {
      return bad_input("random.count: must be from 1 to {}, the number of modules with a weight", drawable);
    }
    return {};
  }

  Result<> operator()(const ActiveModules& active) const {
    if (active.hits.size() > max_hits) {
      return bad_input("activity.hits: there are {}, and the limit is {}", active.hits.size(), max_hits);
    }
    bool is_struck = false;
    for (const Hit& hit : active.hits) {
      if (hit.link.value >= settings.detector.links()) {
        return bad_input("activity.hits: there is no link {}; the last is {}", hit.link,
                         settings.detector.links() - 1);
      }
      is_struck = is_struck || hit.charge >= settings.selection.min_charge;
    }
    if (!is_struck) {
      return bad_input("activity.hits: no hit has a charge of {} or more", settings.selection.min_charge);
    }
    return {};
  }
};

/// For selectors that have passed the check.
struct Selection {
  const RunSettings& settings;
  const Decision& decision;
  uint32_t cursor;
  uint32_t total = settings.detector.modules;

  ModuleList operator()(const ListedModules& listed) const { return sorted_once_each(listed.modules); }

  ModuleList operator()(AllModules /*all*/) const {
    ModuleList modules(total);
    std::iota(modules.begin(), modules.end(), ModuleId{0});
    return modules;
  }

  ModuleList operator()(SequentialModules sequential) const {
    return sequential_modules(sequential.count, settings.detector, cursor);
  }

  /// Draws without replacement: each draw picks a point in the weight that is left.
  ModuleList operator()(RandomModules random) const {
    Urn urn(settings.selection.weights);
    const auto time = static_cast<uint64_t>(nanoseconds(decision.t));
    const auto name = static_cast<uint64_t>(checksum(std::as_bytes(std::span(decision.key))));
    ModuleList modules;
    for (uint32_t draw = 0; draw < random.count; ++draw) {
      const uint64_t bits = r123::Philox4x64()({{time, name, draw}}, {{settings.selection.seed}})[0];
      modules.push_back(urn.take(static_cast<uint64_t>((__uint128_t{bits} * urn.total()) >> 64)));
    }
    std::ranges::sort(modules);
    return modules;
  }

  ModuleList operator()(const ActiveModules& active) const {
    ModuleList struck;
    for (const Hit& hit : active.hits) {
      const ModuleId module = settings.detector.module_of(hit.link);
      if (hit.charge >= settings.selection.min_charge && (struck.empty() || struck.back() != module)) {
        struck.push_back(module);
      }
    }
    return with_neighbours(sorted_once_each(std::move(struck)), std::min(active.neighbours, total));
  }

  ModuleList with_neighbours(const ModuleList& struck, uint32_t reach) const {
    ModuleList modules;
    uint32_t next = 0;
    for (const ModuleId centre : struck) {
      next = std::max(next, centre.value - std::min(centre.value, reach));
      for (; next < total && next <= centre.value + reach; ++next) {
        modules.emplace_back(next);
      }
    }
    return modules;
  }
};

}  // namespace

Result<> check_decision(const Decision& decision) {
  if (decision.key.size() > max_key_bytes) {
    return bad_input("key: has {} bytes, and the limit is {}", decision.key.size(), max_key_bytes);
  }
  if (decision.type.size() > max_type_bytes) {
    return bad_input("type: has {} bytes, and the limit is {}", decision.type.size(), max_type_bytes);
  }
  if (decision.before < 0ns) {
    return bad_input("before: must not be negative");
  }
  if (decision.after < 0ns) {
    return bad_input("after: must not be negative");
  }
  if (decision.before == 0ns && decision.after == 0ns) {
    return bad_input("before, after: the window has no length");
  }
  if (decision.t < DetectorTime{} || decision.t > last_time) {
    return bad_input("t: must be a detector time between the years 1970 and 2250");
  }
  if (decision.before > decision.t.time_since_epoch()) {
    return bad_input("before: the window would begin before detector time 0");
  }
  if (decision.after > last_time - decision.t) {
    return bad_input("after: the window would end after the year 2250");
  }
  return {};
}

Result<> check_selector(const Selector& selector, const RunSettings& settings) {
  return std::visit(SelectorCheck{settings}, selector);
}

Result<ModuleList> select_modules(const Decision& decision, const RunSettings& settings, uint32_t cursor) {
  PLUCK_TRY(check_selector(decision.selector, settings));
  return std::visit(Selection{settings, decision, cursor}, decision.selector);
}

ModuleList sequential_modules(uint32_t count, const Geometry& detector, uint32_t cursor) {
  cursor %= detector.modules;
  const uint32_t wrapped = std::max(cursor + count, detector.modules) - detector.modules;
  ModuleList modules(count);
  std::iota(modules.begin(), modules.begin() + wrapped, ModuleId{0});
  std::iota(modules.begin() + wrapped, modules.end(), ModuleId{cursor});
  return modules;
}

uint32_t cursor_after(const Selector& selector, const Geometry& detector, uint32_t cursor) {
  const auto* sequential = std::get_if<SequentialModules>(&selector);
  return sequential != nullptr ? (cursor + sequential->count) % detector.modules : cursor;
}

}  // namespace pluck
