#include "cli/playing.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

#include "cli/read_options.h"
#include "log/hole.h"
#include "log/run_comment.h"
#include "log/selection.h"
#include "records/query_text.h"

namespace pluck {
namespace {

constexpr Duration long_wait = 60s;
constexpr Duration long_silence = 5s;
constexpr uint64_t most_module = UINT16_MAX;

std::atomic<bool> is_interrupted = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

/// Shows progress on a terminal, and anywhere explains what would otherwise look like a hang.
class PlayWatcher {
 public:
  void operator()(const PlayProgress& progress) {
    const Instant now = std::chrono::steady_clock::now();
    if (progress.has_leader) {
      led_at_ = now;
    }
    say_once(said_no_leader_, now - led_at_ > long_silence,
             "no leader answers (is the cluster up?); still trying");
    if (!progress.output) {
      say_once(said_no_output_, true, progress.output.error().message + "; still sending");
    }
    const Duration due_in = progress.next_due_in.value_or(0ns);
    say_once(said_long_wait_, due_in > long_wait, fmt::format("the next line is due in {} s", due_in / 1s));
    // Events that scroll by on the same terminal are progress enough.
    if (isatty(STDOUT_FILENO) == 0) {
      const EventCounts& events = progress.events;
      line_.show(fmt::format("{} sent, {} accepted, {} saved, {} refused{}", progress.sent, events.accepted,
                             events.saved, events.refused,
                             events.prescaled > 0 ? fmt::format(", {} prescaled", events.prescaled) : ""));
    }
  }

 private:
  void say_once(bool& said, bool holds, std::string_view notice) {
    if (!std::exchange(said, holds) && holds) {
      line_.clear();
      // Unlike fmt::print, this does not throw if the reader is gone.
      std::fputs(fmt::format("pluck: {}\n", notice).c_str(), stderr);
    }
  }

  ProgressLine line_;
  Instant led_at_ = std::chrono::steady_clock::now();
  bool said_no_leader_ = false;
  bool said_no_output_ = false;
  bool said_long_wait_ = false;
};

Selector parse_modules(const std::string& text) {
  if (text == "all") {
    return AllModules{};
  }
  ListedModules listed;
  const RangeSet<uint64_t> numbers = option_value("--modules", parse_number_list(text, most_module));
  for (const Range<uint64_t> range : numbers.ranges) {
    for (uint64_t module = range.begin; module < range.end; ++module) {
      listed.modules.emplace_back(module);
    }
  }
  return listed;
}

}  // namespace

void add_selector(CLI::App& command, Selector& selector) {
  CLI::Option* modules = command.add_option_function<std::string>(
      "--modules", [&](const std::string& text) { selector = parse_modules(text); },
      "Read these modules, such as 3-5,9 (default: all)");
  CLI::Option* random = add_integer<uint32_t>(command, "--random", "Read this many modules, drawn at random",
                                              [&](uint32_t count) { selector = RandomModules{count}; });
  add_integer<uint32_t>(command, "--sequential", "Read this many modules, in turn",
                        [&](uint32_t count) { selector = SequentialModules{count}; })
      ->type_name("K")
      ->excludes(random->type_name("K")->excludes(modules), modules->type_name("MODULES"));
}

Result<> check_given_decision(const Decision& decision, const Config& config) {
  PLUCK_TRY(check_decision(decision));
  PLUCK_TRY(check_is_text("the key", decision.key));
  PLUCK_TRY(check_is_text("the type", decision.type));
  return check_selector(decision.selector, settings_of(config));
}

std::function<bool()> watch_for_interrupt() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  return [] { return is_interrupted.load(); };
}

Result<> watch_playing(PlayOptions options,
                       const std::function<Result<EventCounts>(const PlayOptions&)>& play) {
  // Triggering must go on when the reader of the events exits.
  std::signal(SIGPIPE, SIG_IGN);
  PlayWatcher watcher;
  options.on_progress = std::ref(watcher);
  const Result<EventCounts> counts = play(options);
  PLUCK_TRY(counts);
  if (counts->invalid > 0) {
    return bad_input(
        "{}{}", counts->first_invalid,
        counts->invalid > 1 ? fmt::format(" ({} lines were invalid in all)", counts->invalid) : "");
  }
  if (counts->unknown > 0 && options.is_interrupted()) {
    return failure("interrupted with {} unknown; `pluck list` will show those that were saved",
                   counts->unknown);
  }
  if (counts->unknown > counts->lost) {
    return failure("the timeout ran out with {} unknown; submit them again with the same origin to find out",
                   counts->unknown - counts->lost);
  }
  if (counts->lost > 0) {
    return failure("{} ended in unknown, since the part of the log that may have held them is lost",
                   counts->lost);
  }
  return {};
}

}  // namespace pluck
