// The event loop. Asio's handlers only note which connections are ready. A round then gives each of those one
// bounded turn, steps the machine once, and writes what it sent, with one system call for each connection.
#include "net/socket_world.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <random>
#include <thread>

#include "core/cores.h"
#include "core/heap.h"
#include "core/wording.h"
#include "format/configuration.h"
#include "net/connection.h"
#include "net/connector.h"
#include "net/credentials.h"
#include "net/frame.h"
#include "net/network_counts.h"
#include "net/payload_loans.h"
#include "net/round_pace.h"
#include "net/seats.h"
#include "net/upkeep.h"

namespace pluck {
namespace {

constexpr size_t scratch_bytes = 64U << 10;
constexpr size_t write_at_once_bytes = 64U << 10;
constexpr unsigned max_workers = 8;
constexpr int max_handlers_per_round = 4096;

void raise_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

/// By the end of the round a large message would have left the processor's cache. True if it has gone whole.
bool write_if_large(Connection& connection) {
  return connection.unsent().bytes() >= write_at_once_bytes &&
         connection.write() == Connection::Outcome::done;
}

std::mt19937_64 seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

/// On the machine's thread, since another could be put to sleep while it holds malloc's lock.
Async<> keep_trimming_heap() {
  HeapTrimmer trimmer(HeapTrimmer::this_process());
  for (int64_t steps = 0;;) {
    co_await sleep_for(HeapTrimmer::interval);
    trimmer.step();
    if (const auto arena = ++steps % (10s / HeapTrimmer::interval) == 0 ? PayloadArena::current() : nullptr) {
      arena->trim();
    }
  }
}

Async<> keep_gearing_heap() {
  HeapGear gear(HeapGear::this_process());
  for (;;) {
    co_await sleep_for(HeapGear::interval);
    gear.step();
  }
}

/// What all the worlds of a process have sent and received. Each adds its part once in a round.
struct SharedCounts {
  std::mutex mutex;
  NetworkCounts counts;
};

class AsioWorld final : public SocketWorld {
 public:
  AsioWorld(const Config& config, std::string secret)
      : config_(config),
        secret_(std::move(secret)),
        clock_offset_(config.links.clock_offset),
        connector_(io_, config, secret_, std::bind_front(&AsioWorld::open, this),
                   std::bind_front(&AsioWorld::close, this)) {}

  Result<> listen(const Config& config, NodeId self) {
    is_node_ = true;
    if (config.node(self).role != Role::trigger) {
      started_with_ = {.shape = shape_of(config),
                       .standing = config.standing,
                       .addresses = addresses_of(config),
                       .format = format_of(config)};
    } else {
      pace_.emplace(now());
      spawn(io_, keep_gearing_heap());
    }
    if (config.node(self).role == Role::builder) {
      PayloadArena::enable();
      lends_on_ = config.node(self).host;
    }
    spawn(io_, keep_trimming_heap());
    return connector_.listen(self);
  }

  Instant now() const override { return std::chrono::steady_clock::now(); }
  DetectorTime clock() const override { return detector_now(clock_offset_); }
  Uptime uptime() const override { return read_uptime(); }
  uint64_t random() override { return generator_(); }
  asio::io_context& io() override { return io_; }
  std::optional<Error> refusal() const override { return connector_.refusal(); }
  std::optional<std::string> objection_of(NodeId node) const override {
    return connector_.objection_of(node);
  }

  void insist_on_seats() override { needs_seats_ = true; }

  void keep_open(Peer dialled) override { connector_.keep_open(dialled); }
  void dial_once(Peer dialled) override { connector_.dial_once(dialled); }
  bool is_open(Peer peer) const override { return channels_.contains(peer); }

  void renumber(const Config& config) override {
    PLUCK_CHECK(!is_node_);
    for (const Peer peer : connector_.renumber(config)) {
      close(peer);
      std::erase(closed_, peer);
    }
  }

