// What the tests of the way from a client's bytes to the Judge have in common.
#pragma once

#include <set>

#include "format/trigger_messages.h"
#include "net/world.h"

namespace pluck {

inline const Config intake_config{.detector = {600, 10, 1, 640ns}, .shares = {{"beam", 0.25}}};

inline std::shared_ptr<const RunSettings> settings_with_seed(uint64_t seed) {
  const Geometry& detector = intake_config.detector;
  return std::make_shared<RunSettings>(RunSettings{detector, {std::vector(detector.modules, 1U), 0, seed}});
}

inline Decision numbered(uint64_t tag, Selector selector = RandomModules{3}) {
  return {.key = std::to_string(tag),
          .t = detector_time(1'000'000'000) + 1us * tag,
          .before = 10us,
          .selector = std::move(selector)};
}

template <class Body>
Message message_of(const Body& body) {
  return {Body::kind, encode(body, newest_version)};
}

inline Message submit_of(uint64_t first_tag, size_t count, const Selector& selector = RandomModules{3}) {
  Submit submit;
  for (uint64_t tag = first_tag; tag < first_tag + count; ++tag) {
    submit.submissions.push_back({tag, numbered(tag, selector)});
  }
  return message_of(submit);
}

/// Notes what is done to its connections.
class Lines : public World {
 public:
  Instant now() const override { return time; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 1; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer peer) const override { return !closed.contains(peer); }
  void close(Peer peer) override { closed.insert(peer); }
  void transmit(Peer /*peer*/, MessageKind /*kind*/, Bytes /*body*/,
                std::span<const Bytes> /*payload*/) override {}
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
  void pause_reading(Peer peer) override { paused.insert(peer); }
  void resume_reading() override { paused.clear(); }

  Instant time{1h};
  std::set<Peer> closed;
  std::set<Peer> paused;
};

}  // namespace pluck
