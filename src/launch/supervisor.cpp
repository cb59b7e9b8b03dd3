#include "launch/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "config/copy_watch.h"
#include "config/load.h"
#include "config/outside_plan.h"
#include "format/configuration.h"
#include "launch/badge.h"
#include "launch/copy_keeping.h"
#include "launch/process.h"
#include "launch/process_lock.h"
#include "launch/recall.h"
#include "launch/ring_keeper.h"
#include "launch/successor.h"

namespace pluck {
namespace {

constexpr timespec tick{.tv_nsec = 200'000'000};
constexpr Duration first_back_off = 100ms;
constexpr Duration longest_back_off = 5s;
/// A node that has run for this long was healthy, and restarts at once.
constexpr Duration healthy_life = 2s;
constexpr Duration log_check_period = 2s;

Instant now() {
  return std::chrono::steady_clock::now();
}

/// Copies and truncates, because the writer keeps the file open. It appends, so it goes on at the new end.
void trim_log(const std::filesystem::path& log) {
  std::error_code error;
  if (std::filesystem::file_size(log, error) > max_log_bytes && !error) {
    std::filesystem::copy_file(log, log.native() + ".1", std::filesystem::copy_options::overwrite_existing,
                               error);
    std::filesystem::resize_file(log, 0, error);
  }
}

class Supervisor {
 public:
  Supervisor(const Host& host, const Launcher& launcher)
      : host_(host),
        launcher_(launcher),
        rings_(host),
        recalls_(host),
        copy_(host.config().dir, launcher.config_file) {
    for (const Node* node : host.nodes()) {
      add_slot(*node);
    }
    // The few nodes that take longest to be ready go before the thousands.
    std::ranges::stable_partition(slots_, [](const Slot& slot) { return slot.node.role > Role::readout; });
  }

  void step() {
    reap();
    if (copy_.look() && copy_.config() && shape_of(*copy_.config()) == shape_) {
      take_up(*copy_.config());
    }
    rings_.step(now());
    for (Slot& slot : slots_) {
      if (slot.node.is_spare && recalls_.is_dismissed(slot.node) && end_node(slot)) {
        spdlog::info("{} is spare, and the cluster does without it", slot.node.name);
        slot.wanted = true;
      } else if (slot.wanted && !slot.child && now() >= slot.due && recalls_.is_wanted(slot.node)) {
        start_if_dead(slot);
      }
    }
    if (now() >= logs_due_) {
      logs_due_ = now() + log_check_period;
      trim_log(log_file(host_.config(), host_.supervisor()));
      for (const Slot& slot : slots_) {
        trim_log(slot.log);
      }
    }
  }

  void start_dead_nodes() {
    for (Slot& slot : slots_) {
      slot.wanted = !slot.child || launcher_.restart;
      slot.due = now();
    }
  }

  void end_nodes() { std::ranges::for_each(slots_, end_node); }

  void restart_all_but_links() {
    for (Slot& slot : slots_) {
      if (slot.node.role != Role::link && end_node(slot)) {
        slot.wanted = true;
      }
    }
  }

  /// Nodes are crash-only, so there is nothing to gain from asking them first.
  void end_children() {
    for (const Slot& slot : slots_) {
      if (slot.child) {
        kill(*slot.child, SIGKILL);
      }
    }
    wait_until(
        [] {
          pid_t ended = 0;
          while ((ended = waitpid(-1, nullptr, WNOHANG)) > 0) {
          }
          return ended < 0;
        },
        10s);
  }

 private:
  struct Slot {
    Node node;
    std::filesystem::path lock;
    std::filesystem::path log;
    std::optional<pid_t> child;
    bool wanted = true;
    Instant started;
    Instant due;
    Duration back_off{};
  };

  /// Whoever started it. False if it was not running.
  static bool end_node(const Slot& slot) {
    const std::optional<pid_t> pid = slot.child ? slot.child : lock_holder(slot.lock);
    return pid && kill(*pid, SIGKILL) == 0;
  }

  void add_slot(const Node& node) {
    slots_.push_back({node, lock_file(host_.config(), node.name), log_file(host_.config(), node.name)});
  }