  void close(Peer peer) override {
    if (const auto removed = channels_.extract(peer)) {
      hang_up(removed.mapped()->connection.socket());
      closed_.push_back(peer);
      seats_.remove_visitor(peer);
    }
  }

  void transmit(Peer peer, MessageKind kind, Bytes body, std::span<const Bytes> payload) override {
    const auto found = channels_.find(peer);
    if (found == channels_.end()) {
      return;
    }
    ++counts_.messages_sent;
    if (kind == Report::kind) {
      add_own_alarm(body, found->second->version);
    }
    if (Channel& channel = *found->second;
        payload.size() == 1 && may_lend_to(channel) &&
        loans_of(found->second).lend(kind, body, payload.front(), sender_for(found->second))) {
      return;
    }
    if (!found->second->is_local) {
      counts_.remote_bytes_sent += sizeof(FrameHeader) + body.size();
      for (const Bytes& piece : payload) {
        counts_.remote_bytes_sent += piece.size();
      }
    }
    queue(found->second, kind, std::move(body), payload);
  }

  FormatVersion version_of(Peer peer) const override {
    const auto found = channels_.find(peer);
    return found == channels_.end() ? connector_.highest_offer() : found->second->version;
  }

  size_t queued_bytes(Peer peer) const override {
    const auto found = channels_.find(peer);
    const size_t bytes = found == channels_.end() ? 0 : found->second->connection.unsent().bytes();
    if (bytes > 0) {
      found->second->watched = true;
    }
    return bytes;
  }

  std::optional<TcpCounters> counters(Peer peer) const override {
    const auto found = channels_.find(peer);
    if (found == channels_.end() || found->second->is_local) {
      return std::nullopt;
    }
    TcpCounters counters = read_tcp_counters(found->second->connection.socket().native_handle());
    counters.has_small_packets = found->second->connection.packets() == Packets::small;
    return counters;
  }

  void limit_window(Peer peer, uint64_t bytes) override {
    if (const auto found = channels_.find(peer); found != channels_.end()) {
      found->second->connection.limit_window(bytes);
    }
  }

  void pause_reading(Peer peer) override {
    if (const auto found = channels_.find(peer);
        found != channels_.end() && !std::exchange(found->second->paused, true)) {
      paused_.push_back(found->second);
    }
  }

  void resume_reading() override {
    for (const auto& channel : std::exchange(paused_, {})) {
      channel->paused = false;
      if (std::exchange(channel->is_set_aside, false) && channel->connection.socket().is_open()) {
        await(channel, Tcp::socket::wait_read, readable_);
      }
    }
  }

  void run(Machine& machine) override {
    machine_ = &machine;
    step_due_ = true;
    if (pace_) {
      ::prctl(PR_SET_TIMERSLACK, 1);  // A rest must not make a step late.
    }
    while (true) {
      report_closed();
      if (std::exchange(step_due_, false) || now() >= step_at_) {
        step_at_ = machine.step();
      }
      return_payloads();
      write_all();
      share_counts();
      if (stopping_.exchange(false)) {
        return;
      }
      gather_events();
      run_posted();
      read_all();
    }
  }

  void offload(Worker worker, const std::function<void()>& work) override {
    if (worker == Worker::none) {
      work();
      return;
    }
    std::optional<asio::thread_pool>& pool = worker == Worker::any ? workers_ : lone_worker_;
    if (!pool) {
      const unsigned threads = std::clamp(available_cores() / 4, 1U, max_workers);
      pool.emplace(worker == Worker::any ? threads : 1);
    }
    asio::post(*pool, [this, work, name = worker == Worker::any ? "worker" : "lone worker"] {
      if (thread_local bool is_named = false; !std::exchange(is_named, true)) {
        ::pthread_setname_np(::pthread_self(), name);
      }
      work();
      post([] {});
    });
  }

  std::unique_ptr<Branch> branch(const std::string& name) override {
    try {
      return std::make_unique<Thread>(*this, name);
    } catch (const std::runtime_error& error) {
      spdlog::warn("going on without the thread for {}: {}", name, error.what());
      return nullptr;
    }
  }

