#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <vector>

#include "play/line_source.h"
#include "records/record.h"

namespace pluck {
namespace {

constexpr size_t read_bytes = 64U << 10;
constexpr size_t max_waiting_bytes = 256U << 20;

class StreamSource final : public LineSource {
 public:
  StreamSource(int descriptor, Duration clock_offset)
      : descriptor_(descriptor), clock_offset_(clock_offset) {}

  void start(DetectorTime origin) override { origin_ = origin; }

  std::optional<DetectorTime> next_due() override {
    return waiting_.empty() ? std::nullopt : std::optional(waiting_.begin()->first);
  }

  DecisionLine take() override {
    DecisionLine line = std::move(waiting_.extract(waiting_.begin()).mapped());
    waiting_bytes_ -= footprint(line.decision);
    return line;
  }

  Result<> wait(Duration limit) override {
    const bool can_read = !ended_ && waiting_bytes_ < max_waiting_bytes;
    if (const DetectorTime now = detector_now(clock_offset_); !can_read && !ended_ && next_due() > now) {
      held_back_until_ = now;
    }
    pollfd input{.fd = can_read ? descriptor_ : -1, .events = POLLIN};
    const timespec timeout{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
    if (ppoll(&input, 1, &timeout, nullptr) <= 0) {
      return {};
    }
    const ssize_t size = read(descriptor_, buffer_.data(), buffer_.size());
    if (size < 0 && errno != EINTR && errno != EAGAIN) {
      ended_ = true;
      return failure("cannot read the decisions: {}", std::strerror(errno));
    }
    ended_ = size == 0;
    add_text(ended_ ? "\n" : std::string_view(buffer_.data(), std::max<ssize_t>(size, 0)));
    return is_on_time_;
  }

  bool finished() override { return ended_ && waiting_.empty(); }

 private:
  void add_text(std::string_view text) {
    const DetectorTime now = detector_now(clock_offset_);
    while (!text.empty()) {
      const size_t end = text.find('\n');
      // One byte more than the limit is enough for the parser to refuse the line.
      partial_.append(text.substr(0, std::min(end, max_line_bytes + 1 - partial_.size())));
      if (end == std::string_view::npos) {
        return;
      }
      if (std::optional<DecisionLine> line = parser_.parse(partial_, ++lines_, origin_, now)) {
        check_was_not_held_back(*line);
        waiting_bytes_ += footprint(line->decision);
        // Lines that are overdue when they come go out in the order in which they came.
        waiting_.emplace(std::max(line->send, now), std::move(*line));
      }
      partial_.clear();
      text.remove_prefix(end + 1);
    }
  }

  /// It is sent all the same, since its samples may still be there.
  void check_was_not_held_back(const DecisionLine& line) {
    if (is_on_time_ && !line.problem && line.send < held_back_until_) {
      is_on_time_ = bad_input(
          "line {} is sent late, since it came behind {} MiB of lines that were due after it, and a stream "
          "is "
          "read no further ahead. Sort the lines by time, or give them as a file",
          line.number, max_waiting_bytes >> 20);
      spdlog::warn("{}", is_on_time_.error().message);
    }
  }

  int descriptor_;
  Duration clock_offset_;
  DetectorTime origin_;
  DecisionParser parser_;
  std::vector<char> buffer_ = std::vector<char>(read_bytes);
  std::string partial_;
  uint64_t lines_ = 0;
  bool ended_ = false;
  std::multimap<DetectorTime, DecisionLine> waiting_;
  size_t waiting_bytes_ = 0;
  DetectorTime held_back_until_ = DetectorTime::min();  ///< Reading, by lines that were not due.
  Result<> is_on_time_;
};

}  // namespace

std::unique_ptr<LineSource> open_stream_source(int descriptor, Duration clock_offset) {
  return std::make_unique<StreamSource>(descriptor, clock_offset);
}

}  // namespace pluck
