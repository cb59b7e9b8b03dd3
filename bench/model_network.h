// Hosts with ports, processors and disks of limited speed, on which real Machines run in simulated time.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <random>

#include "net/world.h"
#include "support/sim_loop.h"

namespace pluck {

/// Serves requests one after another.
struct ModelQueue {
  Duration free_at{};

  Duration serve(Duration start, Duration length) { return free_at = std::max(free_at, start) + length; }
};

inline Duration time_for(uint64_t bytes, double bytes_per_second) {
  return from_seconds(static_cast<double>(bytes) / bytes_per_second);
}

struct HostSpeeds {
  double port_mb_s = 300;  ///< Packets leave and arrive in their order.
  bool is_half_duplex = false;
  double disk_mb_s = 900;
  double sync_ms = 3;
  double stalls_per_second = 2;  ///< Of each process.
  double slowdown = 1;           ///< Of its processors.
};

struct ModelHost {
  HostSpeeds speeds;
  ModelQueue sending;
  ModelQueue receiving;
  uint64_t bytes_sent = 0;
};

class ModelProcess;
struct ModelNetwork {
  SimLoop loop;
  std::mt19937_64 dice;
  Duration one_way = 1500us;
  Duration mean_stall = 5ms;
  double loss = 0;  ///< The share of segments that arrive out of order, and late.
  std::map<NodeId, ModelProcess*> processes;

  Duration exponential(Duration mean) {
    return from_seconds(std::exponential_distribution(1 / seconds(mean))(dice));
  }
};

/// A process works in rounds, as a SocketWorld does. Its time passes as it says what its work costs.
class ModelProcess : public World {
 public:
  /// The one whose round is in hand.
  static inline ModelProcess* running = nullptr;

  ModelProcess(ModelNetwork& network, ModelHost& host, NodeId id) : network_(network), host_(host) {
    network.processes[id] = this;
  }
  void run(std::unique_ptr<Machine> machine) {
    machine_ = std::move(machine);
    post([] {});
  }
  ModelHost& host() const { return host_; }
  ModelNetwork& network() const { return network_; }

  void spend(Duration time) {
    busy_until_ = elapsed() + std::chrono::duration_cast<Duration>(time * host_.speeds.slowdown);
  }
  void post(std::function<void()> work) {
    inbox_.push_back(std::move(work));
    if (!std::exchange(is_woken_, true)) {
      at(busy_until_, [this] { round(); });
    }
  }
  void post_at(Duration time, std::function<void()> work) {
    at(time, [this, work = std::move(work)] { post(work); });
  }
  Duration elapsed() const { return std::max(busy_until_, network_.loop.elapsed()); }

  Instant now() const override { return Instant{24h + elapsed()}; }
  DetectorTime clock() const override { return DetectorTime{now().time_since_epoch()}; }
  uint64_t random() override { return network_.dice(); }
  void keep_open(Peer dialled) override { dial_once(dialled); }
  void dial_once(Peer dialled) override {
    if (lines_.try_emplace(dialled).second) {
      post_at(elapsed() + 10ms, [this, dialled] { connect(dialled); });
    }
  }
  bool is_open(Peer peer) const override { return lines_.contains(peer) && lines_.at(peer) != nullptr; }
  void close(Peer peer) override {
    if (is_open(peer)) {
      const std::shared_ptr<Line> line = lines_.extract(peer).mapped();
      line->is_closed = true;
      post([this, peer] {
        machine_->on_close(peer);
        if (peer < first_accepted_peer) {
          dial_once(peer);
        }
      });
      line->to->post_at(elapsed() + network_.one_way, [line] {
        if (line->is_open_there()) {
          line->to->close(line->peer_there);
        }
      });
    }
  }
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
  std::optional<TcpCounters> counters(Peer peer) const override {
    if (!is_open(peer) || &lines_.at(peer)->to->host_ == &host_) {
      return std::nullopt;
    }
    return TcpCounters{0, 2 * network_.one_way, lines_.at(peer)->out_of_order};
  }

  void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) override {
    if (!is_open(peer)) {
      return;
    }
    if (ModelProcess& to = *lines_.at(peer)->to; &to.host_ == &host_ && to.answer_at_once) {
      answers_.emplace_back(peer, to.answer_at_once({kind, std::move(body)}));
      return;
    }
    const uint64_t size = total_size(payload);
    const auto start = [this, line = lines_.at(peer),
                        message = Message{kind, std::move(body), ballast(size)}] {
      line->unsent.push_back({message, message.body.size() + message.payload.size() + 100});
      pump(line);
    };
    spend(cost_of(*lines_.at(peer), size));
    if (size >= segment_bytes) {
      at(elapsed(), start);
    } else {
      outbox_.emplace_back(start);
    }
  }

  /// For messages from its own host, which then cost nothing. It stands for the rings in shared memory.
  std::function<Message(const Message&)> answer_at_once;

  static Bytes ballast(uint64_t size) {
    static const Bytes zeros = Bytes::copy_of(std::vector<std::byte>(32U << 20));
    return zeros.slice(0, size);
  }

 private:
  static constexpr uint64_t segment_bytes = 64U << 10;
  static constexpr uint64_t window_bytes = 1U << 20;

