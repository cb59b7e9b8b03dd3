#include "link/udp_receiver.h"

#include <fmt/ranges.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

namespace pluck {
namespace {

/// A thread that has emptied its queues sleeps for up to this long, rather than be woken for each packet.
constexpr Duration longest_nap = 1ms;
/// How often holes and silent senders are looked at while nothing comes.
constexpr int idle_poll_ms = 5;
constexpr Duration log_interval = 5s;
constexpr size_t team_threads = 5;

/// The packets of any program that this host's kernel has failed to put together from IP fragments.
uint64_t host_fragment_failures() {
  std::ifstream table("/proc/net/snmp");
  std::string names;
  std::string values;
  std::getline(std::getline(table, names), values);
  std::istringstream columns(names);
  std::istringstream row(values);
  for (std::string name; columns >> name && name != "ReasmFails";) {
    row >> name;
  }
  uint64_t failures = 0;
  row >> failures;
  return failures;
}

}  // namespace

UdpReceiver::UdpReceiver(const Config& config, uint32_t readout, const RingLayout& layout, Memory memory,
                         const CurrentHolds* holds, LinkPort port)
    : config_(config),
      readout_(readout),
      links_(layout.links.size()),
      most_threads_(threads_for(config.detector, links_)),
      health_(layout.health.in(memory)),
      port_(std::move(port)),
      intake_(layout, memory, config.links.reorder, std::chrono::steady_clock::now(), holds),
      nap_(std::min(longest_nap, queue_length(config.detector, links_, port_.queue_bytes) / 16)),
      drops_(port_.sockets.size()),
      fragment_failures_(host_fragment_failures()) {
  spdlog::info("receiving {} links on the UDP port {}, with up to {} threads and {} queues of {} bytes",
               links_, port_.name, most_threads_, port_.sockets.size(), port_.queue_bytes);
  log_losses();
  follow_fragment_limits();
  for (size_t first = 0; first < most_threads_; first += team_threads) {
    threads_.emplace_back([first, this](const std::stop_token& stop) {
      work_as_team({first, std::min(first + team_threads, most_threads_)},
                   std::bind_front(&UdpReceiver::receive, this), stop);
    });
  }
}

void UdpReceiver::receive(Range<size_t> threads, const GoOn& go_on) {
  const size_t sockets = port_.sockets.size();
  std::vector<pollfd> polled;
  std::vector<size_t> own;
  for (size_t socket = 0; socket < sockets; ++socket) {
    if (threads.contains(socket % most_threads_)) {
      own.push_back(socket);
      polled.push_back({.fd = port_.sockets[socket].descriptor(), .events = POLLIN});
    }
  }
  ReceiveBatch batch;
  for (bool has_more = false; go_on(has_more);) {
    // Only an empty queue shows that a packet had not come by `before`, however long this thread was held up.
    const HostTime before = HostTime::now();
    const int readable = ::poll(polled.data(), polled.size(), idle_poll_ms);
    has_more = false;
    for (size_t place = 0; place < polled.size() && readable >= 0; ++place) {
      const size_t socket = own[place];
      if (polled[place].revents != 0 && receive_batch(socket, batch)) {
        has_more = true;
        continue;
      }
      for (size_t link = socket; link < links_; link += sockets) {
        intake_.caught_up(link, before);
      }
    }
    if (!has_more) {
      std::this_thread::sleep_until(before.steady + nap_);
    }
  }
}

/// Returns whether more may be queued.
bool UdpReceiver::receive_batch(size_t socket, ReceiveBatch& batch) {
  const std::span<const Datagrams> entries = batch.receive(port_.sockets[socket]);
  const HostTime now = HostTime::now();
  for (Datagrams entry : entries) {
    // Linux tells the length of joined packets only while joining is allowed, though some may still be
    // queued.
    if (!is_joining_) {
      entry.each = length_of_joined(entry.bytes, config_.detector).value_or(entry.each);
    }
    if (intake_.take(entry, now) && is_joining_.exchange(false)) {
      spdlog::info("{} sends several links from one port, so packets are now received one by one",
                   name_of(entry.source));
      port_.allow_joining(false);
    }
  }
  return entries.size() == ReceiveBatch::capacity;
}

void UdpReceiver::count_losses() {
  for (size_t socket = 0; socket < drops_.size(); ++socket) {
    const uint32_t drops = port_.sockets[socket].drops();
    const bool has_one_link = socket < links_ && socket + drops_.size() >= links_;
    intake_.count_queue_overflow(has_one_link ? std::optional(socket) : std::nullopt,
                                 drops - std::exchange(drops_[socket], drops));
  }
  const uint64_t failures = std::max(host_fragment_failures(), fragment_failures_);
  intake_.count_fragment_failures(failures - std::exchange(fragment_failures_, failures));
  follow_fragment_limits();
  if (std::chrono::steady_clock::now() >= log_at_) {
    log_losses();
  }
}

void UdpReceiver::follow_fragment_limits() {
  if (const FragmentLimits limits = FragmentLimits::read();
      std::exchange(fragment_limits_, limits) != limits) {
    intake_.allow_fragments(limits.are_safe(config_, readout_), limits.time);
  }
}

void UdpReceiver::log_losses() {
  std::vector<std::string> losses;
  for (size_t count = static_cast<size_t>(LinkCount::samples_lost); count < logged_.size(); ++count) {
    if (count == static_cast<size_t>(LinkCount::samples_unproven)) {
      continue;  // Every start has some.
    }
    uint64_t total = 0;
    for (const LinkHealth& link : health_) {
      total += link.counts[count].value();
    }
    if (const uint64_t rise = total - std::exchange(logged_[count], total); rise > 0) {
      losses.push_back(fmt::format("{} {}", link_count_names[count], rise));
    }
  }
  // The first call only takes note of what earlier processes had counted.
  if (std::exchange(log_at_, std::chrono::steady_clock::now() + log_interval) != Instant{} &&
      !losses.empty()) {
    spdlog::warn("in the last {:g} s: {}", seconds(log_interval), fmt::join(losses, ", "));
  }
}

}  // namespace pluck
