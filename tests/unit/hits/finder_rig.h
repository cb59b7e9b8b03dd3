// Simulated links with tracks, their finders and followers, on the simulator's network and clocks.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "client/hit_collector.h"
#include "hits/finder_node.h"
#include "hits/slice_store.h"
#include "link/simulated_links.h"
#include "support/sim_config.h"
#include "support/sim_world.h"

namespace pluck {

/// A slice lasts 25.6 ms, and a finder's patience is 0.5 s.
inline Config detector_with_finders() {
  return {.detector = {.modules = 2, .links_per_module = 2, .channels = 3, .sample_period = 100us},
          .buffer = 2s,
          .hold = 1s,
          .link_wait = 500ms,
          .simulation = {.tracks_hz = 40},
          .hits = {.threshold = 60, .max_rate_hz = 2000},
          .nodes = sim_nodes({{Role::link, 2}, {Role::readout, 2}, {Role::finder, 2}})};
}

/// It keeps all that it is told.
class RigFollower final : public Machine {
 public:
  RigFollower(SimNetwork& network, const Config& configuration, HitRequest asked)
      : config(configuration),
        request(std::move(asked)),
        world(network.start(network.add_client())),
        collector(HitCollector::start(world, config, request).value()) {
    world.run(*this);
  }

  void on_open(Peer peer) override { collector->on_open(peer); }
  void on_close(Peer peer) override { collector->on_close(peer); }
  bool on_message(Peer peer, const Message& message) override { return collector->on_message(peer, message); }
  Instant step() override {
    collector->step();
    if (takes && collector->has_news() && !last.is_last) {
      keep(last = collector->take());
    }
    return collector->step();
  }

  /// How much of the link went unsearched for this reason.
  Duration lack(uint32_t link, UnsearchedReason reason) const {
    Duration length{};
    for (const Unsearched& entry : unsearched) {
      length += entry.reason == reason && entry.links.contains(LinkId{link}) ? entry.window.size() : 0ns;
    }
    return length;
  }

  const Config& config;
  HitRequest request;
  SimWorld& world;
  std::unique_ptr<HitCollector> collector;
  bool takes = true;
  HitBatch last;
  std::vector<FoundHit> hits;
  std::vector<Unsearched> unsearched;
  std::map<std::pair<uint32_t, SliceName>, std::pair<TimeRange, std::vector<FoundHit>>> slices;
  std::map<LinkId, RangeSet<DetectorTime>> searched;
  std::map<LinkId, RangeSet<DetectorTime>> accounted;  ///< Searched, or listed.

 private:
  void keep(const HitBatch& batch) {
    std::map<LinkId, RangeSet<DetectorTime>> fresh;
    const TimeRange wanted{request.begin.value_or(DetectorTime{}), request.end.value_or(end_of_time)};
    for (const SliceSummary& slice : batch.slices) {
      const auto [kept, is_new] = slices.insert({{slice.finder, slice.name}, {slice.window, {}}});
      EXPECT_TRUE(is_new) << "a slice came twice";
      for (size_t row = slice.rows.begin; row < slice.rows.end; ++row) {
        kept->second.second.push_back(hits.emplace_back(batch.hits.at(row)));
      }
      EXPECT_TRUE(std::ranges::is_sorted(kept->second.second));
      for (const LinkId link : config.links_of_readout(slice.finder)) {
        fresh[link].add(request.links.contains(link) ? slice.window & wanted : TimeRange{});
      }
    }
    for (const Unsearched& entry : batch.unsearched) {
      for (LinkId link = entry.links.begin; link < entry.links.end; ++link) {
        EXPECT_TRUE(request.links.contains(link));
        fresh[link].remove(entry.window);
        accounted[link].add(entry.window);
      }
      unsearched.push_back(entry);
    }
    for (const auto& [link, times] : fresh) {
      searched[link].add(times);
      accounted[link].add(times);
    }
    for (LinkId link; link.value < config.detector.links() && request.begin; ++link) {
      const RangeSet<DetectorTime> promised{{{*request.begin, batch.watermark}}};
      EXPECT_TRUE(!request.links.contains(link) || batch.silent.contains(link) ||
                  (promised - accounted[link]).empty())
          << "the watermark has passed time of link " << link.value << " of which nothing was said";
    }
  }
};

struct FinderRig {
  struct Host {
    Host(const Config& config, uint32_t index, DetectorTime start)
        : layout(config, index),
          rings(layout.size),
          slices(SliceLayout(config, index).size),
          links(config, layout, rings, {0, layout.links.size()}, start) {
      layout.is_open.in(rings).front() = 1;
    }