  void stop() override {
    stopping_ = true;
    wake();
  }

  void post(std::function<void()> work) override { enqueue(std::move(work)); }

 private:
  /// While it is open it is set aside, or in readable_ or waits to be, and likewise for writable_ if it has
  /// unsent bytes.
  struct Channel {
    Peer peer;
    Connection connection;
    FormatVersion version = 0;
    bool is_local = stays_on_host(connection.socket());
    bool paused = false;                  ///< Whether it is in paused_.
    bool is_set_aside = false;            ///< It has become readable while paused.
    bool watched = false;                 ///< Whether the machine may be waiting for the unsent bytes to go.
    std::unique_ptr<PayloadLoans> loans;  ///< If so, it is in with_loans_.
  };
  using Channels = std::vector<std::shared_ptr<Channel>>;

  void queue(const std::shared_ptr<Channel>& channel, MessageKind kind, Bytes body,
             std::span<const Bytes> payload) {
    SendQueue& unsent = channel->connection.unsent();
    const bool was_idle = unsent.bytes() == 0;
    if (!unsent.push(kind, std::move(body), payload)) {
      drop(channel->peer,
           fmt::format("no room for a message of kind {} behind {} unsent bytes", kind, unsent.bytes()));
    } else if (was_idle && !write_if_large(channel->connection)) {
      writable_.push_back(channel);
    }
  }

  /// To a role's Report, since no role knows of packets.
  void add_own_alarm(Bytes& body, FormatVersion version) const {
    std::set<std::string> hosts;
    for (const auto& [peer, channel] : channels_) {
      if (ErrorCode error; !channel->is_local && channel->connection.packets() == Packets::small) {
        const std::string address = channel->connection.socket().remote_endpoint(error).address().to_string();
        const auto node = std::ranges::find(config_.nodes, address, &Node::address);
        if (!error) {
          hosts.insert(node != config_.nodes.end() ? node->host : address);
        }
      }
    }
    if (!hosts.empty()) {
      dispatch<Report>({.kind = Report::kind, .body = body, .version = version}, [&](Report report) {
        report.alarms.push_back(
            fmt::format("large packets are dropped between its host and {}, so it uses small ones, which is "
                        "slower; look for a wrong MTU",
                        some_of(std::vector(hosts.begin(), hosts.end()), 8)));
        body = encode(report, version);
      });
    }
  }

  std::function<void(MessageKind, Bytes)> sender_for(const std::shared_ptr<Channel>& channel) {
    return [this, channel](MessageKind kind, Bytes body) { queue(channel, kind, std::move(body), {}); };
  }

  bool may_lend_to(const Channel& channel) const {
    return lends_on_ && channel.peer < first_accepted_peer &&
           config_.node(dialled_node(channel.peer)).host == lends_on_;
  }

  PayloadLoans& loans_of(const std::shared_ptr<Channel>& channel) {
    if (!channel->loans) {
      channel->loans = std::make_unique<PayloadLoans>(channel->version);
      with_loans_.push_back(channel);
    }
    return *channel->loans;
  }

  void return_payloads() {
    std::erase_if(with_loans_, [](const auto& channel) { return !channel->connection.socket().is_open(); });
    for (const auto& channel : with_loans_) {
      channel->loans->return_unused(sender_for(channel));
    }
  }

  class Thread final : public Branch {
   public:
    Thread(AsioWorld& parent, const std::string& name)
        : parent_(parent), world_(std::make_unique<AsioWorld>(parent.config_, parent.secret_)) {
      world_->is_node_ = parent.is_node_;
      world_->started_with_ = parent.started_with_;
      if (parent.pace_) {
        world_->pace_.emplace(parent.now());
      }
      world_->started_at_ = parent.started_at_;
      world_->counts_.process = parent.counts_.process;
      world_->shared_ = parent.shared_;
      world_->connector_.act_like(parent.connector_);
      thread_ = std::thread([this, name] {
        ::pthread_setname_np(::pthread_self(), name.c_str());
        may_run_.wait(false);
        if (machine_ != nullptr) {
          world_->run(*machine_);
        }
      });
    }
    Thread(const Thread&) = delete;
    Thread& operator=(const Thread&) = delete;
    ~Thread() override {
      stop();
      while (!world_->channels_.empty()) {
        world_->close(world_->channels_.begin()->first);
      }
      world_->share_counts();
    }

