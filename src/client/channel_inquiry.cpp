#include "client/channel_inquiry.h"

#include <set>

#include "net/socket_world.h"

namespace pluck {
namespace {

class ChannelInquiry final : public Machine {
 public:
  ChannelInquiry(SocketWorld& world, const Config& config, const std::map<uint32_t, RangeSet<LinkId>>& served)
      : world_(world),
        config_(config),
        served_(served),
        deadline_(world.now() + patience_with_finders(config)) {
    for (const auto& [index, links] : served) {
      awaited_.insert(config.nodes_of(Role::finder)[index].id);
      world.dial(config.nodes_of(Role::finder)[index].id);
    }
  }

  void on_open(Peer peer) override {
    const Node& finder = config_.node(dialled_node(peer));
    if (const Result<> fit = check_format_of_finder(world_, finder); !fit) {
      error_ = fit.error();
      return;
    }
    const std::vector<LinkRange>& links = served_.at(finder.index).ranges;
    world_.send(peer, AskChannels{{links.front().begin, links.back().end}});
  }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<ChannelReport>(message, [&](ChannelReport report) {
      awaited_.erase(dialled_node(peer));
      for (LinkFigures& figures : report.links) {
        heard_[figures.link] = std::move(figures.channels);
      }
    });
  }

  Instant step() override {
    if (error_ || awaited_.empty() || world_.now() >= deadline_) {
      world_.stop();
    }
    return deadline_;
  }

  Result<std::vector<LinkFigures>> result(const RangeSet<LinkId>& links) {
    if (error_ || awaited_.size() == served_.size()) {
      return tl::unexpected(error_.value_or(no_finder_answers(world_.refusal())));
    }
    std::vector<LinkFigures> all;
    for (const LinkRange range : links.ranges) {
      for (LinkId link = range.begin; link < range.end; ++link) {
        all.push_back({link, std::move(heard_[link])});
      }
    }
    return all;
  }

 private:
  SocketWorld& world_;
  const Config& config_;
  const std::map<uint32_t, RangeSet<LinkId>>& served_;
  Instant deadline_;
  std::set<NodeId> awaited_;
  std::map<LinkId, std::vector<ChannelFigures>> heard_;
  std::optional<Error> error_;
};

}  // namespace

Result<std::vector<LinkFigures>> read_channels(const Config& config, const RangeSet<LinkId>& links) {
  const auto served = links_by_finder(config, links);
  PLUCK_TRY(served);
  const auto world = SocketWorld::create(config, std::nullopt);
  PLUCK_TRY(world);
  ChannelInquiry inquiry(**world, config, *served);
  (*world)->run(inquiry);
  return inquiry.result(links);
}

}  // namespace pluck