  /// One direction of a connection.
  struct Line {
    ModelProcess* to = nullptr;
    Peer peer_here;
    Peer peer_there;
    std::deque<std::pair<Message, uint64_t>> unsent;
    uint64_t in_flight = 0;
    Duration last_arrival{};
    uint32_t out_of_order = 0;  ///< In the other direction.
    bool is_closed = false;

    bool is_open_there() const {
      return to->is_open(peer_there) && to->lines_.at(peer_there)->peer_there == peer_here;
    }
  };

  void at(Duration time, std::function<void()> work) const {
    network_.loop.after(time - network_.loop.elapsed(), std::move(work));
  }
  Duration cost_of(const Line& line, uint64_t bytes) const {
    return &line.to->host_ == &host_ ? 5us : 20us + time_for(bytes, 1e9);
  }

  void connect(Peer dialled) {
    ModelProcess& other = *network_.processes.at(dialled_node(dialled));
    const Peer accepted = ++other.last_accepted_;
    lines_[dialled] = std::make_shared<Line>(Line{&other, dialled, accepted});
    other.lines_[accepted] = std::make_shared<Line>(Line{this, accepted, dialled});
    machine_->on_open(dialled);
  }

  void pump(const std::shared_ptr<Line>& line) {
    ModelHost& far = line->to->host_;
    while (!line->unsent.empty() && line->in_flight < window_bytes && !line->is_closed) {
      auto& [message, left] = line->unsent.front();
      const uint64_t bytes = &far == &host_ ? left : std::min(left, segment_bytes);
      std::optional<Message> ends;
      if ((left -= bytes) == 0) {
        ends = std::move(message);
        line->unsent.pop_front();
      }
      if (&far == &host_) {
        arrive(line, ends, network_.loop.elapsed());
        continue;
      }
      line->in_flight += bytes;
      host_.bytes_sent += bytes;
      const Duration sent =
          host_.sending.serve(network_.loop.elapsed(), time_for(bytes, 1e6 * host_.speeds.port_mb_s));
      at(sent + network_.one_way + network_.exponential(300us), [=, this, &far] {
        ModelQueue& port = far.speeds.is_half_duplex ? far.sending : far.receiving;
        const Duration received =
            port.serve(network_.loop.elapsed(), time_for(bytes, 1e6 * far.speeds.port_mb_s));
        at(received + network_.one_way, [=, this] {
          line->in_flight -= bytes;
          pump(line);
        });
        if (network_.loop.random().chance(network_.loss) && line->is_open_there()) {
          ++line->to->lines_.at(line->peer_there)->out_of_order;
        }
      });
      // Segments keep their order, so a message arrives with its last one.
      if (ends) {
        at(line->last_arrival =
               std::max(line->last_arrival, sent + network_.one_way + network_.exponential(300us)),
           [=, this, &far] {
             arrive(line, ends, (far.speeds.is_half_duplex ? far.sending : far.receiving).free_at);
           });
      }
    }
  }

  void arrive(const std::shared_ptr<Line>& line, const std::optional<Message>& message, Duration time) const {
    line->to->post_at(time, [line, message = message.value()] {
      ModelProcess& to = *line->to;
      if (!line->is_closed && line->is_open_there()) {
        to.spend(to.cost_of(*to.lines_.at(line->peer_there), message.payload.size()));
        PLUCK_CHECK(to.machine_->on_message(line->peer_there, message));
      }
    });
  }

  void take_answers() {
    for (; !answers_.empty(); answers_.pop_front()) {
      PLUCK_CHECK(machine_->on_message(answers_.front().first, answers_.front().second));
      post([] {});
    }
  }

  void round() {
    running = this;
    if (elapsed() >= next_stall_) {
      busy_until_ = elapsed() + network_.exponential(network_.mean_stall);
      next_stall_ = elapsed() + network_.exponential(from_seconds(1 / host_.speeds.stalls_per_second));
    }
    spend(20us);
    for (const std::function<void()>& work : std::exchange(inbox_, {})) {
      work();
      take_answers();
    }
    const Instant wanted = machine_->step();
    take_answers();
    for (const std::function<void()>& start : std::exchange(outbox_, {})) {
      at(elapsed(), start);
    }
    is_woken_ = false;
    if (!inbox_.empty() || wanted <= now()) {
      post([] {});
    } else if (wanted < alarm_ || (alarm_ <= now() && wanted != never)) {
      alarm_ = wanted;
      post_at(elapsed() + (wanted - now()), [] {});
    }
  }

  ModelNetwork& network_;
  ModelHost& host_;
  std::unique_ptr<Machine> machine_;
  std::map<Peer, std::shared_ptr<Line>> lines_;  ///< Null while it is being dialled.
  Peer last_accepted_ = first_accepted_peer;
  std::vector<std::function<void()>> inbox_;
  std::vector<std::function<void()>> outbox_;
  std::deque<std::pair<Peer, Message>> answers_;
  bool is_woken_ = false;
  Instant alarm_ = never;
  Duration busy_until_{};
  Duration next_stall_{};
};

}  // namespace pluck
