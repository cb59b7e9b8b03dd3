#include "client/link_trust.h"

#include "net/socket_world.h"

namespace pluck {
namespace {

constexpr Duration look_every = 100ms;
/// For the node to answer, and for the link to show its time.
constexpr Duration patience = 5s;

class Truster final : public Machine {
 public:
  Truster(SocketWorld& world, const Config& config, LinkId link)
      : world_(world),
        config_(config),
        node_(config.nodes_of(Role::readout)[config.readout_of(link)]),
        link_(link),
        deadline_(world.now() + patience + 2 * config.link_wait) {
    world_.dial(node_.id);
  }

  Result<std::optional<Duration>> result() const {
    if (is_flowing_) {
      return lead_;
    }
    if (!last_) {
      return failure("{}, which has link {}: {}", node_.name, link_,
                     world_.objection_of(node_.id).value_or("no answer"));
    }
    if (last_->trouble == LinkTrouble::stalled && last_->doubt == Doubt::none) {
      return failure("link {} sends no new samples, so it has no present time to believe", link_);
    }
    const std::vector<std::string> causes = describe_clocks({.links = {*last_}}, config_.links.clock_offset);
    return failure("the samples of link {} cannot be kept{}", link_,
                   causes.empty() ? "" : ": " + causes.front());
  }

  bool on_message(Peer /*peer*/, const Message& message) override {
    return dispatch<LinkTroubles>(message, [&](const LinkTroubles& troubles) {
      const auto found = std::ranges::find(troubles.links, link_, &LinkProgress::link);
      is_flowing_ = found == troubles.links.end() || note(*found);
      if (is_flowing_) {
        // It may have gone on to a time that needs nobody's word.
        lead_ = std::ranges::count(troubles.not_as_trusted, link_) == 0 ? lead_ : std::nullopt;
        world_.stop();
      }
    });
  }

  Instant step() override {
    if (world_.now() >= deadline_ || world_.objection_of(node_.id)) {
      world_.stop();
    } else if (world_.now() >= ask_at_) {
      ask_at_ = world_.now() + look_every;
      if (world_.is_open(peer_of(node_))) {
        world_.send(peer_of(node_), AskLinkTroubles{});
      }
    }
    return ask_at_;
  }

 private:
  /// Returns whether the link's samples are kept. Only a time that the node has reported is trusted, and
  /// once.
  bool note(const LinkProgress& progress) {
    const std::optional<LinkProgress> before = std::exchange(last_, progress);
    if (progress.is_trustable && !lead_) {
      lead_ = progress.offset;
      world_.send(peer_of(node_), TrustLink{.link = link_, .count_offset = progress.count_offset});
      // A link that is behind must first pass the timestamps that it has used.
      deadline_ = world_.now() + patience + 2 * config_.link_wait + std::max(-progress.offset, 0ns);
    }
    const bool is_out = progress.trouble >= LinkTrouble::stalled;
    if (is_out && !lead_) {
      world_.stop();
    }
    return !is_out && before && before->answerable != progress.answerable;
  }

  SocketWorld& world_;
  const Config& config_;
  const Node& node_;
  LinkId link_;
  Instant deadline_;
  Instant ask_at_;
  std::optional<LinkProgress> last_;
  std::optional<Duration> lead_;  ///< That was trusted.
  bool is_flowing_ = false;
};

}  // namespace

Result<std::optional<Duration>> trust_link(const Config& config, LinkId link) {
  const Result<std::unique_ptr<SocketWorld>> world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  Truster truster(**world, config, link);
  (*world)->run(truster);
  return truster.result();
}

}  // namespace pluck
