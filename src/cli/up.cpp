// pluck up, pluck down, and the hidden command that `up` runs as the supervisor.
#include "launch/up.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/command_line.h"
#include "config/host_copy.h"
#include "config/in_force.h"
#include "core/wording.h"
#include "launch/copy_keeping.h"
#include "launch/down.h"
#include "launch/process.h"
#include "launch/successor.h"
#include "launch/systemd.h"

namespace pluck {
namespace {

struct UpOptions {
  bool detach = false;
  bool no_restart = false;
  bool attached = false;
  bool resumes =
      false;  ///< It takes the place of a `pluck up` in the foreground, or with `detach` only could.
  double timeout_s = seconds(default_start_limit);
};

void announce(const Host& host) {
  const auto is_in_service = [&](const Node* node) { return !is_left_out(host.config(), *node); };
  const auto count = std::ranges::count_if(host.nodes(), is_in_service);
  fmt::print(stderr, "{} {} in {}\n`pluck monitor` prints the web page's address.\n", count,
             count == 1 ? "node is ready. Its log is" : "nodes are ready. Their logs are",
             log_dir(host.config()).native());
  if (const size_t stale = count_nodes_of_other_program(host); stale > 0) {
    fmt::print(stderr, "The supervisor has another version than {}. `pluck restart --here` changes that.\n",
               counted(stale, "node"));
  }
}

bool succeeds(const std::vector<std::string>& command) {
  const Result<pid_t> pid = spawn(command, "/dev/null");
  if (pid && !wait_until([&] { return has_ended(*pid); }, 10s)) {
    kill(*pid, SIGKILL);
  }
  int status = 0;
  return pid && waitpid(*pid, &status, 0) == *pid && status == 0;
}

/// `pluck up` in the foreground. A service manager ends all the nodes when it exits, so it outlasts its
/// supervisor, and exits only when it is told to or after `pluck down`.
class Foreground {
 public:
  Foreground(const Host& host, Launcher launcher) : host_(host), launcher_(std::move(launcher)) {
    launcher_.attached = true;
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) {
      sigaddset(&signals_, signal);
    }
    if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {  // Under nohup it stays ignored.
      sigaddset(&signals_, SIGHUP);
    }
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
    std::signal(SIGPIPE, SIG_IGN);
  }

  Result<> run(LaunchLock& lock, Duration limit) {
    PLUCK_TRY(supervise_host(host_));
    lock.release();
    const Result<> ready = wait_until_ready(host_, launcher_.config_file, limit, [&] { return is_over({}); });
    if (ready) {
      announce(host_);
    } else if (!is_over({})) {
      fmt::print(stderr, "pluck: {}\n", ready.error().message);
    }
    // Also if some nodes are not ready: systemd would stop the others, which `pluck retire` needs.
    notify_systemd();
    return keep_watch();
  }

  /// It starts a supervisor whenever there is none.
  Result<> keep_watch() {
    for (timespec wait{}; !is_over(wait); wait.tv_sec = 1) {
    }
    if (!is_asked_to_stop_) {
      return {};
    }
    // One host of many may stop, as for a reboot, without ending the run.
    return with_present_host([&](const Host& host) {
      return bring_down(host, {.stop_run = host.is_whole_cluster(), .config_file = launcher_.config_file});
    });
  }

 private:
  Result<> supervise_host(const Host& host) {
    return start_supervisor(host, launcher_).map([&](pid_t pid) { supervisor_ = pid; });
  }

  bool is_over(timespec wait) {
    const int signal = sigtimedwait(&signals_, nullptr, &wait);
    is_asked_to_stop_ = is_asked_to_stop_ || (signal > 0 && signal != SIGCHLD);
    if (!is_asked_to_stop_ && !is_down_ && has_ended(supervisor_)) {
      if (int status = 0;
          supervisor_ > 0 && waitpid(supervisor_, &status, WNOHANG) == supervisor_ && status != 0) {
        spdlog::warn("the supervisor {}", describe_exit(status));
      }
      become_installed_program();
      replace_supervisor().map_error([](const Error& error) { spdlog::error("{}", error.message); });
    }
    return is_asked_to_stop_ || is_down_;
  }

  /// Only once that has shown that it can go on from here, since its failure would end every node.
  void become_installed_program() const {
    std::vector<std::string> command{launcher_.program,
                                     "up",
                                     "--resume",
                                     "--host",
                                     host_.name(),
                                     "-c",
                                     std::filesystem::absolute(launcher_.config_file)};
    if (!launcher_.restart) {
      command.emplace_back("--no-restart");
    }
    std::vector<std::string> trial = command;
    trial.emplace_back("--detach");
    if (!runs_other_than(getpid(), launcher_.program) || !succeeds(trial)) {
      return;
    }
    spdlog::info("{} has been replaced; going on as that version", launcher_.program.native());
    if (sigismember(&signals_, SIGHUP) == 1) {
      std::signal(SIGHUP, SIG_DFL);
    }
    std::vector<char*> arguments(command.size() + 1);
    std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
    execv(arguments.front(), arguments.data());
  }

