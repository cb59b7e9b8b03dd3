#include "ring/link_rings.h"

#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "core/standard_streams.h"
#include "ring/source_lock.h"

namespace pluck {
namespace {

/// A readout node that is only being restarted is back sooner.
constexpr Duration unread_limit = 2s;

/// So that a write of this thread's, or of one that it starts, to a pipe that nobody reads does not end the
/// source.
void block_sigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Result<std::unique_ptr<SharedFile>> open_for_writing(const Config& config, uint32_t readout,
                                                     const RingLayout& layout,
                                                     const LinkRings::Options& options) {
  Result<std::unique_ptr<SharedFile>> opened = SharedFile::open(config, readout, layout);
  PLUCK_TRY(opened);
  SharedFile& file = **opened;
  PLUCK_TRY(file.become_writer());
  PLUCK_TRY(file.fault_in(options.fault_in_threads));
  PLUCK_TRY(attach_block(file.memory(), layout.size, layout.identity));
  layout.pace.in(file.memory()).front() = options.pace.count();
  return opened;
}

/// Keeps a source on the rings that its readout node reads.
class LinkRings::Keeper {
 public:
  Keeper(const Config& config, uint32_t readout, const Options& options)
      : config_(config),
        readout_(readout),
        options_(options),
        rings_(RingLayout(config, readout)),
        holds_(HoldLayout(config, rings_.layout())) {}

  Result<> start() {
    PLUCK_TRY(check_reader(config_, readout_, rings_.layout()));
    PLUCK_TRY(lock_.take(config_, readout_));
    PLUCK_TRY(attach());
    file_->keep_with_holds();
    file_->offer_holds(rings_.layout(), holds_);
    thread_ = std::jthread([this](const std::stop_token& stop) { keep(stop); });
    return {};
  }

  const CurrentRings& rings() const { return rings_; }
  const CurrentHolds& holds() const { return holds_; }
  Result<> verdict() const {
    const std::lock_guard lock(mutex_);
    return verdict_;
  }

 private:
  const Node& node() const { return config_.nodes_of(Role::readout)[readout_]; }

  Result<> attach() {
    Result<std::unique_ptr<SharedFile>> opened =
        open_for_writing(config_, readout_, rings_.layout(), options_);
    PLUCK_TRY(opened);
    PLUCK_TRY((*opened)->announce_writing());
    file_ = std::move(*opened);
    rings_.replace({file_->memory(), file_});
    return {};
  }

  /// Rings that have lost their name, their claims and all their other users were ended by `pluck down`, and
  /// their memory is needed for the next ones.
  Result<> follow() {
    if (file_ && !(file_->is_shared() ? file_->keep_with_holds() : file_->keep_if_claimed(holds_.layout()))) {
      rings_.replace({.memory = file_->memory(), .owner = file_, .is_released = true});
      std::exchange(file_, nullptr)->release();
    }
    if (!file_ && rings_exist(config_, readout_, rings_.layout())) {
      PLUCK_TRY(attach());
    }
    if (file_) {
      file_->offer_holds(rings_.layout(), holds_);
    }
    return check_reader(config_, readout_, rings_.layout());
  }

  void keep(const std::stop_token& stop) {
    block_sigpipe();
    std::condition_variable_any stopped;
    for (Instant read_at = std::chrono::steady_clock::now(); !stop.stop_requested();) {
      const Result<> verdict = follow();
      const Instant now = std::chrono::steady_clock::now();
      if (file_ && file_->is_read_by(node())) {
        read_at = now;
        say("");
      } else if (!verdict) {
        say(verdict.error().message);
      } else if (now - read_at > unread_limit) {
        say(fmt::format("{} is not running on this host with cluster.dir {}", node().name,
                        config_.dir.native()));
      }
      std::unique_lock lock(mutex_);
      verdict_ = verdict;
      stopped.wait_for(lock, stop, ring_check_interval, [] { return false; });
    }
  }

  /// A pipe or a terminal that nobody reads must not stop this thread, so each notice has its own. While one
  /// waits, the next is left to a later round. It avoids stdio, whose lock the source needs at its exit.
  void say(const std::string& trouble) {
    if (trouble == said_ || !notice_.expired()) {
      return;
    }
    auto line = std::make_shared<const std::string>(
        trouble.empty() ? fmt::format("pluck: {} reads these samples now\n", node().name)
                        : fmt::format("pluck: error: nobody reads these samples: {}\n", trouble));
    notice_ = line;
    try {
      std::thread([line] { std::ignore = ::write(STDERR_FILENO, line->data(), line->size()); }).detach();
      said_ = trouble;
    } catch (const std::system_error&) {
      notice_.reset();  // There is no thread to be had just now.
    }
  }

  Config config_;
  uint32_t readout_;
  Options options_;
  SourceLock lock_;
  CurrentRings rings_;
  CurrentHolds holds_;
  std::shared_ptr<SharedFile> file_;
  std::string said_;
  std::weak_ptr<const std::string> notice_;  ///< While it is being written.
  mutable std::mutex mutex_;
  Result<> verdict_;
  std::jthread thread_;
};

Result<LinkRings> LinkRings::open(const Config& config, uint32_t readout, const Options& options) {
  if (readout >= config.nodes_of(Role::readout).size()) {
    return bad_input("there is no readout-{}", readout);
  }
  occupy_closed_streams();
  auto keeper = std::make_unique<Keeper>(config, readout, options);
  PLUCK_TRY(keeper->start());
  return LinkRings(std::move(keeper));
}

LinkRings::LinkRings(std::unique_ptr<Keeper> keeper) : keeper_(std::move(keeper)) {}
LinkRings::LinkRings(LinkRings&& other) noexcept = default;
LinkRings& LinkRings::operator=(LinkRings&& other) noexcept = default;
LinkRings::~LinkRings() = default;

RingWriter LinkRings::writer(size_t index) const {
  PLUCK_CHECK(index < links().size());
  return {keeper_->rings(), index, &keeper_->holds()};
}

Result<> LinkRings::check() const {
  return keeper_->verdict();
}

const RingLayout& LinkRings::layout() const {
  return keeper_->rings().layout();
}

}  // namespace pluck
