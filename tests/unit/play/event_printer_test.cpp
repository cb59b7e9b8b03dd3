#include "play/event_printer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <future>

#include "play/line_source.h"

namespace pluck {
namespace {

/// The printer's end does not block.
std::string through_pipe(EventBatch& batch) {
  std::array<int, 2> ends{};
  EXPECT_EQ(pipe(ends.data()), 0);
  fcntl(ends[1], F_SETFL, O_NONBLOCK);
  std::future<std::string> reading = std::async(std::launch::async, [&] {
    std::string text;
    std::array<char, 256> part{};
    for (ssize_t got = 0; (got = read(ends[0], part.data(), part.size())) > 0;) {
      text.append(part.data(), got);
    }
    close(ends[0]);
    return text;
  });
  EventPrinter(ends[1]).print(batch);
  close(ends[1]);
  return reading.get();
}

TEST(EventPrinter, LosesNothingToAFullPipeThatDoesNotBlock) {
  EventBatch batch;
  for (uint64_t line = 1; line <= 50'000; ++line) {
    batch.add({DecisionEvent::Kind::unknown, line, {.key = "k"}});
  }
  EXPECT_EQ(std::ranges::count(through_pipe(batch), '\n'), 50'000);
}

TEST(EventPrinter, NamesTheCauseOfAFailedWrite) {
  const int full = open("/dev/full", O_WRONLY);
  EventPrinter printer(full);
  EventBatch batch;
  batch.add_start({});
  printer.print(batch);
  printer.close();
  close(full);
  ASSERT_FALSE(printer.status());
  EXPECT_EQ(printer.status().error().message, "cannot write to standard output: No space left on device");
}

TEST(EventPrinter, AnEventIsNotDatedBeforeItCameThoughItJoinsAnOlderBatch) {
  const Decision decision{.key = "k"};
  EventBatch batch;
  batch.add({DecisionEvent::Kind::unknown, 1, decision});
  const DetectorTime before_second = detector_now(0s);
  batch.add({DecisionEvent::Kind::unknown, 2, decision});

  const std::string text = through_pipe(batch);
  EXPECT_GE(std::stoll(text.substr(text.rfind(':') + 1)), nanoseconds(before_second));
}

}  // namespace
}  // namespace pluck
