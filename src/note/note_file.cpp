#include "note/note_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "core/files.h"
#include "core/private_folder.h"
#include "format/envelope.h"

namespace pluck {
namespace {

class NoteFile final : public NoteStore {
 public:
  NoteFile(SocketWorld& world, std::filesystem::path path) : world_(world), path_(std::move(path)) {}

  void consult(std::optional<HostNote> offer, std::function<void(Noted)> done) override {
    // Most nodes are never asked, and need no thread.
    if (!worker_) {
      worker_.emplace(1);
    }
    boost::asio::post(*worker_, [this, offer = std::move(offer), done = std::move(done)] {
      world_.post([done, answer = consult_note(path_, offer)] { done(answer); });
    });
  }

 private:
  SocketWorld& world_;
  std::filesystem::path path_;
  std::optional<boost::asio::thread_pool> worker_;
};

bool write_note(const std::filesystem::path& path, const HostNote& note) {
  static std::atomic<bool> is_failing;
  const Result<> written = replace_file(path, in_envelope(note).text());
  if (!is_failing.exchange(!written) && !written) {
    spdlog::warn("the host's note stays behind the log: {}", written.error().message);
  }
  return written.has_value();
}

}  // namespace

std::filesystem::path note_path(const Config& config, const std::string& host) {
  return config.dir / (host + ".note");
}

std::optional<HostNote> parse_note(ByteView bytes) {
  std::optional<HostNote> note = open_envelope<HostNote>(bytes);
  return note && !note->lineage.eras.empty() ? note : std::nullopt;
}

Result<std::optional<HostNote>> read_note(const std::filesystem::path& path) {
  return read_if_there(path, max_body_bytes).map([](const std::string& text) {
    return parse_note(std::as_bytes(std::span(text)));
  });
}

Noted consult_note(const std::filesystem::path& path, const std::optional<HostNote>& offer) {
  const int lock = offer ? open_private_lock(path.native() + ".lock") : -1;
  const absl::Cleanup unlock = [lock] { close(lock); };
  // The holder may be frozen, so nobody waits. A filesystem without locks still gets its note.
  const bool may_write = lock >= 0 && (flock(lock, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK);
  const Result<std::optional<HostNote>> note = read_note(path);
  if (!note) {
    return {.unreadable = note.error().message};
  }
  const std::optional<HostNote> next = offer ? moved_on(*note, *offer) : std::nullopt;
  if (next && (next == *note || (may_write && write_note(path, *next)))) {
    return {.has_taken = true};
  }
  return {.note = *note};
}

void run_with_note(SocketWorld& world, const Config& config, const Node& node, Machine& machine) {
  NoteFile file(world, note_path(config, node.host));
  NoteKeeper keeper(world, file, machine);
  world.run(keeper);
}

}  // namespace pluck
