#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <span>

#include "net/socket_world.h"

namespace pluck {

/// Repeats a word to the nodes of one role until their latest answers are as wanted, or time runs out.
template <class Word, class Answer>
class Errand final : public Machine {
 public:
  using Answers = std::map<uint32_t, Answer>;  ///< By the nodes' index.
  using IsDone = std::function<bool(const Answers&)>;

  static Result<Answers> run(const Config& config, Role role, Word word, Duration limit, IsDone is_done) {
    const Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
    PLUCK_TRY(world);
    Errand errand(**world, config.nodes_of(role), word, limit, std::move(is_done));
    (*world)->run(errand);
    if (const std::optional<Error> refusal = (*world)->refusal(); refusal && errand.answers_.empty()) {
      return tl::unexpected(*refusal);
    }
    return std::move(errand.answers_);
  }

  void on_open(Peer peer) override { world_.send(peer, word_); }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<Answer>(
        message, [&](Answer answer) { answers_[index_of(peer, nodes_).value()] = std::move(answer); });
  }

  Instant step() override {
    if (is_done_(answers_) || world_.now() >= deadline_ || is_refused()) {
      world_.stop();
    } else if (world_.now() >= repeat_at_) {
      repeat_at_ = world_.now() + repeat_every;
      for (const Node& node : nodes_) {
        world_.dial(node.id);
        world_.send(peer_of(node), word_);
      }
    }
    return repeat_at_;
  }

 private:
  static constexpr Duration repeat_every = 200ms;

  Errand(SocketWorld& world, std::span<const Node> nodes, Word word, Duration limit, IsDone is_done)
      : world_(world),
        nodes_(nodes),
        word_(word),
        deadline_(world.now() + limit),
        is_done_(std::move(is_done)) {}

  bool is_refused() const {
    const auto objects = [&](const Node& node) { return world_.objection_of(node.id).has_value(); };
    return answers_.empty() && 2 * std::ranges::count_if(nodes_, objects) > std::ssize(nodes_);
  }

  SocketWorld& world_;
  std::span<const Node> nodes_;
  Word word_;
  Instant deadline_;
  IsDone is_done_;
  Instant repeat_at_;
  Answers answers_;
};

}  // namespace pluck
