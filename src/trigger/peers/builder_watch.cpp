#include "trigger/peers/builder_watch.h"

namespace pluck {
namespace {

constexpr Duration ask_interval = 100ms;
constexpr Duration patience = 500ms;

}  // namespace

BuilderWatch::BuilderWatch(World& world, const Config& config)
    : world_(world), nodes_(config.nodes_of(Role::builder)), builders_(nodes_.size()) {
  for (const Node& node : nodes_) {
    world_.dial(node.id);
  }
}

bool BuilderWatch::any_answers() const {
  return std::ranges::any_of(builders_, &Builder::answers);
}

bool BuilderWatch::has_better_than(uint32_t builder) const {
  return !is_usable(builder) &&
         std::ranges::any_of(nodes_, [this](const Node& node) { return is_usable(node.index); });
}

void BuilderWatch::on_state(uint32_t builder, BuilderState state) {
  builders_[builder] = {.answers = true, .can_store = state.can_store};
}

void BuilderWatch::on_open(uint32_t builder) {
  world_.send(peer_of(nodes_[builder]), AskBuilder{});
  builders_[builder].silence.expect_answer(world_.now());
}

Instant BuilderWatch::step() {
  const Instant now = world_.now();
  if (now < next_round_) {
    return next_round_;
  }
  for (const Node& node : nodes_) {
    Builder& builder = builders_[node.index];
    if (builder.silence.has_lasted(patience, now)) {
      builder.answers = false;
    } else if (!builder.silence.waiting() && world_.is_open(peer_of(node))) {
      on_open(node.index);
    }
  }
  next_round_ = now + ask_interval;
  return next_round_;
}

}  // namespace pluck
