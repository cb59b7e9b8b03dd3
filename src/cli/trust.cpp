// pluck trust
#include "cli/command_line.h"
#include "client/link_trust.h"
#include "logbook/logbook_calls.h"

namespace pluck {
namespace {

Result<> trust(const Config& config, const std::vector<uint32_t>& links) {
  for (const uint32_t link : links) {
    if (link >= config.detector.links()) {
      return bad_input("there is no link {}; the last is {}", link, config.detector.links() - 1);
    }
  }
  for (const uint32_t link : links) {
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
  auto links = std::make_shared<std::vector<uint32_t>>();
  CLI::App& command = line.add("trust", "Believe the present time of a link whose samples are dropped for it",
                               [links](const Config& config) { return trust(config, *links); });
  add_integer<uint32_t>(command, "--link", "This link; may be repeated",
                        [links](uint32_t link) { links->push_back(link); })
      ->type_name("L")
      ->trigger_on_parse()
      ->required();
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
