#include "output/awaited_readouts.h"

#include "core/wording.h"
#include "output/text.h"

namespace pluck {

std::optional<std::string> describe_awaited_readouts(const std::optional<TriggerStatus>& status,
                                                     const Config& config) {
  constexpr size_t most_named = 8;
  if (!status || !status->state || status->awaited_readouts.readouts.empty()) {
    return std::nullopt;
  }
  const AwaitedReadouts& awaited = status->awaited_readouts;
  std::vector<std::string> names;
  std::ranges::transform(awaited.readouts, std::back_inserter(names),
                         [](uint32_t readout) { return fmt::format("readout-{}", readout); });
  RangeSet<LinkId> links;
  for (LinkId link; link.value < config.detector.links(); ++link) {
    if (std::ranges::binary_search(awaited.readouts, config.readout_of(link))) {
      links.add({link, link + 1});
    }
  }
  std::vector<std::string> waiting;
  for (const auto& [count, noun] : {std::pair(awaited.triggers, "trigger"), {awaited.dumps, "dump"}}) {
    if (count > 0) {
      waiting.push_back(counted(count, noun));
    }
  }
  return fmt::format(
      "{} cannot be saved without {}, which may still hold the samples; `pluck exclude` of link {} would "
      "give "
      "those up",
      fmt::join(waiting, " and "), some_of(names, most_named), list_ranges(links - status->state->excluded));
}

}  // namespace pluck
