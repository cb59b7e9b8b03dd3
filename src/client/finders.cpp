#include "client/finders.h"

#include "format/hit_messages.h"

namespace pluck {

Result<std::map<uint32_t, RangeSet<LinkId>>> links_by_finder(const Config& config,
                                                             const RangeSet<LinkId>& links) {
  if (!config.hits.is_on()) {
    return bad_input("no finders run: set `threshold` in [hits] (docs/operate/hits.md)");
  }
  std::map<uint32_t, RangeSet<LinkId>> served;
  for (const LinkRange range : links.ranges) {
    if (!range.empty() && range.end.value > config.detector.links()) {
      return bad_input("there is no link {}; the last is {}", range.end - 1, config.detector.links() - 1);
    }
    for (LinkId link = range.begin; link < range.end; ++link) {
      served[config.readout_of(link)].add({link, link + 1});
    }
  }
  if (served.empty()) {
    return bad_input("name at least one link");
  }
  return served;
}

Duration patience_with_finders(const Config& config) {
  return std::max(config.link_wait, 4 * longest_wait_for_slices);
}

Result<> check_format_of_finder(const World& world, const Node& finder) {
  if (const FormatVersion version = world.version_of(peer_of(finder)); version < AskSlices::added_in) {
    return failure(
        "{} speaks format {}, which has no hits: upgrade Pluck on every host, and raise `format` in "
        "[cluster] "
        "to {} (docs/operate/changes.md#raise-the-format)",
        finder.name, version, AskSlices::added_in);
  }
  return {};
}

Error no_finder_answers(const std::optional<Error>& refusal) {
  return refusal.value_or(
      Error{.message = "no finder of those links answers; is the cluster up? `pluck status` tells"});
}

}  // namespace pluck
