// An outside source for readout-0 that writes what it reads, so that a test decides every timestamp and
// count. Standard input has link packets, one after another. It prints "ready" once it has the rings.
//
// Usage: piped_writer CONFIG
#include <pluck/config/load.h>
#include <pluck/ring/link_rings.h>

#include <cstdio>

namespace {

using namespace pluck;

struct Header {
  uint64_t format;
  uint32_t link;
  uint32_t samples;
  int64_t first;
  uint64_t board;
  uint64_t boot;
  uint64_t count;
};
constexpr size_t checksum_bytes = 4;

Result<> write_input(const Config& config) {
  Result<LinkRings> rings = LinkRings::open(config, 0, {.pace = 1ms});
  PLUCK_TRY(rings);
  std::vector<RingWriter> writers;
  for (size_t index = 0; index < rings->links().size(); ++index) {
    writers.push_back(rings->writer(index));
  }
  fmt::print("ready\n");
  PLUCK_CHECK(std::fflush(stdout) == 0);

  std::vector<std::byte> rest;
  for (Header header{}; std::fread(&header, sizeof(header), 1, stdin) == 1;) {
    const size_t bytes = size_t{header.samples} * config.detector.channels * sizeof(uint16_t);
    rest.resize(bytes + checksum_bytes);
    PLUCK_CHECK(std::fread(rest.data(), rest.size(), 1, stdin) == 1);
    writers.at(header.link)
        .write(SampleIndex{header.first}, {.boot = header.boot, .count = header.count},
               ByteView(rest).first(bytes), HostTime::now());
  }
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "Usage: piped_writer CONFIG\n");
    return 2;
  }
  const Result<> result = load_config(argv[1]).and_then(write_input);
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
  }
  return result ? 0 : 1;
}
