#include "note/note_keeper.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

/// A keeper whose disk hangs.
class NoteKeeperTest : public testing::Test, private World, private NoteStore, private Machine {
 protected:
  void ask(int times, const AskNote& question) {
    for (int count = 0; count < times; ++count) {
      ASSERT_TRUE(keeper.on_message(first_accepted_peer,
                                    {AskNote::kind, encode(question, newest_version), {}, newest_version}));
    }
  }
  void wake_disk() {
    for (const auto& done : std::exchange(waiting, {})) {
      done({});
    }
  }

  NoteKeeper keeper{*this, *this, *this};
  std::vector<std::function<void(Noted)>> waiting;

 private:
  void consult(std::optional<HostNote> /*offer*/, std::function<void(Noted)> done) override {
    waiting.push_back(std::move(done));
  }
  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return false; }
  Instant step() override { return never; }
  Instant now() const override { return {}; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 0; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer /*peer*/, MessageKind /*kind*/, Bytes /*body*/,
                std::span<const Bytes> /*payload*/) override {}
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
};

TEST_F(NoteKeeperTest, PeekingClientsCrowdOutNeitherEachOtherNorTheLeader) {
  for (int round = 0; round < 2; ++round) {
    ask(100, {});
    EXPECT_EQ(waiting.size(), 100);
    ask(1000, {});
    const size_t questions = waiting.size();
    EXPECT_LT(questions, 1000);
    ask(100, {.offer = HostNote{}});
    EXPECT_EQ(waiting.size(), questions + 8);
    wake_disk();
  }
}

}  // namespace
}  // namespace pluck
