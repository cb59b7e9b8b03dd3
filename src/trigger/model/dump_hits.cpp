#include "trigger/model/dump_hits.h"

#include "trigger/model/key_index.h"

namespace pluck {
namespace {

/// So few take less room than the rest of an OpenDump.
constexpr size_t most_repeated_hits = 16;
/// It bounds the time in which a takeover depends on one page.
constexpr uint64_t pages_between_restatements = 1024;

bool has_many_hits(const OpenDump& dump) {
  const auto* active = std::get_if<ActiveModules>(&dump.accepted.decision.selector);
  return active != nullptr && active->hits.size() > most_repeated_hits;
}

}  // namespace

void choose_hits_page(LogState& state, PageNumber page) {
  PageNumber& last = state.dumps.hits_page;
  const auto is_lacking = [&](const OpenDump& dump) {
    return has_many_hits(dump) && dump.accepted_in > last;
  };
  if (std::ranges::none_of(state.dumps.open, has_many_hits)) {
    last = {};
  } else if (std::ranges::any_of(state.dumps.open, is_lacking) || last < state.first_page ||
             page - last >= pages_between_restatements) {
    last = page;
  }
}

LogState without_repeated_hits(LogState state, PageNumber page) {
  for (OpenDump& dump : state.dumps.open) {
    if (page != state.dumps.hits_page && has_many_hits(dump)) {
      PLUCK_CHECK(state.dumps.hits_page >= std::max(dump.accepted_in, state.first_page));
      dump.fingerprint = fingerprint_of(dump.accepted.decision);
      std::get<ActiveModules>(dump.accepted.decision.selector).hits = std::vector<Hit>();
    }
  }
  return state;
}

void restore_hits(LogState& state, const DumpLog& whole) {
  for (OpenDump& dump : state.dumps.open) {
    for (const OpenDump& earlier : whole.open) {
      if (earlier.accepted.trigger == dump.accepted.trigger &&
          dump.fingerprint == fingerprint_of(earlier.accepted.decision)) {
        dump.accepted = earlier.accepted;
        dump.fingerprint.reset();
      }
    }
  }
}

}  // namespace pluck
