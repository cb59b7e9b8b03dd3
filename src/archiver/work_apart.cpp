#include "archiver/work_apart.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <mutex>
#include <thread>

#include "archive/plain_file.h"
#include "archive/worker_process.h"
#include "format/codec.h"

namespace pluck {
namespace {

constexpr Duration look_every = 100ms;

struct Word {
  enum class Kind : uint8_t { news, result, error };
  friend constexpr Kind last_of(Kind /*type*/) { return Kind::error; }

  Kind kind = Kind::news;
  std::string body;
  uint32_t error_kind = 0;
};

Word result_of(const WorkApart& apart, const WorkApart::Tell& tell) {
  try {
    const Result<Bytes> result = apart.work(tell);
    return result
               ? Word{Word::Kind::result, std::string(result->text())}
               : Word{Word::Kind::error, result.error().message, static_cast<uint32_t>(result.error().kind)};
  } catch (const std::exception& error) {
    return {Word::Kind::error, error.what()};
  }
}

void serve(const WorkApart& apart, const WorkerLine& line) {
  std::mutex mutex;
  std::string latest;
  uint64_t tellings = 0;
  const std::jthread teller([&](const std::stop_token& stop) {
    for (uint64_t told = 0; !stop.stop_requested(); std::this_thread::sleep_for(look_every)) {
      const std::scoped_lock lock(mutex);
      if (const uint64_t now = tellings + PlainFile::moved_bytes(); now != std::exchange(told, now)) {
        std::ignore = line.send(encode(Word{Word::Kind::news, latest}, newest_version).view());
      }
    }
  });
  const Word last = result_of(apart, [&](const Bytes& news) {
    const std::scoped_lock lock(mutex);
    latest = news.text();
    ++tellings;
  });
  const std::scoped_lock lock(mutex);
  std::ignore = line.send(encode(last, newest_version).view());
}

}  // namespace

Result<Bytes> WorkApart::run() const {
  const int output = memfd_create("output", MFD_CLOEXEC);
  if (output < 0) {
    return failure("cannot start a worker process: {}", std::strerror(errno));
  }
  const absl::Cleanup close_output = [output] { close(output); };
  const auto worker = WorkerProcess::fork([this](WorkerLine line) { serve(*this, line); }, output);
  PLUCK_TRY(worker);
  const absl::Cleanup end_worker = [&] { (*worker)->end(1s); };
  off_t passed_on = 0;
  for (Duration silence{}; silence < patience;) {
    const bool has_news = (*worker)->line().has_news(look_every);
    std::array<char, 4096> text{};
    for (ssize_t got = 0; (got = pread(output, text.data(), text.size(), passed_on)) > 0; passed_on += got) {
      silence = {};
      on_output({text.data(), static_cast<size_t>(got)});
    }
    silence = has_news ? Duration() : silence + look_every;
    if (!has_news) {
      continue;
    }
    const Result<Bytes> message = (*worker)->line().receive();
    PLUCK_TRY(message);
    const Word word = decode<Word>(message->view()).value();
    if (word.kind == Word::Kind::error) {
      return tl::unexpected(Error{static_cast<Error::Kind>(word.error_kind), word.body});
    }
    if (word.kind == Word::Kind::result) {
      return Bytes::copy_of(word.body);
    }
    if (!word.body.empty()) {
      on_news(Bytes::copy_of(word.body));
    }
  }
  return failure("one of the archive's folders has not answered for {:g} s", seconds(patience));
}

}  // namespace pluck
