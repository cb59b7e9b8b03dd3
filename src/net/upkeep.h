// What a node runs with, and the request that it make way for a fresh process.
//
// Both must work in a cluster of any format, since a restart is what raises that. So they are no messages of
// their own, but the payloads of an AskSetup and its answer. Release 972fa891 sends the question back.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "net/setup.h"
#include "net/socket_world.h"

namespace pluck {

struct AskUpkeep {
  static constexpr std::string_view mark = "upkeep?";
  /// The process of this life is to exit in place of an answer, if it is stale and nothing hinders that.
  std::optional<uint64_t> ends;
};

struct Upkeep {
  static constexpr std::string_view mark = "upkeep!";
  uint64_t life = 0;    ///< Random, and new with each process.
  std::string version;  ///< Of its program.
  FormatVersion newest_format = 0;
  std::vector<Setting> settings;  ///< Those that it started with.
  Checksum copy{};                ///< Of the source that its host's copy of the configuration has now.

  // How a process that took its place would differ.
  bool has_other_program = false;
  std::vector<std::string> changed_keys;  ///< Of those that its role reads.

  std::optional<std::string> hindrance;  ///< Why none would take its place, and what to do.
};

template <class Rider>
Bytes as_payload(const Rider& rider) {
  return Bytes::join(std::array{Bytes::copy_of(Rider::mark), encode(rider, stored_version)});
}

/// A later release may add fields, which are passed over.
template <class Rider>
std::optional<Rider> from_payload(const Bytes& payload) {
  if (!payload.text().starts_with(Rider::mark)) {
    return std::nullopt;
  }
  Decoder decoder(payload.view().subspan(Rider::mark.size()), stored_version);
  Rider rider;
  decoder.get(rider);
  return decoder.ok() ? std::optional(std::move(rider)) : std::nullopt;
}

using UpkeepSource = std::function<Upkeep(const AskUpkeep&)>;
/// For all of this process's worlds, before the first is made. It is called on any thread, and may block.
void set_upkeep_source(UpkeepSource source);

/// Answers AskSetup for a node. A disk may hang, so the source is asked on a thread that lasts just as long.
class SetupDesk {
 public:
  explicit SetupDesk(SocketWorld& world) : world_(world) {}

  void answer(Peer peer, const Bytes& payload);

 private:
  void consult_source();

  SocketWorld& world_;
  std::map<Peer, AskUpkeep> waiting_;
  std::jthread thread_;
};

}  // namespace pluck
