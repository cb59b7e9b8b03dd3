#include "play/player.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <set>

#include "client/submit_client.h"
#include "core/files.h"
#include "play/line_source.h"
#include "records/record.h"

namespace pluck {
namespace {

/// Connecting should not count in the waits of the first decisions, but a missing leader must not hold them
/// up.
constexpr Duration wait_for_leader = 500ms;
/// At high rates, decisions that are due this close together go out as one batch.
constexpr Duration shortest_sleep = 200us;
/// Long enough for a takeover.
constexpr Duration wait_when_interrupted = 5s;
constexpr Duration progress_every = 250ms;
constexpr size_t max_batch_lines = 1024;
constexpr size_t max_batch_bytes = 4U << 20;

Instant now() {
  return std::chrono::steady_clock::now();
}

class Player {
 public:
  Player(const PlayOptions& options, Duration clock_offset, LineSource& source, EventPrinter& printer)
      : options_(options),
        clock_offset_(clock_offset),
        source_(source),
        printer_(printer),
        events_(clock_offset) {}

  Result<> run(std::unique_ptr<SubmitClient> client) {
    client_ = std::move(client);
    PLUCK_TRY(start());
    Result<> input;
    while (!source_.finished() && goes_on()) {
      send_due();
      if (Result<> waited = source_.wait(time_to_wait()); !waited) {
        input = std::move(waited);
      }
      show_progress();
    }
    while (!client_->drain(next_look()) && !has_heard_enough() && goes_on()) {
      show_progress();
    }
    client_.reset();
    give_up_unsent();
    return lockout_ ? tl::unexpected(*lockout_) : input;
  }

 private:
  bool has_heard_enough() const {
    const EventCounts counts = printer_.counts();
    return options_.ends_when_accepted && counts.accepted == sent_;
  }

  bool goes_on() {
    if (!lockout_) {
      lockout_ = client_->lockout();
    }
    if (options_.is_interrupted()) {
      deadline_ = std::min(deadline_, now() + wait_when_interrupted);
    }
    return !lockout_ && now() < deadline_;
  }

  Result<> start() {
    client_->wait_for_leader(now() + std::min(wait_for_leader, options_.timeout.value_or(wait_for_leader)));
    if (const std::optional<Error> lockout = client_->lockout()) {
      return tl::unexpected(*lockout);
    }
    deadline_ = options_.timeout ? now() + *options_.timeout : never;
    show_at_ = now() + progress_every;
    const DetectorTime origin = options_.origin.value_or(detector_now(clock_offset_));
    source_.start(origin);
    events_.add_start(origin);
    printer_.print(events_);
    return {};
  }

  void send_due() {
    const DetectorTime time = detector_now(clock_offset_);
    std::vector<Submission> batch;
    uint64_t invalid = 0;
    for (size_t lines = 0, bytes = 0; lines < max_batch_lines && bytes < max_batch_bytes &&
                                      source_.next_due().value_or(DetectorTime::max()) <= time;
         ++lines) {
      DecisionLine line = source_.take();
      bytes += footprint(line.decision);
      if (line.problem) {
        refuse(line);
        ++invalid;
      } else {
        batch.push_back({line.number, std::move(line.decision)});
      }
    }
    printer_.print(events_);
    if (invalid > 0) {
      client_->count_invalid(invalid);
    }
    sent_ += batch.size();
    bool has_room = batch.empty() || client_->submit(std::move(batch), next_look());
    while (!has_room && goes_on()) {
      show_progress();
      has_room = client_->submit({}, next_look());
    }
  }

  void refuse(const DecisionLine& line) {
    events_.add({.kind = DecisionEvent::Kind::refused,
                 .tag = line.number,
                 .decision = line.decision,
                 .detail = *line.problem},
                line.has_key);
  }

  void give_up_unsent() {
    for (size_t lines = 1; source_.next_due(); ++lines) {
      if (const DecisionLine line = source_.take(); line.problem) {
        refuse(line);
      } else {
        events_.add({DecisionEvent::Kind::unknown, line.number, line.decision});
      }
      if (lines % max_batch_lines == 0) {
        printer_.print(events_);
      }
    }
    printer_.print(events_);
  }

  std::optional<Duration> next_due_in() const {
    const std::optional<DetectorTime> due = source_.next_due();
    return due ? std::optional(*due - detector_now(clock_offset_)) : std::nullopt;
  }

  Duration time_to_wait() const {
    const Duration due_in = next_due_in().value_or(progress_every);
    if (source_.finished() || due_in < -shortest_sleep) {
      return 0ns;
    }
    return std::max(shortest_sleep, std::min(due_in, next_look() - now()));
  }

  Instant next_look() const { return std::min(show_at_, deadline_); }

  void show_progress() {
    if (now() < show_at_) {
      return;
    }
    show_at_ = now() + progress_every;
    if (options_.on_progress) {
      options_.on_progress(
          {sent_, printer_.counts(), client_->wait_for_leader(now()), next_due_in(), printer_.status()});
    }
  }

