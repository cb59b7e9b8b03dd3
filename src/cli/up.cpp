// pluck up, pluck down, and the hidden command that `up` runs as the supervisor.
#include "launch/up.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "cli/command_line.h"
#include "launch/down.h"
#include "launch/process.h"
#include "launch/systemd.h"

namespace pluck {
namespace {

struct UpOptions {
  bool detach = false;
  bool no_restart = false;
  bool attached = false;
  double timeout_s = seconds(default_start_limit);
};

void announce(const Host& host) {
  const auto is_in_service = [&](const Node* node) { return !is_left_out(host.config(), *node); };
  const auto count = std::ranges::count_if(host.nodes(), is_in_service);
  fmt::print(stderr, "{} {} in {}\n`pluck monitor` prints the web page's address.\n", count,
             count == 1 ? "node is ready. Its log is" : "nodes are ready. Their logs are",
             log_dir(host.config()).native());
}

Result<> stay_up(const Host& host, const Launcher& launcher, Duration limit) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) {
    sigaddset(&signals, signal);
  }
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {  // Under nohup it stays ignored.
    sigaddset(&signals, SIGHUP);
  }
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  const Result<pid_t> supervisor = start_supervisor(host, launcher, true);
  PLUCK_TRY(supervisor);

  bool asked_to_stop = false;
  const auto is_over = [&](timespec wait) {
    const int signal = sigtimedwait(&signals, nullptr, &wait);
    asked_to_stop = asked_to_stop || (signal > 0 && signal != SIGCHLD);
    return asked_to_stop || has_ended(*supervisor);
  };
  const Result<> ready = wait_until_ready(host, limit, [&] { return is_over({}); });
  if (ready) {
    announce(host);
  } else if (!is_over({})) {
    fmt::print(stderr, "pluck: {}\n", ready.error().message);
  }
  // Also if some nodes are not ready: systemd would stop the others, which `pluck retire` needs.
  notify_systemd();
  while (!is_over({.tv_sec = 3600})) {
  }
  if (asked_to_stop) {
    // One host of many may stop, as for a reboot, without ending the run.
    return bring_down(host, {.stop_run = host.is_whole_cluster()});
  }
  int status = 0;
  waitpid(*supervisor, &status, 0);
  if (status != 0) {
    return failure("the supervisor {}, as when another `pluck up` takes over; the nodes run on",
                   describe_exit(status));
  }
  return {};
}

void describe_up(CommandLine& line) {
  auto options = std::make_shared<UpOptions>();
  const auto launcher = [options, &line] {
    return Launcher{.config_file = line.config_file(), .restart = !options->no_restart};
  };

  CLI::App& up = line.add("up", "Start this host's nodes", [=, &line](const Config& config) -> Result<> {
    const Result<Host> host = Host::find(config, line.host());
    PLUCK_TRY(host);
    if (!options->detach) {
      return stay_up(*host, launcher(), from_seconds(options->timeout_s));
    }
    return bring_up(*host, launcher(), from_seconds(options->timeout_s)).map([&] { announce(*host); });
  });
  up.add_flag("-d,--detach", options->detach, "Return once they are ready, and leave them running");
  up.add_flag("--no-restart", options->no_restart, "Leave dead nodes dead");
  up.add_option("--timeout", options->timeout_s, "Seconds to wait for them to be ready")
      ->check(within(0, 1e6))
      ->capture_default_str();

  CLI::App& supervisor = line.add("supervise", "Run as the supervisor", [=, &line](const Config& config) {
    if (options->attached) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
    }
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
  auto timeout_s = std::make_shared<double>(seconds(DownOptions{}.limit));
  CLI::App& down = line.add(
      "down", "Stop an open run and this host's nodes, and free the rings", [=, &line](const Config& config) {
        return Host::find(config, line.host()).and_then([&](const Host& host) {
          return bring_down(
              host,
              {.stop_run = !*keep_run, .limit = from_seconds(*timeout_s), .config_file = line.config_file()});
        });
      });
  down.add_flag("--keep-run", *keep_run, "Leave the run open, as when one host of many goes down");
  down.add_option("--timeout", *timeout_s, "Seconds to wait for the accepted triggers to be saved")
      ->check(within(0, 1e6))
      ->capture_default_str();
}

const Registration up_registration(describe_up);
const Registration down_registration(describe_down);

}  // namespace
}  // namespace pluck
