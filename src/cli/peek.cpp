// pluck peek
#include <cmath>
#include <thread>

#include "cli/link_options.h"
#include "cli/read_options.h"
#include "client/peek_client.h"
#include "output/fragment_text.h"
#include "output/record_json.h"
#include "output/standard_output.h"

namespace pluck {
namespace {

struct PeekOptions {
  LinkOptions links;
  std::optional<GivenStretch> between;
  int64_t newest_ns = PeekRequest().newest.count();
  std::optional<double> every;
  std::optional<uint64_t> count;
  bool json = false;
};

/// The noise is that of each channel round its own mean, since pedestals differ.
std::string describe_link(const Peek& peek, const Record& record, LinkId link) {
  const uint32_t channels = peek.detector.channels;
  const std::span<const uint16_t> values = peek.values_of(link);
  std::vector<int64_t> sums(channels);
  std::vector<int64_t> squares(channels);
  uint16_t least = UINT16_MAX;
  uint16_t most = 0;
  int64_t count = 0;
  for (const SampleRange span : spans_between(peek.samples(), record.missing_on(link))) {
    count += span.size();
    const uint16_t* value = &values[(span.begin - peek.samples().begin) * channels];
    for (int64_t left = span.size(); left > 0; --left) {
      for (uint32_t channel = 0; channel < channels; ++channel, ++value) {
        sums[channel] += *value;
        squares[channel] += int64_t{*value} * *value;
        least = std::min(least, *value);
        most = std::max(most, *value);
      }
    }
  }
  if (count == 0) {
    return fmt::format("{:>8} {:>9}\n", link, 0);
  }
  double mean = 0;
  double variance = 0;
  for (uint32_t channel = 0; channel < channels; ++channel) {
    const double own = static_cast<double>(sums[channel]) / static_cast<double>(count);
    mean += own / channels;
    variance += (static_cast<double>(squares[channel]) / static_cast<double>(count) - own * own) / channels;
  }
  return fmt::format("{:>8} {:>9} {:>9.1f} {:>9.1f} {:>7} {:>7}\n", link, count, mean,
                     std::sqrt(std::max(variance, 0.0)), least, most);
}

void print_readable(const Peek& peek, Duration clock_offset) {
  const Record record = peek.as_record();
  print_bulk(fmt::format(
      "{}  {:.3f} us  {}\n{}{:>8} {:>9} {:>9} {:>9} {:>7} {:>7}\n", in_utc(peek.window.begin, clock_offset),
      seconds(peek.window.size()) * 1e6, peek.complete() ? "complete" : "incomplete",
      describe_fragments(record, peek.detector), "link", "samples", "mean", "noise", "least", "most"));
  for (const LinkRange links : peek.links.ranges) {
    for (LinkId link = links.begin; link < links.end; ++link) {
      print_bulk(describe_link(peek, record, link));
    }
  }
}

Result<> peek(const Config& config, const PeekOptions& options) {
  Result<RangeSet<LinkId>> links = options.links.chosen(config);
  PLUCK_TRY(links);
  const Duration offset = config.links.clock_offset;
  PeekRequest request{.links = std::move(*links), .newest = Duration{options.newest_ns}};
  if (options.between) {
    request.window = {options.between->first.with(offset), options.between->second.with(offset)};
  }
  PLUCK_TRY(request.checked_bytes(config.detector));
  const Result<std::unique_ptr<PeekClient>> client = PeekClient::start(config);
  PLUCK_TRY(client);
  Instant due = std::chrono::steady_clock::now();
  for (uint64_t left = options.count.value_or(options.every ? UINT64_MAX : 1); left > 0; --left) {
    std::this_thread::sleep_until(due);
    const PeekResult result = (*client)->peek(request);
    if (!result && options.every && result.error().is_busy) {
      fmt::print(stderr, "pluck: {}\n", result.error().message);
    } else if (!result) {
      return tl::unexpected<Error>(result.error());
    } else if (options.json) {
      write_peek_json(*result, print_bulk);
    } else {
      print_readable(*result, offset);
    }
    PLUCK_TRY(flush_output());
    due = std::max<Instant>(due + from_seconds(options.every.value_or(0)), std::chrono::steady_clock::now());
  }
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<PeekOptions>();
  CLI::App& command = line.add("peek", "Show samples from the buffers, without a run or a record",
                               [options](const Config& config) { return peek(config, *options); });
  options->links.add_to(command);
  CLI::Option* between = add_between(command, "The samples from one time up to another", options->between);
  bind_integer<int64_t>(command, "--newest", options->newest_ns,
                        "So many nanoseconds of the newest samples (default 1000000)")
      ->type_name("NS")
      ->excludes(between);
  CLI::Option* every = command.add_option("--every", options->every, "Peek again and again, so often")
                           ->type_name("SECONDS")
                           ->check(within(0, 86400))
                           ->excludes(between);
  bind_integer<uint64_t>(command, "--count", options->count, "With --every, stop after so many")
      ->needs(every);
  command.add_flag("--json", options->json, "Print one JSON object a line, with the samples");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
