// Fuzzes machines with their own conversation. A machine closes the connection on nearly all invented
// messages, so the input is instead a list of edits to the messages of a simulated cluster at work. Each then
// arrives in a state where it is expected, and no kind of message has to be listed here.
#pragma once

#include "fuzz/target.h"
#include "support/sim_world.h"

namespace pluck::fuzz {

class Tamperer {
 public:
  /// Plays the same story each time, on a network that it has given to attach(). Says whether it
  /// got to its end.
  using Story = bool (*)(Tamperer&);

  /// Plays the story once undisturbed, to learn which messages it has. It must then get to its end.
  explicit Tamperer(Story story);

  /// One for each kind of message.
  std::vector<Bytes> seeds() const;
  /// Puts some random edits in front.
  static Bytes mutate(const Bytes& input, SimRandom& random);
  void play(ByteView input);
  void attach(SimNetwork& network);
  bool has_seen(MessageKind kind) const { return seen_.contains(kind); }

 private:
  struct Edit {
    uint8_t kind = 0;     ///< Among those that the story has.
    uint8_t start = 0;    ///< How far through the messages of that kind, in 256ths.
    uint8_t repeats = 0;  ///< Its lowest bits: the edit applies to 1, 4, 16 or 64 messages.
    uint8_t action = 0;
    uint8_t place = 0;
    NumberChange change;
  };
  using Counts = std::map<MessageKind, uint64_t>;

  void tamper(std::vector<Message>& messages);
  void apply(const Edit& edit, std::vector<Message>& messages) const;

  Story story_;
  std::vector<std::pair<MessageKind, uint64_t>> undisturbed_;
  std::vector<Edit> edits_;
  Counts seen_;
  std::map<MessageKind, Message> first_;
};

}  // namespace pluck::fuzz
