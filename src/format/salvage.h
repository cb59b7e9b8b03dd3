// What `pluck salvage` and the trigger nodes say to each other.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/trigger_messages.h"

namespace pluck {

/// The history to go on from.
struct SalvageChoice {
  enum class Kind : uint8_t {
    newest,  ///< The one that accounts for every folder.
    from,    ///< That of `node`.
    empty
  };
  friend constexpr Kind last_of(Kind /*type*/) { return Kind::empty; }

  Kind kind = Kind::newest;
  StorageId node;

  friend bool operator==(const SalvageChoice&, const SalvageChoice&) = default;
};

struct SalvagePlan {
  std::optional<std::string> obstacle;  ///< Why it cannot be carried out.
  std::vector<std::string> given_up;    ///< The witnesses in words, furthest first.
  Checksum digest{};                    ///< Of the page and of those heads.
  // The rest is empty under a running leader.
  std::optional<LastPage> last;
  std::vector<StorageId> refused;     ///< Their folders will not serve.
  std::optional<RunNumber> next_run;  ///< If the open run ends, and numbers are skipped.
  bool saves_unsaved = false;
  std::optional<RangeSet<LinkId>> excluded;  ///< If the notes know better than the page.
};

/// To every trigger node, again and again. Answered with SalvageState.
struct AskSalvage {
  static constexpr MessageKind kind = 122;
  SalvageChoice choice;
  std::optional<Checksum> consent;  ///< An operator's word for the plan with this digest, and for no other.
};

struct SalvageState {
  static constexpr MessageKind kind = 123;
  bool leading = false;
  std::string activity;              ///< As in TriggerStatus.
  std::optional<std::string> doubt;  ///< UnknownEnd::cause.
  std::optional<SalvagePlan> plan;
  Duration wait{};                      ///< Until a consent is acted on.
  std::optional<Checksum> salvaged_by;  ///< The digest of the plan by which this leader took over, if any.
};

}  // namespace pluck