  /// It first waits for the `pluck down` that may have ended it.
  Result<> replace_supervisor() {
    const Config& config = host_.config();
    const Result<LaunchLock> lock =
        LaunchLock::take(config.dir, LaunchLock::Purpose::start, default_start_limit);
    PLUCK_TRY(lock);
    is_down_ = std::ranges::none_of(host_.nodes(),
                                    [&](const Node* node) { return pid_of(config, *node).has_value(); });
    return is_down_ ? Result<>() : with_present_host([&](const Host& host) { return supervise_host(host); });
  }

  /// The supervisor may have taken up another configuration since the start.
  Result<> with_present_host(const std::function<Result<>(const Host&)>& work) const {
    const std::optional<HostCopy> copy = copy_in_force(host_.config().dir, launcher_.config_file);
    return Host::find(copy ? copy->config : host_.config(), host_.name()).and_then(work);
  }

  const Host& host_;
  Launcher launcher_;
  sigset_t signals_{};
  pid_t supervisor_ = 0;
  bool is_asked_to_stop_ = false;
  bool is_down_ = false;
};

void warn_of_edits(const Config& config, const std::filesystem::path& file) {
  // The leader is asked only if need be. Another host may have applied the edits.
  if (const auto edits =
          describe_edits(config, file, false) ? describe_edits(config, file, true) : std::nullopt) {
    spdlog::warn("{}", *edits);
  }
}

Result<> bring_up(const Config& found, const std::string& host_name, const Launcher& launcher,
                  const UpOptions& options) {
  const Duration limit = from_seconds(options.timeout_s);
  const Result<Host> present = Host::find(found, host_name);
  if (options.resumes) {
    PLUCK_TRY(present);
    return options.detach ? Result<>() : Foreground(*present, launcher).keep_watch();
  }
  PLUCK_TRY(present ? renew_attached_supervisor(*present, launcher) : Result<>());
  Result<Start> start = begin_start(found.dir, launcher.config_file, limit);
  PLUCK_TRY(start);
  warn_of_edits(start->config, launcher.config_file);
  const Result<Host> host = Host::find(start->config, host_name);
  PLUCK_TRY(host);
  if (!options.detach) {
    return Foreground(*host, launcher).run(start->lock, limit);
  }
  PLUCK_TRY(start_supervisor(*host, launcher));
  start->lock.release();
  return wait_until_ready(*host, launcher.config_file, limit, [&] { return !stays_supervised(*host); })
      .map([&] { announce(*host); });
}

void describe_up(CommandLine& line) {
  auto options = std::make_shared<UpOptions>();
  const auto launcher = [options, &line] {
    return Launcher{
        .config_file = line.config_file(), .restart = !options->no_restart, .attached = options->attached};
  };

  CLI::App& up = line.add("up", "Start this host's nodes", [=, &line](const Config& config) {
    return bring_up(config, line.host(), launcher(), *options);
  });
  up.add_flag("-d,--detach", options->detach, "Return once they are ready, and leave them running");
  up.add_flag("--no-restart", options->no_restart, "Leave dead nodes dead");
  up.add_flag("--resume", options->resumes)->group("");
  up.add_option("--timeout", options->timeout_s, "Seconds to wait for them to be ready")
      ->check(within(0, 1e6))
      ->capture_default_str();

  CLI::App& supervisor = line.add("supervise", "Run as the supervisor", [=, &line](const Config& config) {
    return Host::find(config, line.host()).and_then([&](const Host& host) {
      return supervise(host, launcher());
    });
  });
  supervisor.group("");
  supervisor.add_flag("--no-restart", options->no_restart);
  supervisor.add_flag("--attached", options->attached);
}

void describe_down(CommandLine& line) {
  auto keep_run = std::make_shared<bool>();
  auto force = std::make_shared<bool>();
  auto has_timeout = std::make_shared<bool>();
  auto timeout_s = std::make_shared<double>(seconds(DownOptions{}.limit));
  CLI::App& down = line.add("down", "Stop an open run and this host's nodes, and free the rings",
                            [=, &line](const Config& config) {
                              return Host::find(config, line.host()).and_then([&](const Host& host) {
                                return bring_down(host, {.stop_run = !*keep_run,
                                                         .limit = from_seconds(*timeout_s),
                                                         .outlasts_dumps = !*has_timeout,
                                                         .force = *force,
                                                         .config_file = line.config_file()});
                              });
                            });
  down.add_flag("--keep-run", *keep_run, "Leave the run open, as when one host of many goes down");
  down.add_flag("--force", *force, "Go on when the time has run out, and lose those triggers' samples");
  down.add_option("--timeout", *timeout_s, "Seconds to wait for the accepted triggers to be saved")
      ->each([has_timeout](const std::string& /*value*/) { *has_timeout = true; })
      ->check(within(0, 1e6))
      ->capture_default_str();
}

const Registration up_registration(describe_up);
const Registration down_registration(describe_down);

}  // namespace
}  // namespace pluck
