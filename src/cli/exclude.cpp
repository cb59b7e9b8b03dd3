// pluck exclude and pluck include
#include "cli/command_line.h"
#include "client/client.h"
#include "output/text.h"

namespace pluck {
namespace {

struct Targets {
  std::vector<uint32_t> modules;
  std::vector<uint32_t> links;
};

Result<RangeSet<LinkId>> links_of(const Targets& targets, const Geometry& detector) {
  RangeSet<LinkId> links;
  for (const uint32_t module : targets.modules) {
    if (module >= detector.modules) {
      return bad_input("there is no module {}; the last is {}", module, detector.modules - 1);
    }
    links.add(detector.links_of(ModuleId{module}));
  }
  for (const uint32_t link : targets.links) {
    if (link >= detector.links()) {
      return bad_input("there is no link {}; the last is {}", link, detector.links() - 1);
    }
    links.add({LinkId{link}, LinkId{link + 1}});
  }
  return links;
}

Result<> set_excluded(const Config& config, const Targets& targets, bool excluded) {
  const Result<RangeSet<LinkId>> links = links_of(targets, config.detector);
  PLUCK_TRY(links);
  if (links->empty() && !excluded) {
    return bad_input("say what to include, with --module M or --link L");
  }
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  for (const LinkRange range : links->ranges) {
    PLUCK_TRY((*client)->command(SetExcluded{range, excluded}));
  }
  return (*client)->head().map(
      [](const Head& head) { fmt::print("Excluded links: {}\n", list_ranges(head.state.excluded)); });
}

void add_command(CommandLine& line, const std::string& name, const std::string& purpose, bool excluded) {
  auto targets = std::make_shared<Targets>();
  CLI::App& command =
      line.add(name, purpose, [=](const Config& config) { return set_excluded(config, *targets, excluded); });
  add_integer<uint32_t>(command, "--module", "All links of this module; may be repeated",
                        [targets](uint32_t module) { targets->modules.push_back(module); })
      ->type_name("M")
      ->trigger_on_parse();
  add_integer<uint32_t>(command, "--link", "This link; may be repeated",
                        [targets](uint32_t link) { targets->links.push_back(link); })
      ->type_name("L")
      ->trigger_on_parse();
}

void describe(CommandLine& line) {
  add_command(line, "exclude", "Stop reading modules or links; without options, show which are excluded",
              true);
  add_command(line, "include", "Read excluded modules or links again", false);
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
