#include "archiver/worker_processes.h"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "archiver/archive_tasks.h"
#include "config/parse.h"

namespace pluck {
namespace {

namespace asio = boost::asio;
using LocalSocket = asio::local::stream_protocol::socket;
using boost::system::error_code;

/// Workers that were killed, and that the kernel keeps until their mount answers.
constexpr size_t most_undead = 16;
constexpr Duration tell_progress_every = 250ms;

/// Each message is its length in 8 bytes, and then its encoding.
struct WorkerBrief {
  std::string config_file;
  std::string dir;
  ConfigSource source;
  ArchiveTask task;
};

/// The node's end. Its handlers keep it alive.
class WorkerLine : public std::enable_shared_from_this<WorkerLine> {
 public:
  explicit WorkerLine(SocketWorld& world) : socket(world.io()), world_(world) {}

  /// The worker reads all of one message before it asks for the next, so writes never overlap.
  void send(Bytes bytes) {
    const auto message = std::make_shared<std::pair<uint64_t, Bytes>>(bytes.size(), std::move(bytes));
    const std::array<asio::const_buffer, 2> parts{
        {{&message->first, sizeof message->first}, {message->second.data(), message->second.size()}}};
    asio::async_write(socket, parts, [self = shared_from_this(), message](error_code, size_t) {});
  }

  void listen() {
    read(asio::buffer(&length_, sizeof length_), [this] {
      body_.resize(length_);
      read(asio::buffer(body_), [this] {
        add(decode<TaskNews>(body_).value());
        listen();
      });
    });
  }

  void add(TaskNews more) {
    news.push_back(std::move(more));
    world_.post([] {});
  }

  LocalSocket socket;
  std::deque<TaskNews> news;

 private:
  void read(asio::mutable_buffer buffer, std::function<void()> then) {
    asio::async_read(
        socket, buffer, [self = shared_from_this(), then = std::move(then)](error_code error, size_t) {
          error ? self->add(TaskResult{.error = "the archiver's worker process has died"}) : then();
        });
  }

  SocketWorld& world_;
  uint64_t length_ = 0;
  std::vector<std::byte> body_;
};

/// It is this very program, even if an upgrade has replaced its file.
Result<pid_t> spawn_worker(LocalSocket& own_end) {
  LocalSocket other_end(own_end.get_executor());
  if (error_code error; asio::local::connect_pair(own_end, other_end, error)) {
    return failure("cannot start a worker process: {}", error.message());
  }
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, other_end.native_handle(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  const std::array<const char*, 3> arguments{"pluck", archive_worker_command, nullptr};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/proc/self/exe", &files, nullptr,
                                const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&files);
  return error == 0 ? Result<pid_t>(pid) : failure("cannot start a worker process: {}", std::strerror(error));
}

class WorkerProcess final : public ArchiveWork::Task {
 public:
  WorkerProcess(SocketWorld& world, const WorkerBrief& brief, std::vector<pid_t>& killed)
      : line_(std::make_shared<WorkerLine>(world)),
        killed_(killed),
        pid_(killed.size() < most_undead ? spawn_worker(line_->socket)
                                         : failure("{} worker processes hang in a mount", killed.size())) {
    if (pid_) {
      line_->send(encode(brief));
      line_->listen();
    } else {
      line_->add(TaskResult{.error = pid_.error().message});
    }
  }
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;

  ~WorkerProcess() override {
    if (pid_) {
      kill(*pid_, SIGKILL);
      killed_.push_back(*pid_);
    }
    error_code ignored;
    std::ignore = line_->socket.close(ignored);
  }

  std::optional<TaskNews> next_news() override {
    if (line_->news.empty()) {
      return std::nullopt;
    }
    TaskNews news = std::move(line_->news.front());
    line_->news.pop_front();
    return news;
  }

  void answer(const TaskResult& result) override { line_->send(encode(result)); }

 private:
  std::shared_ptr<WorkerLine> line_;
  std::vector<pid_t>& killed_;
  Result<pid_t> pid_;
};

class WorkerProcesses final : public ArchiveWork {
 public:
  WorkerProcesses(SocketWorld& world, const Config& config, std::string config_file)
      : world_(world), config_(config), config_file_(std::move(config_file)) {}

  std::unique_ptr<Task> start(const ArchiveTask& task) override {
    std::erase_if(killed_, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
    return std::make_unique<WorkerProcess>(
        world_, WorkerBrief{config_file_, config_.dir, config_.source, task}, killed_);
  }

 private:
  SocketWorld& world_;
  const Config& config_;
  std::string config_file_;
  std::vector<pid_t> killed_;
};

/// The worker's end. It exits once the node has hung up.
class NodeLine {
 public:
  void send(const TaskNews& news) {
    const Bytes bytes = encode(news);
    const uint64_t length = bytes.size();
    const std::array<asio::const_buffer, 2> parts{{{&length, sizeof length}, {bytes.data(), bytes.size()}}};
    const std::scoped_lock lock(sending_);
    error_code error;
    asio::write(socket_, parts, error);
    exit_on(error);
  }

  template <class Body>
  Body receive() {
    uint64_t length = 0;
    error_code error;
    asio::read(socket_, asio::buffer(&length, sizeof length), error);
    exit_on(error);
    std::vector<std::byte> body(length);
    asio::read(socket_, asio::buffer(body), error);
    exit_on(error);
    return decode<Body>(body).value();
  }

 private:
  static void exit_on(error_code error) {
    if (error) {
      _exit(1);
    }
  }

  asio::io_context io_;
  LocalSocket socket_{io_, asio::local::stream_protocol(), STDIN_FILENO};
  std::mutex sending_;
};

}  // namespace

std::unique_ptr<ArchiveWork> make_worker_processes(SocketWorld& world, const Config& config,
                                                   const std::filesystem::path& config_file) {
  return std::make_unique<WorkerProcesses>(world, config, std::filesystem::absolute(config_file));
}

Result<> work_for_archiver() {
  if (isfdtype(STDIN_FILENO, S_IFSOCK) != 1) {
    return bad_input("only an archiver node starts this command");
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "pluck");
  NodeLine line;
  const auto brief = line.receive<WorkerBrief>();
  TaskHelp help{.ask = [&](const TaskNews& question) {
    line.send(question);
    return line.receive<TaskResult>();
  }};
  const std::jthread teller([&](const std::stop_token& stop) {
    for (uint64_t told = 0; !stop.stop_requested(); std::this_thread::sleep_for(tell_progress_every)) {
      if (const uint64_t now = help.progress(); now != std::exchange(told, now)) {
        line.send(TaskProgress{});
      }
    }
  });
  const Result<TaskResult> result =
      parse_source(brief.source, brief.config_file, brief.dir).and_then([&](const Config& config) {
        return do_task(config, brief.task, help);
      });
  line.send(result ? *result : TaskResult{.error = result.error().message});
  return {};
}

}  // namespace pluck
