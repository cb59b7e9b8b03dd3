// libFuzzer's entry points. It ignores arguments that begin with two dashes, so those are ours:
// --target=NAME, and --seeds=FOLDER to write that target's seeds there first.
#include <spdlog/spdlog.h>

#include <fstream>
#include <map>
#include <optional>

#include "fuzz/target.h"

namespace pluck::fuzz {
namespace {

const std::map<std::string_view, const Target*> targets{
    {"frames", &frames_target},       {"handshake", &handshake_target},
    {"cluster", &cluster_target},     {"etcd", &etcd_target},
    {"page", &page_target},           {"pack", &pack_target},
    {"segment", &segment_target},     {"rings", &rings_target},
    {"decision", &decision_target},   {"packets", &packets_target},
    {"config", &config_target},       {"samples", &samples_target},
    {"rice", &rice_target},           {"manifest", &manifest_target},
    {"blob_file", &blob_file_target}, {"note", &note_target},
    {"query", &query_target},         {"history", &history_target},
    {"dump", &dump_manifest_target},  {"hits", &hits_target}};
const Target* chosen = nullptr;

std::optional<std::string_view> option(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) {
      return argument.substr(prefix.size());
    }
  }
  return std::nullopt;
}

void start(std::span<char*> arguments) {
  spdlog::set_level(spdlog::level::off);
  const auto found = targets.find(option(arguments, "--target=").value_or(""));
  if (found == targets.end()) {
    fmt::print(stderr, "--target must be one of:");
    for (const auto& [name, target] : targets) {
      fmt::print(stderr, " {}", name);
    }
    std::quick_exit(2);
  }
  chosen = found->second;
  if (const auto folder = option(arguments, "--seeds=")) {
    for (size_t number = 0; const Bytes& seed : chosen->seeds()) {
      PLUCK_CHECK((std::ofstream(fmt::format("{}/seed-{}", *folder, number++)) << seed.text()).good());
    }
  }
}

}  // namespace
}  // namespace pluck::fuzz

extern "C" int LLVMFuzzerInitialize(const int* count, char*** arguments) {
  pluck::fuzz::start({*arguments, static_cast<size_t>(*count)});
  return 0;
}

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size, unsigned seed) {
  const auto mutate = pluck::fuzz::chosen->mutate;
  if (mutate == nullptr || seed % 4 == 0) {
    return LLVMFuzzerMutate(data, size, max_size);
  }
  pluck::SimRandom random(seed);
  const pluck::Bytes mutated = mutate(pluck::Bytes::copy_of(std::as_bytes(std::span(data, size))), random);
  return mutated.text().copy(reinterpret_cast<char*>(data), max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pluck::fuzz::chosen->run(std::as_bytes(std::span(data, size)));
  return 0;
}
