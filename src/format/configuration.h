// The configuration as the log holds it, and as hosts ask for it.
#pragma once

#include "core/bytes.h"
#include "core/config.h"
#include "format/message.h"

namespace pluck {

/// A log entry, of run 0: this configuration is in force, and its selection holds for each run that starts
/// after it.
struct Configured {
  ConfigSource source;
  Checksum shape{};  ///< As shape_of() gives it.
  SelectionSettings selection;
  bool is_applied = false;  ///< By `pluck apply`, so that the nodes started with another.

  Since<5> version_5;
  std::optional<std::string> replaced_text;  ///< What was in force at the latest run's start, if not this.

  const std::string& text_at_run_start() const { return replaced_text ? *replaced_text : source.text; }
};

/// The highest version that a program with this configuration speaks, and that of a log which it begins.
inline FormatVersion format_of(const Config& config) {
  return config.format.value_or(newest_version);
}

Configured configured_by(const Config& config);

/// Stands for all that two hosts must agree on to work together: the detector, its rings, where its samples
/// come from, and each node's host and port.
Checksum shape_of(const Config& config);
/// Stands for the nodes' addresses, on which hosts must agree too. A client may know them by others.
Checksum addresses_of(const Config& config);
Checksum checksum_of(const ConfigSource& source);

/// To any trigger node, from a program whose own configuration may be wrong. It needs no session.
struct AskConfiguration {
  static constexpr MessageKind kind = 95;
  Checksum shape{};  ///< The asker's.
};

struct KnownConfiguration {
  static constexpr MessageKind kind = 96;
  ConfigSource source;  ///< A standby leaves it out if the asker has the same shape.
  Checksum shape{};
  Standing standing = Standing::first_proposal;
  bool is_logged = false;  ///< Whether the leader answers from the log. A standby tells what it started with.
  bool is_applied = false;

  Since<3> version_3;
  std::optional<Checksum> addresses;  ///< Those that the leader uses, as addresses_of() gives them.

  Since<6> version_6;
  FormatVersion format = 5;  ///< The log's, or a standby's own.
};

}  // namespace pluck
