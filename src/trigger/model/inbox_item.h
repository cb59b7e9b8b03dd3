#pragma once

#include <atomic>
#include <memory>
#include <variant>

#include "format/trigger_messages.h"
#include "trigger/model/candidate.h"

namespace pluck {

/// A client's Excess or Command, or Submits of its that came one after another.
struct InboxItem {
  explicit InboxItem(const Message& message)
      : kind(message.kind), version(message.version), bodies{message.body}, bytes(message.body.size()) {}

  /// Adds the client's next Submit, unless the two would no longer be small.
  bool extend(const Message& submit);
  /// For `settings`.
  void decode(const Config& config);
  /// The memory that it takes until it is decoded.
  size_t room() const;

  MessageKind kind;
  FormatVersion version;
  absl::InlinedVector<Bytes, 2> bodies;
  size_t bytes;
  Instant arrived;
  std::shared_ptr<const RunSettings> settings;  ///< Null until its decoding begins.
  /// The first alternative stands for a malformed message.
  std::variant<std::monostate, std::vector<Candidate>, Excess, Command> content;
  size_t passed = 0;                     ///< How many candidates have been passed on.
  std::atomic<bool> is_decoded = false;  ///< Until then `content` belongs to the decoding thread.
};

}  // namespace pluck
