#include "archive/folder_worker.h"

#include <csignal>
#include <map>

#include "archive/archive_folder.h"
#include "archive/path_facts.h"
#include "archive/plain_file.h"
#include "format/codec.h"

namespace pluck {
namespace {

constexpr Duration look_every = 20ms;
constexpr Duration patience_at_end = 100ms;

thread_local ReadingApart* outermost = nullptr;  // NOLINT(*-non-const-global-variables)

class Server {
 public:
  /// What it has read is in `bytes`.
  Result<FolderAnswer> answer(const FolderCall& call, std::optional<Bytes>& bytes) {
    using enum FolderCall::Kind;
    switch (call.kind) {
      case look: {
        const PathFacts facts = look_at(call.path);
        return FolderAnswer{
            .numbers = {facts.error, facts.mode, facts.device, facts.inode, facts.changed_ns}};
      }
      case list:
        return names_in(call.path).map([](auto names) { return FolderAnswer{.names = std::move(names)}; });
      case open:
        return keep(PlainFile::open(call.path));
      case open_past_cache:
        return keep(PlainFile::open_past_cache(call.path));
      case read:
        PLUCK_TRY(files_.at(call.file).read(call.range).map([&](Bytes got) { bytes = std::move(got); }));
        break;
      case close:
        files_.erase(call.file);
        break;
      case greet:
        break;
    }
    return {};
  }

 private:
  Result<FolderAnswer> keep(Result<PlainFile> file) {
    PLUCK_TRY(file);
    const uint64_t size = file->size();
    files_.emplace(++opened_, std::move(*file));
    return FolderAnswer{.numbers = {opened_, size}};
  }

  std::map<uint64_t, PlainFile> files_;
  uint64_t opened_ = 0;
};

}  // namespace

FolderWorker::~FolderWorker() {
  if (process_) {
    process_->end(patience_at_end);
  }
}

Result<FolderAnswer> FolderWorker::call(const FolderCall& call, std::span<std::byte> room_for_read) {
  if (error_) {
    return tl::unexpected(*error_);
  }
  const auto note_death = [&](const Error& error) {
    has_died_ = true;
    return error_.emplace(failure("cannot read {}: {}", call.path, error.message).value());
  };
  const WorkerLine& line = process_->line();
  PLUCK_TRY(line.send(encode(call, stored_version).view()).map_error(note_death));
  // Time in which this process was stopped does not count.
  for (Duration waited{}; !line.has_news(look_every); look_()) {
    waited += look_every;
    if (waited > patience_) {
      return tl::unexpected(error_.emplace(failure("{} does not answer", call.path).value()));
    }
  }
  const Result<Bytes> bytes = line.receive().map_error(note_death);
  PLUCK_TRY(bytes);
  FolderAnswer answer = decode<FolderAnswer>(bytes->view(), stored_version).value();
  if (answer.error) {
    return tl::unexpected(Error{answer.is_loss ? Error::Kind::lost : Error::Kind::failed, *answer.error});
  }
  if (call.kind == FolderCall::Kind::read) {
    PLUCK_TRY(line.receive(room_for_read).map_error(note_death));
  }
  return answer;
}

void FolderWorker::close(uint64_t file) {
  if (!error_) {
    std::ignore =
        process_->line().send(encode(FolderCall{FolderCall::Kind::close, "", file}, stored_version).view());
  }
}

ReadingApart::ReadingApart(std::string folder, Duration patience, std::function<void()> look)
    : folder_(std::move(folder)), patience_(patience), look_(std::move(look)) {
  if (outermost == nullptr) {
    outermost = this;
  }
}

ReadingApart::~ReadingApart() {
  if (outermost == this) {
    outermost = nullptr;
  }
}

std::shared_ptr<FolderWorker> ReadingApart::worker() {
  if (outermost == nullptr) {
    return nullptr;
  }
  std::optional<std::shared_ptr<FolderWorker>>& known = outermost->worker_;
  return known && !(*known && (*known)->has_died()) ? *known : known.emplace(outermost->start_worker());
}

std::shared_ptr<FolderWorker> ReadingApart::start_worker() const {
  if (const Result<> may = WorkerProcess::check_may_spawn(folder_); !may) {
    return std::make_shared<FolderWorker>(
        failure("{} does not answer: {}", folder_, may.error().message).value());
  }
  auto process = WorkerProcess::spawn(reading_worker_command, folder_, WorkerProcess::Log::none);
  auto started = process ? std::make_shared<FolderWorker>(std::move(*process), patience_, look_) : nullptr;
  return started && (started->call({}) || !started->has_died()) ? started : nullptr;
}

Result<> serve_reader() {
  const Result<WorkerLine> line = WorkerLine::to_parent();
  PLUCK_TRY(line);
  // These may go to the whole group, and the reader may want to finish.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal, SIG_IGN);
  }
  Server server;
  while (const Result<Bytes> message = line->receive()) {
    const FolderCall call = decode<FolderCall>(message->view(), stored_version).value();
    std::optional<Bytes> bytes;
    const Result<FolderAnswer> answer = server.answer(call, bytes);
    if (call.kind != FolderCall::Kind::close) {
      PLUCK_TRY(line->send(
          encode(answer ? *answer : FolderAnswer{answer.error().message, is_lost(answer)}, stored_version)
              .view()));
      PLUCK_TRY(bytes ? line->send(bytes->view()) : Result<>());
    }
  }
  return {};
}

}  // namespace pluck