  const PlayOptions& options_;
  Duration clock_offset_;
  LineSource& source_;
  EventPrinter& printer_;
  std::unique_ptr<SubmitClient> client_;
  EventBatch events_;
  uint64_t sent_ = 0;
  Instant deadline_ = never;
  Instant show_at_;
  std::optional<Error> lockout_;
};

/// Tells whether lines have come into a file that were not played.
class InputWatch {
 public:
  /// `name` is empty for standard input.
  InputWatch(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {
    fstat(descriptor_, &at_start_);
  }

  /// Only once the source has finished.
  Result<> check_has_not_grown() const {
    struct stat now{};
    // A stream is read to its end of the moment, and a file to that at the start.
    const off_t played = std::max(at_start_.st_size, lseek(descriptor_, 0, SEEK_CUR));
    if (S_ISREG(at_start_.st_mode) && fstat(descriptor_, &now) == 0 && now.st_size > played) {
      return bad_input(
          "the file grew while it was played, and nothing after its first {} bytes was sent. To follow a "
          "file, pipe `tail -n +1 -f FILE` into `pluck submit -`",
          played);
    }
    return {};
  }

  /// As an editor does it, or a script that prepares the next batch. The same text again is no change.
  Result<> check_has_not_changed(const LineSource& played) const {
    if (was_written_anew() && !with_file(name_, "read", [&](int now) { return played.has_text_of(now); })) {
      return bad_input("{} changed while it was played, and none of its new lines was sent", name_);
    }
    return {};
  }

 private:
  bool was_written_anew() const {
    struct stat now{};
    return S_ISREG(at_start_.st_mode) && stat(name_.c_str(), &now) == 0 &&
           std::tie(now.st_ino, now.st_size, now.st_mtim.tv_sec, now.st_mtim.tv_nsec) !=
               std::tie(at_start_.st_ino, at_start_.st_size, at_start_.st_mtim.tv_sec,
                        at_start_.st_mtim.tv_nsec);
  }

  int descriptor_;
  std::string name_;
  struct stat at_start_{};
};

class OneLine final : public LineSource {
 public:
  explicit OneLine(Decision decision)
      : line_({.number = 1, .send = {}, .decision = std::move(decision), .has_key = true}) {}

  void start(DetectorTime /*origin*/) override {}
  std::optional<DetectorTime> next_due() override {
    return line_ ? std::optional(line_->send) : std::nullopt;
  }
  DecisionLine take() override { return std::exchange(line_, std::nullopt).value(); }
  Result<> wait(Duration /*limit*/) override { return {}; }
  bool finished() override { return !line_; }

 private:
  std::optional<DecisionLine> line_;
};

/// The client connects while `open` prepares the source.
Result<EventCounts> play_lines(const Config& config, const PlayOptions& options,
                               const std::function<Result<LineSource*>()>& open) {
  EventPrinter printer(STDOUT_FILENO);
  const Duration clock_offset = config.links.clock_offset;
  EventBatch answers(clock_offset);
  std::set<uint64_t> ended;  // The lines whose `accepted` was final.
  const auto on_event = [&](const DecisionEvent& event) {
    if (!ended.contains(event.tag)) {
      answers.add(event);
    }
    if (options.ends_when_accepted && event.kind == DecisionEvent::Kind::accepted) {
      ended.insert(event.tag);
    }
  };
  Result<std::unique_ptr<SubmitClient>> client =
      SubmitClient::start(config, {.on_event = on_event}, [&] { printer.print(answers); });
  PLUCK_TRY(client);
  const Result<LineSource*> source = open();
  PLUCK_TRY(source);
  PLUCK_TRY(Player(options, clock_offset, **source, printer).run(std::move(*client)));
  printer.close();
  return printer.status().map([&] { return printer.counts(); });
}

Result<EventCounts> play_source(const Config& config, const PlayOptions& options, int descriptor,
                                bool is_regular) {
  const Duration clock_offset = config.links.clock_offset;
  const InputWatch input(descriptor, is_regular ? options.file : "");
  Result<std::unique_ptr<LineSource>> source;
  Result<EventCounts> counts = play_lines(config, options, [&] {
    source = is_regular ? open_file_source(descriptor, options.origin.value_or(detector_now(clock_offset)),
                                           clock_offset)
                        : open_stream_source(descriptor, clock_offset);
    return source.map([](const std::unique_ptr<LineSource>& opened) { return opened.get(); });
  });
  PLUCK_TRY(counts);
  if ((*source)->finished()) {
    PLUCK_TRY(input.check_has_not_grown());
  }
  if (const Result<> same = input.check_has_not_changed(**source); !same) {
    // Otherwise the counts make it fail, and have more to tell.
    PLUCK_TRY(counts->invalid == 0 ? same : Result<>());
    spdlog::warn("{}", same.error().message);
  }
  return counts;
}

}  // namespace

Result<EventCounts> play_pulses(const Config& config, const PlayOptions& options, const Pulses& pulses) {
  const std::unique_ptr<LineSource> source =
      open_pulse_source(pulses, [&] { return detector_now(config.links.clock_offset); });
  return play_lines(config, options, [&] { return source.get(); });
}

Result<EventCounts> play_one(const Config& config, const PlayOptions& options, Decision decision) {
  OneLine source(std::move(decision));
  return play_lines(config, options, [&] { return &source; });
}

Result<EventCounts> play(const Config& config, const PlayOptions& options) {
  if (options.file == "-") {
    return play_source(config, options, STDIN_FILENO, false);
  }
  const auto close = [](std::FILE* file) { std::fclose(file); };
  const std::unique_ptr<std::FILE, decltype(close)> file(std::fopen(options.file.c_str(), "re"));
  if (!file) {
    return bad_input("cannot open {}: {}", options.file, std::strerror(errno));
  }
  if (std::filesystem::is_directory(options.file)) {
    return bad_input("{} is a folder, not a file of decisions", options.file);
  }
  return play_source(config, options, fileno(file.get()), std::filesystem::is_regular_file(options.file));
}

}  // namespace pluck