  /// Spares, and nodes outside the plan, come and go with the settings.
  void take_up(const Config& config) {
    for (Slot& slot : slots_) {
      const std::optional<NodeId> id = config.find_node(slot.node.name);
      slot.node.is_spare = id && config.node(*id).is_spare;
    }
    recalls_.follow_spares(std::ranges::any_of(
        config.nodes, [&](const Node& node) { return node.is_spare && node.host == host_.name(); }));
    std::erase_if(slots_, [&](const Slot& slot) {
      const bool has_left = slot.node.role > last_of(Role{}) && !config.find_node(slot.node.name);
      if (has_left) {
        end_node(slot);
      }
      return has_left;
    });
    // An earlier supervisor may have ended before it saw them leave.
    for (const Node& node : nodes_outside_plan(config)) {
      if (node.host == host_.name() && !config.find_node(node.name)) {
        end_node({.lock = lock_file(host_.config(), node.name)});
      }
    }
    for (const Node& node : std::span(config.nodes).subspan(config.planned_nodes().size())) {
      const auto is_its = [&](const Slot& slot) { return slot.node.name == node.name; };
      if (node.host == host_.name() && std::ranges::none_of(slots_, is_its)) {
        add_slot(node);
      }
    }
  }

  void reap() {
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (const auto slot = std::ranges::find(slots_, pid, &Slot::child); slot != slots_.end()) {
        spdlog::warn("{} {}; its log is {}", slot->node.name, describe_exit(status), slot->log.native());
        slot->child.reset();
        back_off(*slot);
      }
    }
  }

  static void back_off(Slot& slot) {
    const bool was_healthy = now() - slot.started >= healthy_life;
    slot.back_off = was_healthy ? 0s : std::clamp(2 * slot.back_off, first_back_off, longest_back_off);
    slot.due = now() + slot.back_off;
  }

  void start_if_dead(Slot& slot) {
    // Without restarts this is the only look, so a node that is still dying must count as dead.
    slot.wanted = launcher_.restart;
    if (launcher_.restart ? lock_holder(slot.lock) : living_lock_holder(slot.lock)) {
      return;
    }
    rings_.keep_for(slot.node);
    slot.started = now();
    const Result<pid_t> child =
        spawn({launcher_.program, "node", slot.node.name, "-c", launcher_.config_file}, slot.log);
    if (child) {
      slot.child = *child;
    } else {
      spdlog::error("{}: {}", slot.node.name, child.error().message);
      slot.wanted = true;
      back_off(slot);
    }
  }

  const Host& host_;
  const Launcher& launcher_;
  RingKeeper rings_;
  RecallWatch recalls_;
  CopyWatch copy_;
  Checksum shape_ = shape_of(host_.config());
  std::vector<Slot> slots_;
  Instant logs_due_;
};

/// True if the host's plan has been replaced, and false if the supervisor is to end.
bool supervise_until_change(const Host& host, const Launcher& launcher, const sigset_t& signals) {
  Supervisor supervisor(host, launcher);
  std::atomic<Misstarted> misstarted = Misstarted::all;
  const std::jthread follower = follow_leader(host, launcher.config_file, [&](Misstarted nodes) {
    misstarted = nodes;
    kill(getpid(), SIGUSR2);
  });
  for (int signal = 0; signal != SIGTERM; signal = sigtimedwait(&signals, nullptr, &tick)) {
    if (signal == SIGUSR1 && launcher.attached && is_replaced(getpid())) {
      return false;  // The `up` of release 972fa891 only signals it, when that release is put back.
    }
    if (signal == SIGUSR1) {
      supervisor.start_dead_nodes();
    } else if (signal == SIGUSR2 && misstarted == Misstarted::all_but_links) {
      supervisor.restart_all_but_links();
    } else if (signal == SIGUSR2) {
      supervisor.end_nodes();
      supervisor.end_children();
      return true;
    }
    supervisor.step();
  }
  supervisor.end_children();
  return false;
}

}  // namespace

std::filesystem::path attachment_lock(const Host& host) {
  return lock_file(host.config(), host.supervisor()).replace_extension(".attached");
}

Result<> supervise(const Host& host, const Launcher& launcher) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGCHLD, SIGTERM, SIGUSR1, SIGUSR2}) {
    sigaddset(&signals, signal);
  }
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  // So that an etcd whose node has died leaves no zombie.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (launcher.attached) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    PLUCK_TRY(hold_lock(attachment_lock(host)));
  }
  PLUCK_TRY(hold_lock_of(host.config(), host.supervisor()));

  wear_badge(host.supervisor(), launcher.config_file, host.config());
  if (std::ranges::none_of(host.nodes(),
                           [&](const Node* node) { return pid_of(host.config(), *node).has_value(); })) {
    catch_up(host, launcher.config_file);
  }
  for (Result<Config> config = host.config();; config = load_config(launcher.config_file)) {
    PLUCK_TRY(config);
    const Result<Host> present = Host::find(*config, host.name());
    PLUCK_TRY(present);
    if (!supervise_until_change(*present, launcher, signals)) {
      return {};
    }
  }
}

}  // namespace pluck
