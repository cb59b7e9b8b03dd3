// pluck hits, and pluck channels
#include <fmt/ranges.h>

#include "cli/link_options.h"
#include "cli/read_options.h"
#include "client/channel_inquiry.h"
#include "client/hit_follower.h"
#include "output/hit_text.h"
#include "output/standard_output.h"

namespace pluck {
namespace {

struct HitOptions {
  LinkOptions links;
  std::optional<GivenTime> from;
  std::optional<GivenTime> to;
  std::optional<double> seconds;
  uint64_t count = UINT64_MAX;
  bool json = false;
  bool watermarks = false;
};

Result<HitRequest> request_of(const Config& config, const HitOptions& options) {
  Result<RangeSet<LinkId>> links = options.links.chosen(config);
  PLUCK_TRY(links);
  const Duration offset = config.links.clock_offset;
  HitRequest request{std::move(*links)};
  if (options.from) {
    request.begin = options.from->with(offset);
  }
  if (options.to) {
    request.end = options.to->with(offset);
  }
  if (options.seconds && !options.from) {
    request.begin = detector_now(offset);
  }
  if (options.seconds) {
    request.end = std::min(*request.begin, end_of_time) + from_seconds(*options.seconds);
  }
  return request;
}

Result<> follow_hits(const Config& config, const HitOptions& options) {
  Result<HitRequest> request = request_of(config, options);
  PLUCK_TRY(request);
  const Result<std::unique_ptr<HitFollower>> follower = HitFollower::start(config, std::move(*request));
  PLUCK_TRY(follower);
  UnsearchedNotes notes(config.links.clock_offset);
  const auto say = [](const std::vector<std::string>& lines) {
    std::ranges::for_each(lines, [](const std::string& line) { fmt::print(stderr, "pluck: {}\n", line); });
  };
  bool needs_heading = !options.json;
  for (uint64_t left = options.count; left > 0;) {
    const Result<std::optional<HitBatch>> next = (*follower)->next();
    PLUCK_TRY(next);
    const HitBatch& batch = **next;
    Text text;
    append(text, std::exchange(needs_heading, false) ? heading_of_hits() : "");
    size_t row = 0;
    for (; row < batch.hits.size() && left > 0; ++row, --left) {
      options.json ? append_hit_json(text, batch.hits.at(row))
                   : append_hit_row(text, batch.hits.at(row), config.links.clock_offset);
    }
    if (options.watermarks && row == batch.hits.size()) {
      append_watermark_json(text, batch.watermark, batch.unsearched, batch.silent);
    }
    print_bulk({text.data(), text.size()});
    PLUCK_TRY(flush_output());
    if (!options.watermarks) {
      say(notes.follow(batch.unsearched, batch.silent, std::chrono::steady_clock::now()));
    }
    left = batch.is_last ? 0 : left;
  }
  say(notes.finish());
  return {};
}

Result<> show_channels(const Config& config, const HitOptions& options) {
  const Result<std::vector<LinkFigures>> all = options.links.chosen(config).and_then(
      [&](const RangeSet<LinkId>& links) { return read_channels(config, links); });
  PLUCK_TRY(all);
  Text text;
  append(text, options.json ? "" : heading_of_channels());
  for (const LinkFigures& link : *all) {
    for (uint32_t number = 0; number < config.detector.channels; ++number) {
      const ChannelFigures* figures = number < link.channels.size() ? &link.channels[number] : nullptr;
      (options.json ? append_channel_json : append_channel_row)(text, {link.link, number}, figures);
    }
  }
  print_bulk({text.data(), text.size()});
  return flush_output();
}

void describe(CommandLine& line) {
  auto options = std::make_shared<HitOptions>();
  CLI::App& hits = line.add("hits", "Follow the hits that the finders find",
                            [options](const Config& config) { return follow_hits(config, *options); });
  options->links.add_to(hits);
  add_time(hits, "--from", "Begin at this time, which may be up to a minute ago (default now)",
           [options](GivenTime given) { options->from = std::move(given); });
  CLI::Option* to = add_time(hits, "--to", "End at this time",
                             [options](GivenTime given) { options->to = std::move(given); });
  hits.add_option("--seconds", options->seconds, "End after so much detector time")
      ->type_name("S")
      ->check(within(1e-9, 1e8))
      ->excludes(to);
  bind_integer<uint64_t>(hits, "--count", options->count, "End after so many hits");
  CLI::Option* json = hits.add_flag("--json", options->json, "Print one JSON object a line");
  hits.add_flag("--watermarks", options->watermarks,
                "Also print objects that say how far the hits are whole, and what was not searched")
      ->needs(json);

  CLI::App& channels = line.add("channels", "Show each channel's pedestal, noise and rate of hits",
                                [options](const Config& config) { return show_channels(config, *options); });
  options->links.add_to(channels);
  channels.add_flag("--json", options->json, "Print one JSON object a line");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
