#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/submitter.h"
#include "core/result.h"
#include "output/text.h"

namespace pluck {

struct EventCounts {
  uint64_t accepted = 0;
  uint64_t saved = 0;
  uint64_t refused = 0;
  uint64_t invalid = 0;    ///< These count as refused too.
  uint64_t prescaled = 0;  ///< These do not.
  uint64_t unknown = 0;
  uint64_t lost = 0;          ///< Those of `unknown` that no retry can settle.
  std::string first_invalid;  ///< Its line and the cause.
};

/// The events that one thread has gathered, as lines of JSON.
class EventBatch {
 public:
  explicit EventBatch(Duration clock_offset = {}) : clock_offset_(clock_offset) {}

  void add_start(DetectorTime origin);
  /// The event's tag is its line number.
  void add(const DecisionEvent& event, bool has_key = true);

 private:
  friend class EventPrinter;
  void add_refusal(const DecisionEvent& event);

  Duration clock_offset_;
  Text text_;
  EventCounts counts_;
};

/// Prints events on a thread of its own, so that a slow reader delays neither sends nor the times in events,
/// until a bounded buffer is full.
class EventPrinter {
 public:
  explicit EventPrinter(int descriptor)
      : descriptor_(descriptor), thread_([this] { print_until_closed(); }) {}
  ~EventPrinter() { close(); }

  /// Empties the batch. From any thread.
  void print(EventBatch& batch);
  EventCounts counts() const;
  /// After a write has failed, all later events are dropped.
  Result<> status() const;
  /// Waits until everything is written. Nothing may be printed afterwards.
  void close();

 private:
  void print_until_closed();

  int descriptor_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::string waiting_;
  EventCounts counts_;
  Result<> status_;
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace pluck
