// A small trigger farm. Each worker is a client of its own, and submits decisions until the run ends. One
// more client follows the busy state, so that the workers can pass over busy modules.
//
// Usage: trigger_farm CONFIG NAME WORKERS
#include <fmt/ranges.h>
#include <pluck/client/submit_client.h>
#include <pluck/config/load.h>

#include <atomic>
#include <cstdlib>
#include <future>

namespace {

using namespace pluck;

constexpr Duration decide_every = 10ms;
constexpr int max_workers = 256;

/// The latest busy state, for any thread.
class BusyBoard {
 public:
  void update(const BusyState& state) {
    const std::lock_guard lock(mutex_);
    if (!state_ || state.modules != state_->modules) {
      fmt::print("busy modules: {}\n", state.modules);
      std::fflush(stdout);
    }
    state_ = state;
  }

  bool is_free(ModuleId module) {
    const std::lock_guard lock(mutex_);
    return state_ && state_->phase == RunPhase::running && !state_->everywhere &&
           std::ranges::count(state_->modules, module) == 0;
  }

  bool has_run_ended() {
    const std::lock_guard lock(mutex_);
    return state_ && state_->phase == RunPhase::stopped;
  }

 private:
  std::mutex mutex_;
  std::optional<BusyState> state_;
};

struct Tally {
  std::atomic<uint64_t> saved;
  std::atomic<uint64_t> refused;
  std::atomic<uint64_t> passed_over;
};

Result<> work(const Config& config, const std::string& name, BusyBoard& board, Tally& tally) {
  const auto count = [&](const DecisionEvent& event) {
    tally.saved += event.kind == DecisionEvent::Kind::saved ? 1 : 0;
    tally.refused += event.kind == DecisionEvent::Kind::refused ? 1 : 0;
  };
  const auto client = SubmitClient::start(config, {.on_event = count});
  PLUCK_TRY(client);
  for (uint64_t n = 0; !board.has_run_ended(); ++n, std::this_thread::sleep_for(decide_every)) {
    const ModuleId module(n % config.detector.modules);
    if (!board.is_free(module)) {
      ++tally.passed_over;
      continue;
    }
    const Decision decision{.key = fmt::format("{}-{}", name, n),
                            .t = detector_now(config.links.clock_offset),
                            .before = 40us,
                            .after = 10us,
                            .selector = ListedModules{{module}}};
    (*client)->submit({{n, decision}});
  }
  if (!(*client)->drain()) {
    return tl::unexpected((*client)->lockout().value_or(Error{.message = "the nodes refused this client"}));
  }
  return {};
}

Result<> run_farm(const char* config_file, const char* name, int workers) {
  const Result<Config> config = load_config(config_file);
  PLUCK_TRY(config);
  BusyBoard board;
  const auto watcher =
      SubmitClient::start(*config, {.on_busy_state = [&](const BusyState& state) { board.update(state); }});
  PLUCK_TRY(watcher);
  if (!(*watcher)->wait_for_leader(std::chrono::steady_clock::now() + 30s)) {
    return tl::unexpected((*watcher)->lockout().value_or(Error{.message = "no leader answers"}));
  }
  Tally tally;
  std::vector<std::future<Result<>>> results;
  for (int i = 0; i < workers; ++i) {
    results.push_back(std::async(
        std::launch::async, [&, i] { return work(*config, fmt::format("{}{}", name, i), board, tally); }));
  }
  for (std::future<Result<>>& result : results) {
    PLUCK_TRY(result.get());
  }
  fmt::print("{} saved, {} refused, {} passed over\n", tally.saved.load(), tally.refused.load(),
             tally.passed_over.load());
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  const int workers = argc == 4 ? std::atoi(argv[3]) : 0;
  if (workers < 1 || workers > max_workers) {
    fmt::print(stderr, "Usage: trigger_farm CONFIG NAME WORKERS, with 1 to {} workers\n", max_workers);
    return 2;
  }
  const Result<> result = run_farm(argv[1], argv[2], workers);
  if (!result) {
    fmt::print(stderr, "trigger_farm: {}\n", result.error().message);
  }
  return result ? 0 : 1;
}
