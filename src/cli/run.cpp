// pluck run start, roll, pause, resume and stop
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cli/command_line.h"
#include "client/client.h"
#include "log/dumps.h"
#include "output/awaited_readouts.h"

namespace pluck {
namespace {

void add_starting(CommandLine& line, CLI::App& group, const std::string& name, const std::string& purpose,
                  Result<RunNumber> (Client::*method)(const std::string&)) {
  auto comment = std::make_shared<std::string>();
  const auto start = [=](const Config& config) {
    return Client::connect(config)
        .and_then(
            [&](const std::unique_ptr<Client>& client) { return std::invoke(method, client, *comment); })
        .map([](RunNumber run) { fmt::print("{}\n", run); });
  };
  line.add(group, name, purpose, start)
      .add_option("--comment", *comment, "What the new run is for, as `pluck runs` will show it");
}

CommandLine::Action calling(Result<> (Client::*method)()) {
  return [method](const Config& config) { return Client::connect(config).and_then(method); };
}

void warn_of_awaited_readouts(const Config& config, const std::future<void>& stopped) {
  while (stopped.wait_for(2s) == std::future_status::timeout) {
    const Result<ClusterStatus> status = Client::connect(config).and_then([](const auto& client) {
      return client->poll(StatusDetail::brief, [](const Node& node) { return node.role == Role::trigger; });
    });
    if (const auto text = status ? describe_awaited_readouts(status->trigger, config) : std::nullopt) {
      spdlog::warn("waiting, since {}; `pluck run start` need not wait", *text);
      return;
    }
  }
}

Result<> stop_run(const Config& config, Client& client) {
  std::jthread watcher;
  std::promise<void> stopped;  // Its end, which comes first, ends the watcher.
  watcher = std::jthread(warn_of_awaited_readouts, std::cref(config), stopped.get_future());
  return client.stop_run();
}

Result<> stop(const Config& config, const std::unique_ptr<Client>& client) {
  const Result<Head> before = client->head();
  PLUCK_TRY(before);
  if (has_unwritten_dump(before->state, before->state.run)) {
    spdlog::warn("waiting for the first copy of a dump");
  }
  PLUCK_TRY(stop_run(config, *client));
  const Head after = client->head().value_or(*before);
  if (const std::optional<std::string> draining = describe_draining(after.state)) {
    spdlog::warn(*draining);
  }
  return {};
}

void describe(CommandLine& line) {
  CLI::App& run = line.add_group("run", "Start, roll, pause, resume or stop a run");
  add_starting(line, run, "start", "Start a run and print its number", &Client::start_run);
  add_starting(line, run, "roll", "End the run and start the next with no dead time, and print its number",
               &Client::roll_run);
  line.add(run, "pause", "Refuse new triggers until the run is resumed", calling(&Client::pause_run));
  line.add(run, "resume", "Take triggers again", calling(&Client::resume_run));
  line.add(run, "stop", "Stop the run, and wait until every accepted trigger is saved",
           [](const Config& config) {
             return Client::connect(config).and_then(std::bind_front(stop, std::cref(config)));
           });
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
