#include "link/run.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "core/cores.h"
#include "link/pacing.h"
#include "link/simulated_links.h"
#include "link/udp_receiver.h"
#include "ring/link_rings.h"

namespace pluck {
namespace {

[[noreturn]] void write_forever(SimulatedLinks& links, Duration interval) {
  for (Instant wake = std::chrono::steady_clock::now();;) {
    links.write_until(std::chrono::system_clock::now());
    // Wake-ups that were missed are not made up for.
    wake += ((std::chrono::steady_clock::now() - wake) / interval + 1) * interval;
    std::this_thread::sleep_until(wake);
  }
}

Result<> simulate_links(const Config& config, const Pacing& pacing, LinkRings& rings) {
  const RingLayout& layout = rings.layout();
  const DetectorTime start = std::chrono::system_clock::now();
  std::vector<SimulatedLinks> shares;
  for (size_t thread = 0; thread < pacing.threads; ++thread) {
    const Range<size_t> share{layout.links.size() * thread / pacing.threads,
                              layout.links.size() * (thread + 1) / pacing.threads};
    shares.emplace_back(config, layout, rings.memory(), share, start).write_until(start);
  }
  PLUCK_TRY(rings.announce());
  spdlog::info("writing {} links on {} threads, every {:.1f} ms", layout.links.size(), pacing.threads,
               seconds(pacing.interval) * 1e3);

  std::vector<std::jthread> threads;
  for (SimulatedLinks& share : std::span(shares).subspan(1)) {
    threads.emplace_back(write_forever, std::ref(share), pacing.interval);
  }
  write_forever(shares.front(), pacing.interval);
}

Result<> receive_links(const Config& config, uint32_t readout, LinkRings& rings) {
  Result<LinkPort> port = LinkPort::listen(config, readout);
  PLUCK_TRY(port);
  UdpReceiver receiver(config, rings.layout(), rings.memory(), std::move(*port));
  PLUCK_TRY(rings.announce());
  for (;; std::this_thread::sleep_for(200ms)) {
    receiver.count_losses();
  }
}

}  // namespace

Result<> run_link(const Config& config, const Node& node) {
  if (config.links.source == LinkSettings::Source::external) {
    return bad_input("links.source is \"external\", so another program takes the place of {}", node.name);
  }
  const Pacing pacing = choose_pacing(config, node, available_cores());
  LinkRings::Options options{.fault_in_threads = pacing.fault_in_threads};
  if (config.links.are_simulated()) {
    options.pace = pacing.interval;
  }
  Result<LinkRings> rings = LinkRings::open(config, node.index, options);
  PLUCK_TRY(rings);
  return config.links.are_simulated() ? simulate_links(config, pacing, *rings)
                                      : receive_links(config, node.index, *rings);
}

}  // namespace pluck
