// Hits and channels' figures, as lines of JSON and as rows for people.
#pragma once

#include <map>

#include "core/config.h"
#include "format/hit_messages.h"
#include "output/text.h"

namespace pluck {

void append_hit_json(Text& text, const FoundHit& hit);
std::string heading_of_hits();
void append_hit_row(Text& text, const FoundHit& hit, Duration clock_offset);

void append_watermark_json(Text& text, DetectorTime watermark, std::span<const Unsearched> unsearched,
                           const RangeSet<LinkId>& silent);

/// `figures` is null if the channel was not searched.
void append_channel_json(Text& text, LinkChannel channel, const ChannelFigures* figures);
std::string heading_of_channels();
void append_channel_row(Text& text, LinkChannel channel, const ChannelFigures* figures);

/// Tells a person what was not searched. Each trouble is told when it begins and when it has ended, however
/// many slices list it.
class UnsearchedNotes {
 public:
  explicit UnsearchedNotes(Duration clock_offset) : clock_offset_(clock_offset) {}

  std::vector<std::string> follow(std::span<const Unsearched> unsearched, const RangeSet<LinkId>& silent,
                                  Instant now);
  std::vector<std::string> finish();

 private:
  struct Trouble {
    UnsearchedReason reason;
    std::optional<uint32_t> channel;
    LinkId link;

    friend auto operator<=>(const Trouble&, const Trouble&) = default;
  };
  struct Spell {
    TimeRange window;
    Duration unsearched{};
    Instant heard_at;
  };

  void tell_ended(Instant before, std::vector<std::string>& lines);

  Duration clock_offset_;
  std::map<Trouble, Spell> open_;
  RangeSet<LinkId> silent_;
  Instant next_review_;
};

}  // namespace pluck
