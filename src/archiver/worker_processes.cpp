#include "archiver/worker_processes.h"

#include <fcntl.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <thread>

#include "archive/worker_process.h"
#include "archiver/archive_tasks.h"
#include "config/parse.h"

namespace pluck {
namespace {

namespace asio = boost::asio;
using LocalSocket = asio::local::stream_protocol::socket;
using boost::system::error_code;

constexpr Duration tell_progress_every = 250ms;

struct WorkerBrief {
  std::string config_file;
  std::string dir;
  ConfigSource source;
  ArchiveTask task;
};

/// The node's end of a WorkerLine, which does not block. Its handlers keep it alive.
class TaskLine : public std::enable_shared_from_this<TaskLine> {
 public:
  explicit TaskLine(SocketWorld& world) : socket(world.io()), world_(world) {}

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

class WorkerTask final : public ArchiveWork::Task {
 public:
  WorkerTask(SocketWorld& world, const WorkerBrief& brief)
      : line_(std::make_shared<TaskLine>(world)),
        process_(WorkerProcess::spawn(archive_worker_command, archive_worker_command,
                                      WorkerProcess::Log::shared)) {
    if (!process_) {
      line_->add(TaskResult{.error = process_.error().message});
    } else if (error_code error;
               line_->socket.assign({}, fcntl((*process_)->line().socket(), F_DUPFD_CLOEXEC, 0), error)) {
      line_->add(TaskResult{.error = "cannot start a worker process: " + error.message()});
    } else {
      line_->send(encode(brief, newest_version));
      line_->listen();
    }
  }
  WorkerTask(const WorkerTask&) = delete;
  WorkerTask& operator=(const WorkerTask&) = delete;

  ~WorkerTask() override {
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

  void answer(const TaskResult& result) override { line_->send(encode(result, newest_version)); }

 private:
  std::shared_ptr<TaskLine> line_;
  Result<std::unique_ptr<WorkerProcess>> process_;
};

class WorkerProcesses final : public ArchiveWork {
 public:
  WorkerProcesses(SocketWorld& world, const Config& config, std::string config_file)
      : world_(world), config_(config), config_file_(std::move(config_file)) {}

  std::unique_ptr<Task> start(const ArchiveTask& task) override {
    return std::make_unique<WorkerTask>(world_, WorkerBrief{config_file_, config_.dir, config_.source, task});
  }

 private:
  SocketWorld& world_;
  const Config& config_;
  std::string config_file_;
};

/// The worker exits once the node has hung up.
template <class Body>
Body receive(const WorkerLine& line) {
  const Result<Bytes> bytes = line.receive();
  if (!bytes) {
    _exit(1);
  }
  return decode<Body>(bytes->view()).value();
}

}  // namespace

std::unique_ptr<ArchiveWork> make_worker_processes(SocketWorld& world, const Config& config,
                                                   const std::filesystem::path& config_file) {
  return std::make_unique<WorkerProcesses>(world, config, std::filesystem::absolute(config_file));
}

Result<> work_for_archiver() {
  const Result<WorkerLine> line = WorkerLine::to_parent();
  PLUCK_TRY(line);
  std::mutex sending;
  const auto send = [&](const TaskNews& news) {
    const std::scoped_lock lock(sending);
    if (!line->send(encode(news, newest_version).view())) {
      _exit(1);
    }
  };
  const auto brief = receive<WorkerBrief>(*line);
  TaskHelp help{.ask = [&](const TaskNews& question) {
    send(question);
    return receive<TaskResult>(*line);
  }};
  const std::jthread teller([&](const std::stop_token& stop) {
    for (uint64_t told = 0; !stop.stop_requested(); std::this_thread::sleep_for(tell_progress_every)) {
      if (const uint64_t now = help.progress(); now != std::exchange(told, now)) {
        send(TaskProgress{});
      }
    }
  });
  const Result<TaskResult> result =
      parse_source(brief.source, brief.config_file, brief.dir).and_then([&](const Config& config) {
        return do_task(config, brief.task, help);
      });
  send(result ? *result : TaskResult{.error = result.error().message});
  return {};
}

}  // namespace pluck
