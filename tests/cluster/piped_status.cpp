// One long-lived Client. For each line of its input it finds run 1, and prints who answers in status().
#include <iostream>
#include <string>

#include "client/client.h"
#include "config/load.h"

int main(int argc, char** argv) {
  if (argc != 2) {
    return 2;
  }
  const auto config = pluck::load_config(argv[1]);
  if (!config) {
    return 2;
  }
  const auto client = pluck::Client::connect(*config);
  if (!client) {
    return 1;
  }
  for (std::string line; std::getline(std::cin, line);) {
    if (!(*client)->find_run(pluck::RunNumber{1})) {
      return 1;
    }
    const auto status = (*client)->status();
    if (!status) {
      return 1;
    }
    for (const pluck::Node& node : config->nodes) {
      std::cout << (status->reports.at(node.id.value) ? node.name : "") << ' ';
    }
    for (const auto& [name, report] : status->added) {
      std::cout << (report ? name : "") << ' ';
    }
    std::cout << (status->leader ? "leader\n" : "\n") << std::flush;
  }
  return 0;
}
