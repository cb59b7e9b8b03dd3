// pluck trust
#include "cli/read_options.h"
#include "client/link_trust.h"
#include "logbook/logbook_calls.h"

namespace pluck {
namespace {

Result<> trust(const Config& config, const RangeSet<uint32_t>& links) {
  if (const uint32_t last = links.ranges.back().end - 1; last >= config.detector.links()) {
    return bad_input("there is no link {}; the last is {}", last, config.detector.links() - 1);
  }
  for (uint32_t link = 0; link < config.detector.links(); ++link) {
    if (!links.contains(link)) {
      continue;
    }
    const Result<std::optional<Duration>> lead = trust_link(config, LinkId{link});
    PLUCK_TRY(lead);
    if (*lead) {
      enter_command(config, fmt::format("trust: the time of link {} was believed, {} its host's clock", link,
                                        offset_in_words(**lead)));
      fmt::print("The time of link {} is believed from now on. It is {} its host's clock.\n", link,
                 offset_in_words(**lead));
    } else {
      enter_command(
          config,
          fmt::format("trust: nothing changed, since the time of link {} was believed already", link));
      fmt::print("The time of link {} is believed already.\n", link);
    }
  }
  return {};
}

void describe(CommandLine& line) {
  auto links = std::make_shared<RangeSet<uint32_t>>();
  CLI::App& command = line.add("trust", "Believe the present time of a link whose samples are dropped for it",
                               [links](const Config& config) { return trust(config, *links); });
  add_ranges(command, "--link", "These links, such as 4-7,12; may be repeated", UINT32_MAX,
             [links](Range<uint32_t> more) { links->add(more); })
      ->type_name("L")
      ->required();
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