    World& world() override { return *world_; }

    void start(Machine& machine) override {
      PLUCK_CHECK(!may_run_);
      machine_ = &machine;
      let_run();
    }

    void stop() override {
      if (thread_.joinable()) {
        world_->stop();
        let_run();
        thread_.join();
        *has_stopped_ = true;
      }
    }

    void post(Work work) override { world_->enqueue(std::move(work)); }

    void post_back(Work work) override {
      parent_.enqueue([has_stopped = has_stopped_, work = std::move(work)]() mutable {
        if (!*has_stopped) {
          work();
        }
      });
    }

    bool adopt(Peer accepted) override {
      std::shared_ptr<Channel> channel = parent_.move_out(accepted, *world_);
      if (channel) {
        post([world = world_.get(), channel] { world->add(channel); });
      }
      return channel != nullptr;
    }

    void give_back(Peer adopted, Work then) override {
      post_back([this, channel = world_->move_out(adopted, parent_), then = std::move(then)]() mutable {
        if (channel) {
          parent_.add(channel);
        }
        then();
      });
    }

   private:
    void let_run() {
      may_run_ = true;
      may_run_.notify_one();
    }

    AsioWorld& parent_;
    std::unique_ptr<AsioWorld> world_;
    Machine* machine_ = nullptr;
    std::atomic<bool> may_run_ = false;
    std::shared_ptr<bool> has_stopped_ = std::make_shared<bool>(false);
    std::thread thread_;
  };

  /// Null if it is not open. This world's lists keep the old Channel, which now looks closed.
  std::shared_ptr<Channel> move_out(Peer accepted, AsioWorld& to) {
    PLUCK_CHECK(accepted >= first_accepted_peer && !is_reading_);
    const auto removed = channels_.extract(accepted);
    if (!removed) {
      return nullptr;
    }
    seats_.remove_visitor(accepted);
    auto channel = std::make_shared<Channel>(std::move(*removed.mapped()));
    channel->paused = channel->is_set_aside = false;
    channel->connection.move_to(to.io_);
    return channel;
  }

  void enqueue(Branch::Work work) {
    const std::scoped_lock lock(posted_mutex_);
    posted_.push_back(std::move(work));
    if (posted_.size() == 1) {
      wake();
    }
  }

  void share_counts() {
    const std::scoped_lock lock(shared_->mutex);
    for (const auto count : {&NetworkCounts::messages_sent, &NetworkCounts::messages_received,
                             &NetworkCounts::remote_bytes_sent, &NetworkCounts::remote_bytes_received}) {
      shared_->counts.*count += std::exchange(counts_.*count, 0);
    }
    shared_->counts.connections += channels_.size() - std::exchange(counts_.connections, channels_.size());
  }

  void wake() {
    asio::post(io_, [] {});
  }

  void open(Peer peer, Tcp::socket socket, FormatVersion version) {
    const bool is_visitor =
        peer >= first_accepted_peer && !seats_.has_one_for(socket.native_handle(), connector_.strangers());
    add(std::make_shared<Channel>(Channel{peer, Connection(std::move(socket)), version}));
    if (!is_visitor || !is_open(peer)) {
      return;
    }
    send(peer, NoSeat{});
    if (const std::optional<Peer> oldest = seats_.add_visitor(peer)) {
      close(*oldest);
    }
  }

  void on_no_seat(Peer peer) {
    if (peer >= first_accepted_peer) {
      seats_.remove_visitor(peer);
    } else if (is_node_) {
      send(peer, NoSeat{});
    } else {
      connector_.note_no_seat(dialled_node(peer), needs_seats_);
      if (needs_seats_) {
        close(peer);
      }
    }
  }

