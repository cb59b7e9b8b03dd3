#include "bench/bench.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <cstring>
#include <fstream>

#include "bench/cleanup.h"
#include "config/load.h"
#include "launch/down.h"
#include "launch/up.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

void warn_of(const Result<>& result) {
  if (!result) {
    spdlog::warn("while cleaning up: {}", result.error().message);
  }
}

/// Whoever has asked the program to end is waiting, so it does not wait long.
Result<> stop_run_at_exit(const Config& config, RunNumber run) {
  constexpr Duration patience = 5s;
  const Result<std::unique_ptr<Client>> client = Client::connect(config, patience);
  PLUCK_TRY(client);
  const Result<bool> has_stopped = stop_run(**client, run, patience);
  PLUCK_TRY(has_stopped);
  return *has_stopped ? Result<>() : failure("run {} takes no more triggers, but some are unsaved", run);
}

/// A cluster in a folder of its own.
class Scratch {
 public:
  explicit Scratch(ScratchCluster cluster) : cluster_(std::move(cluster)) {}

  const Config& config() const { return config_; }
  void keep_logs() { keep_logs_ = true; }

  Result<> start() {
    const Result<std::string> text = config_text_replaying(cluster_.profile, cluster_.waveform);
    PLUCK_TRY(text);
    std::string folder = fs::absolute(cluster_.parent / "pluck-bench-XXXXXX");
    if (mkdtemp(folder.data()) == nullptr) {
      return bad_input("cannot make a folder in {}: {}", cluster_.parent.native(), std::strerror(errno));
    }
    folder_ = folder;
    const fs::path file = folder_ / "pluck.toml";
    if (!(std::ofstream(file) << *text << std::flush)) {
      return failure("cannot write {}: {}", file.native(), std::strerror(errno));
    }
    PLUCK_TRY(load_config(file).map([&](Config config) { config_ = std::move(config); }));
    PLUCK_TRY(Host::find(config_).map([&](Host host) { host_ = std::move(host); }));
    return start_supervisor(*host_, {.config_file = file}).map([](pid_t /*supervisor*/) {});
  }

  Result<> await_ready() const {
    // The rest of the message is advice for a cluster that stays up.
    return wait_until_ready(*host_, folder_ / "pluck.toml", default_start_limit, [] { return false; })
        .map_error([](Error error) {
          error.message = error.message.substr(0, error.message.find('\n'));
          return error;
        });
  }

  void remove() const {
    if (folder_.empty()) {
      return;
    }
    if (host_) {
      warn_of(bring_down(*host_, {.stop_run = false, .limit = 0s, .force = true}));
    }
    std::error_code ignored;
    if (cluster_.keep_data) {
      spdlog::info("the cluster is kept in {}", folder_.native());
    } else if (keep_logs_) {
      for (const Node& node : config_.nodes) {
        fs::remove_all(node.dir, ignored);
      }
      spdlog::info("the nodes' logs are kept in {}", log_dir(config_).native());
    } else {
      fs::remove_all(folder_, ignored);
    }
  }

 private:
  ScratchCluster cluster_;
  fs::path folder_;
  Config config_;
  std::optional<Host> host_;
  std::atomic<bool> keep_logs_ = false;
};

Result<Figures> trial_in_new_run(const Config& config, const TrialOptions& options) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  return (*client)->start_run().and_then(
      [&](RunNumber run) { return run_trial(config, **client, run, options); });
}

}  // namespace

Result<Figures> bench_on_scratch_cluster(const ScratchCluster& cluster, const TrialOptions& options) {
  Scratch scratch(cluster);
  Cleanup cleanup;
  PLUCK_TRY(cleanup.uninterrupted([&] {
    cleanup.on_exit([&] { scratch.remove(); });
    return scratch.start();
  }));
  Result<Figures> figures =
      scratch.await_ready().and_then([&] { return trial_in_new_run(scratch.config(), options); });
  if (figures) {
    figures->profile = cluster.profile.name;
    figures->own_cluster = true;
  }
  if (!figures || !figures->failed_checks().empty()) {
    scratch.keep_logs();
  }
  return figures;
}

Result<Figures> bench_on_running_cluster(const fs::path& config_file, const TrialOptions& options) {
  const Result<Config> config = load_config(config_file);
  PLUCK_TRY(config);
  const Result<std::unique_ptr<Client>> client = Client::connect(*config);
  PLUCK_TRY(client);
  // Waits for a leader while Ctrl-C still works at once.
  PLUCK_TRY((*client)->head());

  Cleanup cleanup;
  const Result<RunNumber> run = cleanup.uninterrupted([&] {
    return (*client)->start_run().map([&](RunNumber started) {
      cleanup.on_exit([&config, started] { warn_of(stop_run_at_exit(*config, started)); });
      return started;
    });
  });
  PLUCK_TRY(run);
  return run_trial(*config, **client, *run, options).map([&](Figures figures) {
    cleanup.on_exit([] {});  // The trial has stopped its run.
    figures.profile = config_file;
    return figures;
  });
}

}  // namespace pluck
