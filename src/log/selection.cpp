#include "log/selection.h"

#include <Random123/philox.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace pluck {
namespace {

/// The year 2250. It leaves room to add lengths of time to any valid window without overflow.
constexpr DetectorTime last_time = detector_time(8'836'000'000'000'000'000);

/// Those of the modules that are not installed are 0.
std::vector<uint32_t> weights_of(const RunSettings& settings) {
  std::vector<uint32_t> weights = settings.selection.weights;
  for (const auto [begin, end] : settings.uninstalled.ranges) {
    std::fill(weights.begin() + begin.value, weights.begin() + end.value, 0);
  }
  return weights;
}

bool counts(const Hit& hit, const RunSettings& settings) {
  return hit.charge >= settings.selection.min_charge &&
         (settings.uninstalled.empty() ||
          !settings.uninstalled.contains(settings.detector.module_of(hit.link)));
}

uint32_t count_installed(const RunSettings& settings) {
  return settings.detector.modules - length_of(settings.uninstalled);
}

/// In the order in which they are taken.
ModuleList next_in_turn(uint32_t count, const Geometry& detector, uint32_t cursor,
                        const ModuleSet& uninstalled) {
  ModuleList modules;
  for (uint32_t step = 0; step < detector.modules && modules.size() < count; ++step) {
    if (const ModuleId module{(cursor + step) % detector.modules}; !uninstalled.contains(module)) {
      modules.push_back(module);
    }
  }
  return modules;
}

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
    for (size_t i = 0; !settings.uninstalled.empty() && i < listed.modules.size(); ++i) {
      if (settings.uninstalled.contains(listed.modules[i])) {
        return bad_input("modules: module {} is not installed in this run", listed.modules[i]);
      }
    }
    return {};
  }

  Result<> operator()(AllModules /*all*/) const { return {}; }

  Result<> operator()(SequentialModules sequential) const {
    if (sequential.count == 0 || sequential.count > count_installed(settings)) {
      return bad_input("sequential.count: must be from 1 to {}", count_installed(settings));
    }
    return {};
  }

  Result<> operator()(RandomModules random) const {
    const std::span<const uint32_t> weights = settings.selection.weights;
    const auto has_weight = [](uint32_t weight) { return weight > 0; };
    uint32_t lacking = random.count;
    for (ModuleId next; lacking > 0 && next.value < weights.size(); ++next) {
      lacking -= has_weight(weights[next.value]) && !settings.uninstalled.contains(next) ? 1 : 0;
    }
    if (random.count == 0 || lacking > 0) {
      const auto drawable = std::ranges::count_if(weights_of(settings), has_weight);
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
      is_struck = is_struck || counts(hit, settings);
    }
    if (!is_struck) {
      return bad_input("activity.hits: no hit {}has a charge of {} or more",
                       settings.uninstalled.empty() ? "" : "on an installed module ",
                       settings.selection.min_charge);
    }
    return {};
  }
};

/// For selectors that have passed the check.
struct Selection {
  const RunSettings& settings;
  const Decision& decision;
  uint32_t cursor;
  std::optional<Urn>& kept_urn;
  uint32_t total = settings.detector.modules;

  ModuleList operator()(const ListedModules& listed) const { return sorted_once_each(listed.modules); }

  ModuleList operator()(AllModules /*all*/) const {
    return sequential_modules(count_installed(settings), settings.detector, 0, settings.uninstalled);
  }

  ModuleList operator()(SequentialModules sequential) const {
    return sequential_modules(sequential.count, settings.detector, cursor, settings.uninstalled);
  }

  /// Draws without replacement: each draw picks a point in the weight that is left.
  ModuleList operator()(RandomModules random) const {
    Urn& urn = kept_urn ? *kept_urn : kept_urn.emplace(weights_of(settings));
    const auto time = static_cast<uint64_t>(nanoseconds(decision.t));
    const auto name = static_cast<uint64_t>(checksum(std::as_bytes(std::span(decision.key))));
    ModuleList modules;
    for (uint32_t draw = 0; draw < random.count; ++draw) {
      const uint64_t bits = r123::Philox4x64()({{time, name, draw}}, {{settings.selection.seed}})[0];
      modules.push_back(urn.take(static_cast<uint64_t>((__uint128_t{bits} * urn.total()) >> 64)));
    }
    for (const ModuleId module : modules) {
      urn.put_back(module, settings.selection.weights[module.value]);
    }
    std::ranges::sort(modules);
    return modules;
  }

  ModuleList operator()(const ActiveModules& active) const {
    // Hits come in any order, and sorting hundreds would take longer than decoding them.
    constexpr uint32_t word_bits = 64;
    absl::InlinedVector<uint64_t, 16> words(total / word_bits + 1);
    for (const Hit& hit : active.hits) {
      const uint32_t module = settings.detector.module_of(hit.link).value;
      words[module / word_bits] |= uint64_t{counts(hit, settings) ? 1U : 0U} << (module % word_bits);
    }
    ModuleList struck;
    for (uint32_t word = 0; word < words.size(); ++word) {
      for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1) {
        struck.emplace_back(word * word_bits + std::countr_zero(bits));
      }
    }
    return with_neighbours(struck, std::min(active.neighbours, total));
  }

  ModuleList with_neighbours(const ModuleList& struck, uint32_t reach) const {
    ModuleList modules;
    uint32_t next = 0;
    for (const ModuleId centre : struck) {
      next = std::max(next, centre.value - std::min(centre.value, reach));
      for (; next < total && next <= centre.value + reach; ++next) {
        if (!settings.uninstalled.contains(ModuleId{next})) {
          modules.emplace_back(next);
        }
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

Result<ModuleList> ModuleSelection::of(const Decision& decision, uint32_t cursor) {
  PLUCK_TRY(check_selector(decision.selector, settings_));
  return std::visit(Selection{settings_, decision, cursor, urn_}, decision.selector);
}

ModuleList sequential_modules(uint32_t count, const Geometry& detector, uint32_t cursor,
                              const ModuleSet& uninstalled) {
  if (!uninstalled.empty()) {
    return sorted_once_each(next_in_turn(count, detector, cursor, uninstalled));
  }
  cursor %= detector.modules;
  const uint32_t wrapped = std::max(cursor + count, detector.modules) - detector.modules;
  ModuleList modules(count);
  std::iota(modules.begin(), modules.begin() + wrapped, ModuleId{0});
  std::iota(modules.begin() + wrapped, modules.end(), ModuleId{cursor});
  return modules;
}

uint32_t cursor_after(const Selector& selector, const Geometry& detector, uint32_t cursor,
                      const ModuleSet& uninstalled) {
  const auto* sequential = std::get_if<SequentialModules>(&selector);
  if (sequential != nullptr && !uninstalled.empty()) {
    for (const ModuleId taken : next_in_turn(sequential->count, detector, cursor, uninstalled)) {
      cursor = (taken.value + 1) % detector.modules;
    }
    return cursor;
  }
  return sequential != nullptr ? (cursor + sequential->count) % detector.modules : cursor;
}

}  // namespace pluck