  void add(const std::shared_ptr<Channel>& channel) {
    channels_.emplace(channel->peer, channel);
    await(channel, Tcp::socket::wait_read, readable_);
    if (channel->connection.unsent().bytes() > 0) {
      writable_.push_back(channel);
    }
    machine_->on_open(channel->peer);
    step_due_ = true;
    if (!channel->connection.socket().is_open()) {
      close(channel->peer);
    }
  }

  void drop(Peer peer, const std::string& cause) {
    if (is_node_ && is_open(peer)) {
      spdlog::warn("closing connection {}: {}", peer, cause);
    }
    close(peer);
  }

  static void await(const std::shared_ptr<Channel>& channel, Tcp::socket::wait_type event, Channels& ready) {
    channel->connection.socket().async_wait(event,
                                            [channel, &ready](ErrorCode) { ready.push_back(channel); });
  }

  void gather_events() {
    if (!step_due_ && closed_.empty() && now() < step_at_) {
      wait_for_event();
    }
    for (int handlers = 0; handlers < max_handlers_per_round && io_.poll_one() > 0; ++handlers) {
    }
  }

  void wait_for_event() {
    if (pace_) {
      std::this_thread::sleep_until(std::min(step_at_, pace_->on_idle(now())));
    }
    if (now() < step_at_) {
      set_alarm();
      io_.run_one();
    }
    if (pace_) {
      pace_->on_wake(now());
    }
  }

  void hurry() {
    if (pace_) {
      pace_->hurry(now());
    }
  }

  /// An alarm that is set too early is left to ring, which is cheaper than moving it in every round.
  void set_alarm() {
    if (step_at_ >= alarm_at_) {
      return;
    }
    alarm_at_ = step_at_;
    alarm_.expires_at(alarm_at_);
    alarm_.async_wait([this](ErrorCode cancelled) {
      if (!cancelled) {
        alarm_at_ = never;
      }
    });
  }

  void run_posted() {
    std::vector<Branch::Work> posted;
    {
      const std::scoped_lock lock(posted_mutex_);
      posted.swap(posted_);
    }
    for (Branch::Work& work : posted) {
      work();
      step_due_ = true;
    }
  }

  void read_all() {
    is_reading_ = true;
    for (const auto& channel : readable_) {
      if (channel->paused) {
        channel->is_set_aside = true;
      } else if (channel->connection.socket().is_open()) {
        read(channel);
      }
    }
    readable_.clear();
    is_reading_ = false;
  }

  void read(const std::shared_ptr<Channel>& channel) {
    const auto refuse = [&](const Message& message) {
      drop(channel->peer, fmt::format("it sent a malformed or unexpected message of kind {}", message.kind));
    };
    const auto take = [&](const Message& message) {
      step_due_ = true;
      ++counts_.messages_received;
      if (!channel->is_local) {
        counts_.remote_bytes_received += sizeof(FrameHeader) + message.body.size() + message.payload.size();
      }
      if (message.kind == NoSeat::kind) {
        on_no_seat(channel->peer);
      } else if (is_node_ && message.kind == AskSetup::kind) {
        setup_desk_.answer(channel->peer, message.payload);
      } else if (started_with_ && message.kind == AskConfiguration::kind) {
        send(channel->peer, *started_with_);
      } else if (!answer_with_counts(channel->peer, message) &&
                 !machine_->on_message(channel->peer, message)) {
        refuse(message);
      }
    };
    const auto deliver = [&](Message message) {
      message.version = channel->version;
      if (!is_node_ || !PayloadLoans::concerns(message.kind)) {
        take(message);
      } else if (!loans_of(channel).receive(message, sender_for(channel), take)) {
        refuse(message);
      }
      return channel->connection.socket().is_open();
    };
    const Connection::Outcome outcome = channel->connection.read(scratch_.span(), deliver);
    if (channel->connection.has_used_up_turn()) {
      hurry();
    }
    if (outcome == Connection::Outcome::done) {
      await(channel, Tcp::socket::wait_read, readable_);
    } else if (outcome == Connection::Outcome::rejected) {
      drop(channel->peer, "a frame from it was damaged, malformed or oversized");
    } else {
      close(channel->peer);
    }
  }

