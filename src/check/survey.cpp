#include "check/survey.h"

#include "net/socket_world.h"

namespace pluck {
namespace {

/// The last ones fill an ordinary Ethernet frame, and a jumbo frame.
constexpr std::array<size_t, 8> paddings{0, 0, 0, 0, 1000, 1500, 9000, 32000};
constexpr int questions_each = paddings.size();
/// The survey ends when nobody has answered for this long.
constexpr Duration quiet_limit = 2s;
/// A refusal is no event, so it has to be looked for.
constexpr Duration look_every = 50ms;

class Surveyor final : public Machine {
 public:
  Surveyor(SocketWorld& world, const Config& config)
      : world_(world), config_(config), sightings_(config.nodes.size()), questions_(config.nodes.size()) {
    for (const Node& node : config.nodes) {
      if (ports_of(node.role) > 0) {
        world_.dial(node.id);
        awaited_.push_back(node.id);
      }
    }
  }

  std::vector<Sighting> result() && {
    for (const Node& node : config_.nodes) {
      sightings_[node.id.value].objection = world_.objection_of(node.id);
      if (const int next = questions_[node.id.value].answered;
          next < questions_each && paddings.at(next) > 0) {
        sightings_[node.id.value].lost_bytes = paddings.at(next);
      }
    }
    return std::move(sightings_);
  }

  void on_open(Peer peer) override {
    if (config_.node(dialled_node(peer)).role == Role::readout) {
      world_.send(peer, AskLinkTroubles{});
    }
    ask(peer);
  }

  bool on_message(Peer peer, const Message& message) override {
    if (dispatch<LinkTroubles>(
            message, [&](LinkTroubles links) { sightings_.at(peer.value).links = std::move(links); })) {
      return true;
    }
    return dispatch<Setup>(message, [&](Setup setup) {
      Questions& questions = questions_.at(peer.value);
      Sighting& sighting = sightings_.at(peer.value);
      sighting.least_lead = std::max(sighting.least_lead, setup.clock - world_.clock());
      sighting.most_lead = std::min(sighting.most_lead, setup.clock - questions.asked_at);
      sighting.setup = std::move(setup);
      heard_at_ = world_.now();
      ++questions.answered;
      ask(peer);
    });
  }

  Instant step() override {
    std::erase_if(awaited_, [&](NodeId node) {
      return questions_[node.value].answered >= questions_each || world_.objection_of(node);
    });
    if (awaited_.empty() || world_.now() > heard_at_ + quiet_limit) {
      world_.stop();
    }
    return world_.now() + look_every;
  }

 private:
  struct Questions {
    DetectorTime asked_at;
    int answered = 0;
  };

  void ask(Peer peer) {
    Questions& questions = questions_.at(peer.value);
    if (questions.answered < questions_each) {
      questions.asked_at = world_.clock();
      const Bytes padding = zeros_.slice(0, paddings.at(questions.answered));
      world_.send(peer, AskSetup{}, {&padding, 1});
    }
  }

  SocketWorld& world_;
  const Config& config_;
  std::vector<Sighting> sightings_;
  std::vector<Questions> questions_;
  std::vector<NodeId> awaited_;
  Bytes zeros_ = Bytes::copy_of(std::vector<std::byte>(paddings.back()));
  Instant heard_at_ = world_.now();
};

}  // namespace

Result<std::vector<Sighting>> survey(const Config& config) {
  const Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  Surveyor surveyor(**world, config);
  (*world)->run(surveyor);
  return std::move(surveyor).result();
}

}  // namespace pluck
