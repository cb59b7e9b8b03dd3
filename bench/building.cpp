// Measures building alone, in bytes for each CPU-second: the links and readout nodes of `deep`, and builders
// that drop their packs. Each is a process. Choose the cores with taskset.
#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "builder/ring_mapper.h"
#include "config/load.h"
#include "config/profiles.h"
#include "core/heap.h"
#include "dropping_builder.h"
#include "launch/process.h"
#include "link/run.h"
#include "net/credentials.h"
#include "net/socket_world.h"
#include "readout/run.h"
#include "ring/ring_files.h"

namespace pluck {
namespace {

constexpr Duration start_limit = 120s;
constexpr Duration warm_up = 2s;

struct Options {
  Profile profile = *find_profile("deep");
  double seconds = 10;
  int64_t window_us = 100;
  int64_t spacing_us = 101;
  bool over_tcp = false;
  std::filesystem::path waveform;
};

struct Child {
  Role role;
  pid_t pid = 0;
};

struct Reading {
  Instant at;
  uint64_t bytes = 0;
  uint64_t faulty_packs = 0;
  std::map<Role, double> cpu_s;
};

Result<> run_node(const Config& config, const Node& node, const Options& options, BuildingCounts& counts) {
  if (node.role != Role::builder) {
    return node.role == Role::link ? run_link(config, node) : run_readout(config, node);
  }
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  const BuildingLoad load{options.window_us * 1us, options.spacing_us * 1us};
  std::optional<RingMapper> mapper;
  const FindRings find_rings = options.over_tcp ? FindRings{} : mapper.emplace(config, node).finder();
  for (const Node& readout : config.nodes_of(Role::readout)) {
    wait_until([&] { return !find_rings || find_rings(readout.index); }, start_limit);
  }
  ++counts.started_builders;
  Node self = node;
  self.host = options.over_tcp ? "another" : node.host;
  (*world)->run(*make_dropping_builder(**world, config, self, load, counts, find_rings));
  return {};
}

Child start(const Config& config, const Node& node, const Options& options, BuildingCounts& counts) {
  const pid_t pid = ::fork();
  PLUCK_CHECK(pid >= 0);
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    set_up_heap(node.role);
    ::prctl(PR_SET_NAME, std::string(name_of(node.role)).c_str());
    if (const Result<> ran = run_node(config, node, options, counts); !ran) {
      fmt::print(stderr, "{}: {}\n", node.name, ran.error().message);
    }
    ::_exit(1);
  }
  return {node.role, pid};
}

Result<Reading> read(std::span<const Child> children, const BuildingCounts& counts) {
  Reading reading{std::chrono::steady_clock::now(), counts.bytes, counts.faulty_packs};
  for (const Child& child : children) {
    clockid_t clock{};
    timespec used{};
    if (!is_alive(child.pid) || ::clock_getcpuclockid(child.pid, &clock) != 0 ||
        ::clock_gettime(clock, &used) != 0) {
      return failure("a {} process has ended", name_of(child.role));
    }
    reading.cpu_s[child.role] += seconds(used.tv_sec * 1s + used.tv_nsec * 1ns);
  }
  return reading;
}

void print(const Reading& first, const Reading& last) {
  const double length = seconds(last.at - first.at);
  const double gigabytes = static_cast<double>(last.bytes - first.bytes) / 1e9;
  double all_cpu_s = 0;
  for (const auto& [role, so_far] : last.cpu_s) {
    const double cpu_s = so_far - first.cpu_s.at(role);
    fmt::print("{} {:.2f} cores, ", name_of(role), cpu_s / length);
    all_cpu_s += role == Role::link ? 0 : cpu_s;
  }
  fmt::print("{:.2f} GB/s, {:.2f} GB per CPU-second without the links\n", gigabytes / length,
             gigabytes / all_cpu_s);
}

/// Whether the links write, and the readout nodes have faulted their rings in.
bool is_settled(const Config& config, std::span<const Child> children) {
  const auto is_writing = [&](const Node& node) { return link_is_writing(config, node.index); };
  const auto is_faulting_in = [&](const Child& child) {
    uint64_t pages = 0;
    std::ifstream(fmt::format("/proc/{}/statm", child.pid)) >> pages >> pages;
    return child.role == Role::readout && pages * ::sysconf(_SC_PAGESIZE) < RingLayout(config, 0).size;
  };
  return std::ranges::all_of(config.nodes_of(Role::link), is_writing) &&
         std::ranges::none_of(children, is_faulting_in);
}

Result<> measure(const Config& config, const Options& options, BuildingCounts& counts) {
  std::vector<Child> children;
  const absl::Cleanup stopper = [&] {
    for (const Child& child : children) {
      ::kill(child.pid, SIGKILL);
      ::waitpid(child.pid, nullptr, 0);
    }
    std::error_code ignored;
    std::filesystem::remove_all(shared_memory_dir(config), ignored);
  };
  for (const Role role : {Role::link, Role::readout, Role::builder}) {
    for (const Node& node : config.nodes_of(role)) {
      children.push_back(start(config, node, options, counts));
    }
    wait_until([&] { return is_settled(config, children) || !read(children, counts); }, start_limit);
  }
  wait_until([&] { return counts.started_builders == options.profile.builders || !read(children, counts); },
             start_limit);
  std::this_thread::sleep_for(warm_up);
  const Result<Reading> first = read(children, counts);
  PLUCK_TRY(first);
  std::this_thread::sleep_for(from_seconds(options.seconds));
  const Result<Reading> last = read(children, counts);
  PLUCK_TRY(last);
  print(*first, *last);
  const uint64_t faulty = last->faulty_packs - first->faulty_packs;
  if (faulty > 0) {
    return failure("{} packs lacked samples, and were not counted: the links may have too little CPU",
                   faulty);
  }
  return {};
}

Result<> run(const Options& options) {
  if (options.spacing_us < options.window_us) {
    return bad_input("--spacing-us must be at least --window-us");
  }
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("pluck-building-{}", ::getpid());
  const absl::Cleanup remover = [&] { std::filesystem::remove_all(folder); };
  const Result<std::string> text = config_text_replaying(options.profile, options.waveform);
  PLUCK_TRY(text);
  const Result<Config> config = parse_config(*text, folder / "pluck.toml");
  PLUCK_TRY(config);
  PLUCK_TRY(ensure_credentials(*config));
  void* const shared =
      ::mmap(nullptr, sizeof(BuildingCounts), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  PLUCK_CHECK(shared != MAP_FAILED);
  return measure(*config, options, *std::construct_at(static_cast<BuildingCounts*>(shared)));
}

}  // namespace
}  // namespace pluck

int main(int count, char** arguments) {
  pluck::Options options;
  options.profile.base_port = 15000;
  options.profile.hold = std::chrono::milliseconds(100);  // Nothing is held, and the start is quicker.
  options.profile.buffer = std::chrono::milliseconds(500);
  CLI::App app("Measures building alone, without a leader or storage");
  app.option_defaults()->always_capture_default();
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--window-us", options.window_us, "100 gives fragments of 20 kB")->check(CLI::Range(1, 800));
  app.add_option("--spacing-us", options.spacing_us, "From one window's start to the next one's");
  app.add_flag("--over-tcp", options.over_tcp, "As if the builders were on other hosts");
  app.add_option("--waveform", options.waveform, "Samples for the links to replay, instead of noise");
  app.add_option("--modules", options.profile.detector.modules, "Each needs 2.3 GB of /dev/shm");
  app.add_option("--builders", options.profile.builders);
  app.add_option("--base-port", options.profile.base_port);
  CLI11_PARSE(app, count, arguments);
  options.profile.readouts = options.profile.detector.modules;
  const pluck::Result<> ran = pluck::run(options);
  if (!ran) {
    fmt::print(stderr, "{}\n", ran.error().message);
  }
  return ran ? 0 : 1;
}