  bool answer_with_counts(Peer peer, const Message& message) {
    return is_node_ && dispatch<AskNetworkCounts>(message, [&](AskNetworkCounts ask) {
             NetworkCounts counts = counts_of_process();
             counts.threads = ask.wants_threads ? read_thread_times() : std::vector<ThreadTime>();
             send(peer, counts);
           });
  }

  NetworkCounts counts_of_process() {
    share_counts();
    const std::scoped_lock lock(shared_->mutex);
    shared_->counts.process = counts_.process;
    shared_->counts.age = now() - started_at_;
    return shared_->counts;
  }

  void write_all() {
    for (const auto& channel : writable_) {
      if (!channel->connection.socket().is_open()) {
        continue;
      }
      step_due_ |= std::exchange(channel->watched, false);
      const Connection::Outcome outcome = channel->connection.write();
      if (outcome == Connection::Outcome::blocked) {
        await(channel, Tcp::socket::wait_write, writable_);
        hurry();
      } else if (outcome == Connection::Outcome::ended) {
        close(channel->peer);
      }
    }
    writable_.clear();
  }

  /// A node is dialled again only after its on_close, so a peer's opens and closes alternate.
  void report_closed() {
    for (const Peer peer : std::exchange(closed_, {})) {
      machine_->on_close(peer);
      connector_.lost(peer);
      step_due_ = true;
    }
  }

  const Config& config_;
  std::string secret_;
  Duration clock_offset_;
  asio::io_context io_{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{io_.get_executor()};
  Connector connector_;
  Seats seats_;
  bool is_node_ = false;
  bool needs_seats_ = false;
  std::optional<std::string> lends_on_;             ///< The host whose nodes may borrow payloads.
  std::optional<KnownConfiguration> started_with_;  ///< Trigger nodes know more, and answer for themselves.
  std::mt19937_64 generator_ = seeded_generator();
  Instant started_at_ = std::chrono::steady_clock::now();
  NetworkCounts counts_{.process =
                            generator_()};  ///< What is not in shared_ yet, and the connections that are.
  std::shared_ptr<SharedCounts> shared_ = std::make_shared<SharedCounts>();
  Buffer scratch_{scratch_bytes};

  absl::flat_hash_map<Peer, std::shared_ptr<Channel>> channels_;
  Channels readable_;
  Channels writable_;
  Channels paused_;
  Channels with_loans_;
  std::vector<Peer> closed_;

  Machine* machine_ = nullptr;
  bool is_reading_ = false;
  bool step_due_ = false;
  Instant step_at_ = never;
  asio::steady_timer alarm_{io_};
  Instant alarm_at_ = never;
  std::optional<RoundPace> pace_;  ///< In the threads of a trigger node.

  std::atomic<bool> stopping_ = false;
  std::mutex posted_mutex_;
  std::vector<Branch::Work> posted_;
  std::optional<asio::thread_pool> workers_;
  std::optional<asio::thread_pool> lone_worker_;
  SetupDesk setup_desk_{*this};
};

}  // namespace

Result<std::unique_ptr<SocketWorld>> SocketWorld::create(const Config& config, std::optional<NodeId> self) {
  Result<Credentials> credentials = load_credentials(config);
  PLUCK_TRY(credentials);
  raise_file_limit();
  std::unique_ptr<AsioWorld> world;
  try {
    world = std::make_unique<AsioWorld>(config, std::move(credentials->secret));
    // Asio opens its own descriptors with the first socket or timer, and throws if there are none left.
    const asio::steady_timer first(world->io());
  } catch (const boost::system::system_error& error) {
    return failure("cannot connect to the cluster: {}", error.code().message());
  }
  if (self) {
    PLUCK_TRY(world->listen(config, *self));
  }
  return world;
}

}  // namespace pluck
