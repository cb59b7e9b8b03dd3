// The story of finders and their clients, whose messages are tampered with as in messages.cpp.
#include "fuzz/tamper.h"
#include "output/hit_text.h"
#include "unit/hits/finder_rig.h"

namespace pluck::fuzz {
namespace {

/// Prints all that it is given, as `pluck hits` does.
class HitPrinter final : public Machine {
 public:
  HitPrinter(FinderRig& rig, HitRequest request)
      : world_(rig.network.start(rig.network.add_client())),
        collector_(HitCollector::start(world_, rig.config, std::move(request)).value()) {
    world_.run(*this);
  }

  bool has_all() const { return is_over_ && hits_ > 0; }

  void on_open(Peer peer) override { collector_->on_open(peer); }
  void on_close(Peer peer) override { collector_->on_close(peer); }
  bool on_message(Peer peer, const Message& message) override {
    return collector_->on_message(peer, message);
  }
  Instant step() override {
    collector_->step();
    if (collector_->has_news() && !is_over_) {
      print(collector_->take());
    }
    return collector_->step();
  }

 private:
  void print(const HitBatch& batch) {
    Text text;
    for (size_t row = 0; row < batch.hits.size(); ++row, ++hits_) {
      append_hit_row(text, batch.hits.at(row), 0s);
    }
    append_watermark_json(text, batch.watermark, batch.unsearched, batch.silent);
    notes_.follow(batch.unsearched, batch.silent, world_.now());
    is_over_ = batch.is_last;
  }

  SimWorld& world_;
  std::unique_ptr<HitCollector> collector_;
  UnsearchedNotes notes_{0s};
  size_t hits_ = 0;
  bool is_over_ = false;
};

/// Asks one finder how its channels are, and prints that as `pluck channels` does.
class ChannelPrinter final : public Machine {
 public:
  explicit ChannelPrinter(FinderRig& rig) : world_(rig.network.start(rig.network.add_client())) {
    world_.dial(rig.node(0).id);
    world_.run(*this);
  }

  bool has_printed() const { return text_.size() > 0; }

  void on_open(Peer peer) override { world_.send(peer, AskChannels{{LinkId{0}, LinkId{2}}}); }
  bool on_message(Peer /*peer*/, const Message& message) override {
    return dispatch<ChannelReport>(message, [&](const ChannelReport& report) {
      for (const LinkFigures& link : report.links) {
        for (const ChannelFigures& figures : link.channels) {
          append_channel_json(text_, {link.link, 0}, &figures);
          append_channel_row(text_, {link.link, 0}, &figures);
        }
      }
    });
  }
  Instant step() override { return never; }

 private:
  SimWorld& world_;
  Text text_;
};

/// With gaps and a masked channel. The follower begins in the past, and a finder restarts under it.
bool play_hits(Tamperer& tamperer) {
  Config config = detector_with_finders();
  config.hits.masked = {{LinkId{2}, 1}};
  config.simulation.faults = {{.link = LinkId{1}, .start = 100ms, .length = 50ms, .every = 300ms}};
  FinderRig rig(config);
  tamperer.attach(rig.network);
  HitPrinter hits(rig, {{{{LinkId{1}, LinkId{4}}}}, rig.now() - 1s, rig.now() + 1s});
  rig.loop.run_for(300ms);
  rig.world(1).crash();
  rig.start(1);
  rig.loop.run_for(600ms);
  ChannelPrinter channels(rig);
  return rig.loop.run_until([&] { return hits.has_all() && channels.has_printed(); }, 2s);
}

Tamperer& hits_tamperer() {
  static Tamperer tamperer(play_hits);
  return tamperer;
}

}  // namespace

const Target hits_target{[] { return hits_tamperer().seeds(); },
                         [](ByteView input) { hits_tamperer().play(input); }, Tamperer::mutate};

}  // namespace pluck::fuzz
