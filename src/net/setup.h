// How a node is set up, for `pluck check`. A node's SocketWorld answers the question, so no role sees it.
#pragma once

#include <string>
#include <vector>

#include "core/config.h"
#include "format/message.h"

namespace pluck {

/// Its payload comes back with the answer, which shows whether the path carries large packets.
struct AskSetup {
  static constexpr MessageKind kind = 3;
};

struct Setting {
  std::string key;  ///< As the configuration file spells it.
  Checksum value{};

  friend bool operator==(const Setting&, const Setting&) = default;
};

struct Setup {
  static constexpr MessageKind kind = 4;
  DetectorTime clock;
  std::vector<Setting> settings;
};

/// The settings that should be the same on every host, apart from those that the handshake insists on.
std::vector<Setting> shared_settings(const Config& config);

/// Tells which formats a node's program could take, since its greeting only offers the cluster's.
Setting newest_format_setting();
FormatVersion newest_format_of(const Setup& setup);

}  // namespace pluck
