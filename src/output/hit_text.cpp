#include "output/hit_text.h"

#include <fmt/ranges.h>

#include "records/dates.h"

namespace pluck {
namespace {

/// A trouble has ended if no slice has listed it for this long.
constexpr Duration quiet_time = 2s;

std::string_view separator(bool& is_first) {
  return std::exchange(is_first, false) ? "" : ",";
}

void append_links(Text& text, const RangeSet<LinkId>& links) {
  bool is_first = true;
  append(text, "[");
  for (const LinkRange range : links.ranges) {
    for (LinkId link = range.begin; link < range.end; ++link) {
      append_all(text, separator(is_first), link.value);
    }
  }
  append(text, "]");
}

std::string place_of(const RangeSet<LinkId>& links, std::optional<uint32_t> channel = {}) {
  return fmt::format("{}link{} {}", channel ? fmt::format("channel {} of ", *channel) : "",
                     length_of(links) == 1 ? "" : "s", list_ranges(links));
}

}  // namespace

void append_hit_json(Text& text, const FoundHit& hit) {
  append_all(text, R"({"link":)", hit.link.value, R"(,"channel":)", hit.channel, R"(,"t":)",
             nanoseconds(hit.t), R"(,"samples":)", hit.samples, R"(,"peak":)", hit.peak, R"(,"charge":)",
             hit.charge, "}\n");
}

std::string heading_of_hits() {
  return fmt::format("{:<30} {:>6} {:>8} {:>8} {:>7} {:>9}\n", "time", "link", "channel", "samples", "peak",
                     "charge");
}

void append_hit_row(Text& text, const FoundHit& hit, Duration clock_offset) {
  fmt::format_to(fmt::appender(text), "{:<30} {:>6} {:>8} {:>8} {:>7} {:>9}\n", in_utc(hit.t, clock_offset),
                 hit.link, hit.channel, hit.samples, hit.peak, hit.charge);
}

void append_watermark_json(Text& text, DetectorTime watermark, std::span<const Unsearched> unsearched,
                           const RangeSet<LinkId>& silent) {
  append_all(text, R"({"watermark":)", nanoseconds(watermark), R"(,"unsearched":[)");
  bool is_first = true;
  for (const Unsearched& entry : unsearched) {
    append_all(text, separator(is_first), R"({"links":)");
    append_links(text, {{entry.links}});
    append_all(text, R"(,"channel":)", entry.channel ? fmt::to_string(*entry.channel) : "null",
               R"(,"begin":)", nanoseconds(entry.window.begin), R"(,"end":)", nanoseconds(entry.window.end),
               R"(,"reason":")", name_of(entry.reason), R"("})");
  }
  append(text, R"(],"silent":)");
  append_links(text, silent);
  append(text, "}\n");
}

void append_channel_json(Text& text, LinkChannel channel, const ChannelFigures* figures) {
  append_all(text, R"({"link":)", channel.link.value, R"(,"channel":)", channel.channel, ",");
  if (figures == nullptr) {
    append(text, R"("pedestal":null,"noise":null,"rate_hz":null,"condition":"unsearched")");
  } else {
    fmt::format_to(fmt::appender(text),
                   R"("pedestal":{:.2f},"noise":{:.2f},"rate_hz":{:.2f},"condition":"{}")", figures->pedestal,
                   figures->noise, figures->rate_hz, name_of(figures->condition));
  }
  append(text, "}\n");
}

std::string heading_of_channels() {
  return fmt::format("{:>6} {:>8} {:>9} {:>7} {:>10}  condition\n", "link", "channel", "pedestal", "noise",
                     "hits/s");
}

void append_channel_row(Text& text, LinkChannel channel, const ChannelFigures* figures) {
  fmt::format_to(fmt::appender(text), "{:>6} {:>8} ", channel.link, channel.channel);
  if (figures == nullptr) {
    fmt::format_to(fmt::appender(text), "{0:>9} {0:>7} {0:>10}  unsearched\n", "-");
  } else {
    fmt::format_to(fmt::appender(text), "{:>9.1f} {:>7.1f} {:>10.1f}  {}\n", figures->pedestal,
                   figures->noise, figures->rate_hz, name_of(figures->condition));
  }
}

std::vector<std::string> UnsearchedNotes::follow(std::span<const Unsearched> unsearched,
                                                 const RangeSet<LinkId>& silent, Instant now) {
  std::vector<std::string> lines;
  for (const Unsearched& entry : unsearched) {
    RangeSet<LinkId> begun;
    for (LinkId link = entry.links.begin; link < entry.links.end; ++link) {
      const auto [found, is_new] =
          open_.try_emplace({entry.reason, entry.channel, link}, Spell{entry.window});
      found->second.window.end = entry.window.end;
      found->second.unsearched += entry.window.size();
      found->second.heard_at = now;
      begun.add({link, is_new ? link + 1 : link});
    }
    if (!begun.empty()) {
      lines.push_back(fmt::format("not searching {} from {} ({})", place_of(begun, entry.channel),
                                  in_utc(entry.window.begin, clock_offset_), name_of(entry.reason)));
    }
  }
  if (now >= next_review_) {
    next_review_ = now + quiet_time / 4;
    tell_ended(now - quiet_time, lines);
  }
  if (const RangeSet<LinkId> fallen = silent - silent_; !fallen.empty()) {
    lines.push_back(fmt::format("no answer from the finder of {}; waiting for it", place_of(fallen)));
  }
  if (const RangeSet<LinkId> back = std::exchange(silent_, silent) - silent; !back.empty()) {
    lines.push_back(fmt::format("the finder of {} answers again", place_of(back)));
  }
  return lines;
}

std::vector<std::string> UnsearchedNotes::finish() {
  std::vector<std::string> lines;
  tell_ended(never, lines);
  return lines;
}

void UnsearchedNotes::tell_ended(Instant before, std::vector<std::string>& lines) {
  std::map<std::tuple<UnsearchedReason, std::optional<uint32_t>, TimeRange, Duration>, RangeSet<LinkId>>
      ended;
  std::erase_if(open_, [&](const auto& each) {
    const auto& [trouble, spell] = each;
    if (spell.heard_at < before) {
      ended[{trouble.reason, trouble.channel, spell.window, spell.unsearched}].add(
          {trouble.link, trouble.link + 1});
    }
    return spell.heard_at < before;
  });
  for (const auto& [what, links] : ended) {
    const auto& [reason, channel, window, length] = what;
    lines.push_back(fmt::format("{:.6g} s of {} went unsearched, up to {} ({})", seconds(length),
                                place_of(links, channel), in_utc(window.end, clock_offset_),
                                name_of(reason)));
  }
}

}  // namespace pluck
