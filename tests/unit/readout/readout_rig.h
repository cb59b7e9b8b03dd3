// One readout node with its links, on a clock that the test moves. A sample lasts a millisecond, and tests
// give times and samples alike as milliseconds from the start.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "format/readout_messages.h"
#include "readout/readout_node.h"
#include "unit/ring/heap_rings.h"

namespace pluck {

inline constexpr SampleIndex t0{1'800'000'000'000};
inline constexpr Peer builder = first_accepted_peer;

inline SampleRange at(int64_t begin, int64_t end) {
  return {t0 + begin, t0 + end};
}
inline Piece on_link(uint32_t link, int64_t begin, int64_t end) {
  return {{LinkId{link}, LinkId{link + 1}}, {at(begin, end)}};
}
inline Gap gap(uint32_t link, int64_t begin, int64_t end, GapReason reason) {
  return {LinkId{link}, at(begin, end), reason};
}
inline std::ostream& operator<<(std::ostream& out, const Gap& gap) {
  return out << fmt::format("link {} [{}, {}) {}", gap.link, gap.range.begin - t0, gap.range.end - t0,
                            name_of(gap.reason));
}

class ReadoutRig : public HeapRings, private World {
 public:
  using Gaps = std::vector<Gap>;

  explicit ReadoutRig(Config configuration = small_detector())
      : HeapRings(std::move(configuration)), hold_memory(HoldLayout(config, layout).size) {
    restart();
  }

  void restart() { restart_on(hold_memory); }
  void restart_on(Memory holds) {
    node_ = make_readout_node(*this, config, config.nodes_of(Role::readout).front(), memory, holds, [this] {
              return warm;
            }).value();
    step();
  }

  /// Links that are not silent write, and the node is stepped only when it has asked to be.
  void run_until(int64_t end) {
    while (time < end) {
      ++time;
      for (uint32_t link = 0; link < layout.links.size(); ++link) {
        if (!silent.contains(link)) {
          write(link, at(time - set_back - 1, time - set_back));
        }
      }
      if (!paused && wake <= now()) {
        step();
      }
    }
  }

  /// The process is dead for so long, while the links go on.
  void away_for(int64_t length) {
    paused = true;
    run_until(time + length);
    paused = false;
    restart();
  }

  void step_once() { wake = node_->step(); }

  /// Whether the node accepts the message.
  template <class Body>
  bool hand_over(const Body& body) {
    return node_->on_message(builder, {Body::kind, encode(body, newest_version)});
  }
  template <class Body>
  bool deliver(const Body& body) {
    const bool accepted = hand_over(body);
    step();
    return accepted;
  }
  void disconnect() { node_->on_close(builder); }

  template <class Reply, class Body>
  Reply ask(const Body& body) {
    replies.clear();
    EXPECT_TRUE(deliver(body));
    for (const int64_t deadline = time + 101; replies.empty() && time < deadline;) {
      run_until(time + 1);
    }
    return decode<Reply>(replies.at(0).body.view()).value();
  }

  /// Checks the checksum and every sample of the answer, and returns its gaps, or nothing for "not yet". With
  /// the default trigger, the fetch claims nothing.
  std::optional<Gaps> fetch(const Piece& piece, Epoch epoch = {}, TriggerId last_trigger = {}) {
    const auto contents = ask<Fetched>(Fetch{7, epoch, last_trigger, {piece}}).pieces.at(0);
    if (!contents) {
      return std::nullopt;
    }
    std::vector<std::byte> expected;
    EXPECT_TRUE(for_each_span(piece, *contents, config.detector, [&](const PieceSpan& span) {
      std::ranges::copy(true_samples(config, span.link, span.range), std::back_inserter(expected));
    }));
    EXPECT_TRUE(std::ranges::equal(replies.at(0).payload.view(), expected));
    EXPECT_EQ(contents->checksum, piece_checksum(piece, contents->gaps, expected));
    return contents->gaps;
  }

  /// A Keep of ranges on module 0.
  Keep next_keep(std::vector<SampleRange> ranges, uint64_t through = 0, uint64_t epoch = 1) {
    return {Epoch{epoch}, ++serial_, TriggerId{through}, {{ModuleId{0}, std::move(ranges)}}};
  }
  Kept keep(std::vector<SampleRange> ranges, uint64_t through = 0, uint64_t epoch = 1) {
    return ask<Kept>(next_keep(std::move(ranges), through, epoch));
  }

  double metric(const std::string& name) {
    const Report report = ask<Report>(AskReport{});
    const auto found = std::ranges::find(report.metrics, name, &Metric::name);
    return report.metrics.at(found - report.metrics.begin()).value;
  }

  std::vector<std::byte> hold_memory;
  int64_t time = 0;
  int64_t set_back = 0;  ///< How far the host's clock and the links' timestamps are behind `time`.
  std::set<uint32_t> silent;
  bool warm = true;
  bool paused = false;
  Instant wake;
  std::vector<Message> replies;

 private:
  void step() {
    do {
      step_once();
    } while (wake <= now());
  }

  Instant now() const override { return Instant{1h + time * 1ms}; }
  DetectorTime clock() const override { return config.detector.time_of(t0 + (time - set_back)); }
  uint64_t random() override { return 0; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer /*peer*/, MessageKind kind, Bytes body, std::span<const Bytes> payload) override {
    replies.push_back({kind, std::move(body), Bytes::join(payload)});
  }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }

  std::unique_ptr<Machine> node_;
  uint64_t serial_ = 0;
};

inline const ReadoutRig::Gaps complete;

}  // namespace pluck
