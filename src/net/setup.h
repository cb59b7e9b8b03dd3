// How a node is set up, for `pluck check`. A node's SocketWorld answers the question, so no role sees it.
#pragma once

#include <string>
#include <vector>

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
  std::vector<Setting> settings;  ///< Only from release 972fa891. Later ones tell them in upkeep.h.
};

}  // namespace pluck
