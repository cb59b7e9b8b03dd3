#include "sim/formats.h"

#include <fstream>
#include <set>

#include "config/parse.h"

namespace pluck::sim {
namespace {

/// A message's line begins with its name, a space, its kind and a colon.
std::set<MessageKind> read_kinds_of_last_release() {
  std::set<MessageKind> kinds;
  std::ifstream schemas(fmt::format(PLUCK_GOLDEN_FILES "/schemas.{}", oldest_spoken_version));
  for (std::string line; std::getline(schemas, line);) {
    if (const size_t space = line.find(' '); line.at(space - 1) != ':') {
      kinds.insert(std::stoi(line.substr(space)));
    }
  }
  PLUCK_CHECK(!kinds.empty());
  return kinds;
}

}  // namespace

void FormatChecker::note_command(const Action& action) {
  if (const auto* apply = std::get_if<Reconfigure>(&action)) {
    allow(format_in(apply->next.source.text).value_or(0));
  }
}

void FormatChecker::on_commit() {
  const std::vector<LoggedPage>& pages = ledger_.pages();
  if (pages.empty()) {
    return;
  }
  const PageHeader& last = pages.back().header;
  findings_.require(last.format <= highest_, "format", "page {} has format {}, and {} is the highest applied",
                    last.number, last.format, highest_);
  findings_.require(pages.size() == 1 || pages[pages.size() - 2].header.format <= last.format, "format",
                    "the format falls to {} at page {}", last.format, last.number);
}

void FormatChecker::on_transmit(const Message& message) {
  static const std::set<MessageKind> known = read_kinds_of_last_release();
  findings_.require(message.version <= highest_, "format", "a message of kind {} is sent in version {}",
                    message.kind, message.version);
  findings_.require(message.version > oldest_spoken_version || known.contains(message.kind), "format",
                    "a message of kind {} is sent in version {}, which has none", message.kind,
                    message.version);
}

void mix_versions(Cluster& cluster, const Config& config, uint64_t seed) {
  const auto draw = [&cluster, random = std::make_shared<SimRandom>(seed)](const Node& node) {
    cluster.network.set_spoken(node.id, random->one_of({oldest_spoken_version, newest_version}));
  };
  std::ranges::for_each(config.nodes, draw);
  cluster.on_start = [draw, before = std::move(cluster.on_start)](const Node& node) {
    before(node);
    draw(node);
  };
}

}  // namespace pluck::sim
