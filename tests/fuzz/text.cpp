// What users write: decision lines, taken as far as the leader's selection, and configurations.
#include <regex>

#include "config/load.h"
#include "config/profiles.h"
#include "format/codec.h"
#include "fuzz/target.h"
#include "log/selection.h"
#include "play/decision_line.h"
#include "ring/layout.h"

namespace pluck::fuzz {
namespace {

constexpr DetectorTime origin = detector_time(1'800'000'000'000'000'000);

std::vector<Bytes> decision_seeds() {
  std::vector<Bytes> seeds;
  for (
      const std::string_view selector :
      {R"("modules":[3,0,3])", R"("modules":"all")", R"("random":{"count":2})", R"("sequential":{"count":3})",
       R"("activity":{"hits":[{"link":11,"t":7,"charge":9223372036854775807},{"link":0,"t":0,"charge":-2}],"neighbours":1})"}) {
    for (const std::string_view t : {"-5", "7035999999999999000"}) {
      seeds.push_back(Bytes::copy_of(fmt::format(
          R"({{"key":"\u00e9","t":{},"before":1,"after":9,"send":0,"type":"beam",{}}})", t, selector)));
    }
  }
  return seeds;
}

void parse_decision(ByteView input) {
  static DecisionParser parser;
  static const RunSettings settings{{4, 3, 2, 1us}, {.weights = {1, 0, 5, 1}}};
  const Bytes text = Bytes::copy_of(input);
  const std::optional<DecisionLine> line =
      parser.parse(text.text().substr(0, text.text().find('\n')), 1, origin, origin);
  if (!line || line->problem) {
    return;
  }
  const Bytes sent = encode(line->decision, newest_version);
  const Decision received = decode<Decision>(sent.view()).value();
  PLUCK_CHECK(encode(received, newest_version).text() == sent.text());
  if (check_decision(received)) {
    PLUCK_CHECK(received.window().begin <= received.window().end);
    const ModuleList modules = select_modules(received, settings, 3).value_or(ModuleList{});
    PLUCK_CHECK(modules == sorted_once_each(modules));
    PLUCK_CHECK(modules.empty() || modules.back().value < settings.detector.modules);
  }
}

/// The text with its commented-out settings and tables in force.
std::string with_every_setting(const std::string& text) {
  static const std::regex commented(R"(\n# (\[\[|[a-z_]+ = ))");
  return std::regex_replace(text, commented, "\n$1");
}

std::vector<Bytes> config_seeds() {
  static const std::regex comment("#.*\n");
  const std::string text =
      config_text(profiles().front()) +
      "[[simulation.fault]]\nkind = 'clock_jump'\nlink = 1\nlength_s = 0.5\nevery_s = 1\noffset_s = -3\n";
  return {Bytes::copy_of(std::regex_replace(text, comment, "\n")),
          Bytes::copy_of(std::regex_replace(with_every_setting(text), comment, "\n") +
                         "\n[[host]]\nname = 'b'\naddress = '::1'\nreadouts = 2\nbuilders = 2\n")};
}

void parse_configuration(ByteView input) {
  if (const Result<Config> config = parse_config(Bytes::copy_of(input).text(), "/fuzz/pluck.toml")) {
    PLUCK_CHECK(link_runs_by_module(*config).size() == config->detector.modules);
    const RingLayout rings(*config, 0);
    PLUCK_CHECK(!rings.links.empty() && rings.slots > 0 && HoldLayout(*config, rings).slots > 0);
  }
}

}  // namespace

const Target decision_target{decision_seeds, parse_decision};
const Target config_target{config_seeds, parse_configuration};

}  // namespace pluck::fuzz