    RingLayout layout;
    std::vector<std::byte> rings;
    std::vector<std::byte> slices;
    SimulatedLinks links;
    std::unique_ptr<Machine> finder;
    Duration clock_error{};
    bool is_writing = true;
  };

  explicit FinderRig(Config configuration = detector_with_finders(), uint64_t seed = 1)
      : config(std::move(configuration)), loop(seed), network(loop, config) {
    for (const Node& node : config.nodes_of(Role::finder)) {
      hosts.emplace_back(config, node.index, loop.clock());
      start(node.index);
    }
    keep_writing();
    loop.run_for(300ms);
  }

  const Node& node(uint32_t index) const { return config.nodes_of(Role::finder)[index]; }
  SimWorld& world(uint32_t index) const { return network.world(node(index).id); }
  DetectorTime now() const { return loop.clock() + config.links.clock_offset; }

  void start(uint32_t index) {
    Host& host = hosts[index];
    set_clock_error(index, host.clock_error);
    SimWorld& life = network.start(node(index).id);
    host.finder = make_finder(life, config, node(index), host.slices,
                              {.rings = [&host] { return CurrentRings::Lease{host.rings}; },
                               .excluded = [this] { return excluded; }});
    life.run(*host.finder);
  }

  void set_clock_error(uint32_t index, Duration error) {
    hosts[index].clock_error = error;
    network.set_clock_offset(node(index).host, error + config.links.clock_offset);
  }

  RigFollower& follow(std::optional<DetectorTime> begin, std::optional<DetectorTime> end = {},
                      LinkRange links = {LinkId{0}, LinkId{4}}) {
    return followers.emplace_back(network, config, HitRequest{{{links}}, begin, end});
  }

  /// Each hit is a true pulse and comes once, each pulse in searched time is a hit, and a name has one slice.
  void check() const {
    for (const RigFollower& follower : followers) {
      std::set<std::tuple<LinkId, uint32_t, SampleIndex>> covered;
      for (const FoundHit& hit : follower.hits) {
        const SampleIndex first = config.detector.sample_from(hit.t);
        const std::vector<uint16_t> values = truth(hit.link, {first, first + hit.samples});
        ASSERT_TRUE(follower.request.links.contains(hit.link));
        for (uint32_t step = 0; step < hit.samples; ++step) {
          ASSERT_GT(values[step * config.detector.channels + hit.channel], 2048 + 50);
          ASSERT_TRUE(covered.emplace(hit.link, hit.channel, first + step).second)
              << "a hit came twice, at sample " << first.value << " + " << step;
        }
      }
      for (const auto& [link, times] : follower.searched) {
        for (const TimeRange window : times.ranges) {
          // A pulse at the very beginning may belong to an earlier slice.
          const SampleRange range = config.detector.samples_in({window.begin + 4ms, window.end});
          const std::vector<uint16_t> values = truth(link, range);
          for (int64_t place = 0; place < std::ssize(values); ++place) {
            const int64_t channels = config.detector.channels;
            ASSERT_TRUE(values[place] < 2048 + 90 ||
                        covered.contains({link, place % channels, range.begin + place / channels}))
                << "a pulse on link " << link.value << " was missed";
          }
        }
      }
      for (const RigFollower& other : followers) {
        if (other.request.links == follower.request.links && other.request.begin == follower.request.begin) {
          for (const auto& [name, slice] : other.slices) {
            ASSERT_TRUE(!follower.slices.contains(name) || follower.slices.at(name) == slice);
          }
        }
      }
    }
  }

  Config config;
  SimLoop loop;
  SimNetwork network;
  RangeSet<LinkId> excluded;
  std::deque<Host> hosts;
  std::deque<RigFollower> followers;

 private:
  std::vector<uint16_t> truth(LinkId link, SampleRange range) const {
    std::vector<uint16_t> values(range.size() * config.detector.channels);
    if (!range.empty()) {
      simulate_samples({config.simulation.seed, config.simulation.tracks_hz}, config.detector, link, range,
                       std::as_writable_bytes(std::span(values)));
    }
    return values;
  }

  void keep_writing() {
    for (Host& host : hosts) {
      if (host.is_writing) {
        host.links.write_until({loop.clock() + host.clock_error, Instant{loop.elapsed() + 1h}});
      }
    }
    loop.after(5ms, [this] { keep_writing(); });
  }
};

}  // namespace pluck
