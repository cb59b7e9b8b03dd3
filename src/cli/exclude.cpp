// pluck exclude and pluck include
#include "cli/read_options.h"
#include "client/client.h"
#include "output/text.h"

namespace pluck {
namespace {

struct Targets {
  RangeSet<uint32_t> modules;
  RangeSet<uint32_t> links;
};

Result<RangeSet<LinkId>> links_of(const Targets& targets, const Geometry& detector) {
  RangeSet<LinkId> links;
  for (const auto [first, end] : targets.modules.ranges) {
    if (end > detector.modules) {
      return bad_input("there is no module {}; the last is {}", end - 1, detector.modules - 1);
    }
    links.add({detector.links_of(ModuleId{first}).begin, detector.links_of(ModuleId{end - 1}).end});
  }
  for (const auto [first, end] : targets.links.ranges) {
    if (end > detector.links()) {
      return bad_input("there is no link {}; the last is {}", end - 1, detector.links() - 1);
    }
    links.add({LinkId{first}, LinkId{end}});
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
  add_ranges(command, "--module", "All links of these modules, such as 4-7,12; may be repeated", UINT32_MAX,
             [targets](Range<uint32_t> modules) { targets->modules.add(modules); })
      ->type_name("M");
  add_ranges(command, "--link", "These links; may be repeated", UINT32_MAX, [targets](Range<uint32_t> links) {
    targets->links.add(links);
  })->type_name("L");
}

void describe(CommandLine& line) {
  add_command(line, "exclude", "Stop reading modules or links; without options, show which are excluded",
              true);
  add_command(line, "include", "Read excluded modules or links again", false);
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck
