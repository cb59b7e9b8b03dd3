#include "play/event_printer.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "output/standard_output.h"
#include "play/line_source.h"

namespace pluck {
namespace {

constexpr size_t max_waiting_bytes = 64U << 20;

std::string_view name_of(DecisionEvent::Kind kind) {
  constexpr std::array<std::string_view, 4> names{"accepted", "saved", "refused", "unknown"};
  return names.at(static_cast<size_t>(kind));
}

/// Whoever shares the descriptor may have made it non-blocking, as ssh does.
Result<> write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t written = write(descriptor, text.data(), text.size()); written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = descriptor, .events = POLLOUT};
      poll(&output, 1, -1);
    } else if (errno != EINTR) {
      return output_failure(errno);
    }
  }
  return {};
}

}  // namespace

void EventBatch::add_start(DetectorTime origin) {
  fmt::format_to(fmt::appender(text_), "{{\"event\":\"start\",\"origin\":{}}}\n", nanoseconds(origin));
}

void EventBatch::add(const DecisionEvent& event, bool has_key) {
  using enum DecisionEvent::Kind;
  append_all(text_, R"({"event":")", name_of(event.kind), R"(","line":)", event.tag, R"(,"key":)");
  if (has_key) {
    append_json_string(text_, event.decision.key);
  } else {
    append(text_, "null");
  }
  if (event.kind == accepted || event.kind == saved) {
    append_all(text_, R"(,"run":)", run_of(event.trigger).value, R"(,"trigger":)", number_of(event.trigger));
  }
  if (event.kind == saved) {
    append(text_, event.complete ? R"(,"complete":true)" : R"(,"complete":false)");
    ++counts_.saved;
  } else if (event.kind == refused) {
    add_refusal(event);
  } else {
    ++(event.kind == accepted ? counts_.accepted : counts_.unknown);
  }
  if (event.is_lost()) {
    append(text_, R"(,"detail":)");
    append_json_string(text_, event.detail);
    ++counts_.lost;
  }
  append_all(text_, R"(,"at":)", nanoseconds(detector_now(clock_offset_)), "}\n");
}

void EventBatch::add_refusal(const DecisionEvent& event) {
  fmt::format_to(fmt::appender(text_), FMT_COMPILE(R"(,"reason":"{}","detail":)"), name_of(event.reason));
  append_json_string(text_, event.detail);
  ++(event.reason == RefusalReason::prescaled ? counts_.prescaled : counts_.refused);
  if (event.reason == RefusalReason::invalid && counts_.invalid++ == 0) {
    counts_.first_invalid = fmt::format("line {}: {}", event.tag, event.detail);
  }
}

void EventPrinter::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void EventPrinter::print(EventBatch& batch) {
  if (batch.text_.size() == 0) {
    return;
  }
  EventCounts more = std::exchange(batch.counts_, {});
  {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return waiting_.size() < max_waiting_bytes; });
    waiting_.append(batch.text_.data(), batch.text_.size());
    if (counts_.invalid == 0) {
      counts_.first_invalid = std::move(more.first_invalid);
    }
    counts_.accepted += more.accepted;
    counts_.saved += more.saved;
    counts_.refused += more.refused;
    counts_.invalid += more.invalid;
    counts_.prescaled += more.prescaled;
    counts_.unknown += more.unknown;
    counts_.lost += more.lost;
  }
  changed_.notify_all();
  batch.text_.clear();
}

EventCounts EventPrinter::counts() const {
  const std::lock_guard lock(mutex_);
  return counts_;
}

Result<> EventPrinter::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void EventPrinter::print_until_closed() {
  Result<> written;
  for (std::string text;; text.clear()) {
    {
      std::unique_lock lock(mutex_);
      status_ = written;
      changed_.wait(lock, [&] { return closed_ || !waiting_.empty(); });
      text.swap(waiting_);
    }
    if (text.empty()) {
      return;
    }
    changed_.notify_all();
    written = written.and_then([&] { return write_all(descriptor_, text); });
  }
}

}  // namespace pluck
