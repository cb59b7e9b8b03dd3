#include "link/run.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "core/cores.h"
#include "core/waveform.h"
#include "link/pacing.h"
#include "link/share_team.h"
#include "link/simulated_links.h"
#include "link/udp_receiver.h"
#include "ring/link_rings.h"

namespace pluck {
namespace {

/// Links that are this late are written by any thread.
constexpr Duration patience = 7ms;
constexpr Duration reserve_interval = 10ms;

void write_in_step(const std::stop_token& stop, ShareTeam& team, Range<size_t> own, Duration interval) {
  for (Instant wake = std::chrono::steady_clock::now(); !stop.stop_requested();) {
    team.take_turn(own);
    // Wake-ups that were missed are not made up for.
    wake += ((std::chrono::steady_clock::now() - wake) / interval + 1) * interval;
    std::this_thread::sleep_until(wake);
  }
}

Range<size_t> part_of(size_t things, size_t place, size_t parts) {
  return {things * place / parts, things * (place + 1) / parts};
}

/// The rings' file, and the hold areas that go with it.
class Files {
 public:
  Files(const Config& config, const RingLayout& layout, SharedFile& rings)
      : layout_(layout), rings_(rings), holds_(HoldLayout(config, layout)) {
    keep();
  }

  SharedFile& rings() const { return rings_; }
  const CurrentHolds* holds() const { return &holds_; }
  /// False if another file has taken the rings' place.
  bool keep() {
    const bool is_current = rings_.keep_with_holds();
    rings_.offer_holds(layout_, holds_);
    return is_current;
  }

 private:
  const RingLayout& layout_;
  SharedFile& rings_;
  CurrentHolds holds_;
};

/// This and the next return with no error when another file has taken the rings' place.
Result<> simulate_links(const Config& config, const Bytes& waveform, const Pacing& pacing,
                        const RingLayout& layout, Files& files) {
  const HostTime start = HostTime::now();
  std::vector<SimulatedLinks> shares;
  const size_t all_threads = pacing.threads + pacing.reserves;
  for (size_t place = 0; place < all_threads; ++place) {
    const Range<size_t> share = part_of(layout.links.size(), place, all_threads);
    shares.emplace_back(config, layout, files.rings().memory(), share, start.clock, waveform, files.holds())
        .write_until(start);
  }
  PLUCK_TRY(files.rings().announce_writing());
  spdlog::info("writing {} links on {} threads, every {:.1f} ms", layout.links.size(), pacing.threads,
               seconds(pacing.interval) * 1e3);

  const auto write = [&](size_t share) { shares[share].write_until(HostTime::now()); };
  ShareTeam team(shares.size(), pacing.interval + patience, write, std::chrono::steady_clock::now);
  std::vector<std::jthread> threads;
  threads.reserve(all_threads);
  for (size_t thread = 0; thread < pacing.threads; ++thread) {
    threads.emplace_back(write_in_step, std::ref(team), part_of(shares.size(), thread, pacing.threads),
                         pacing.interval);
  }
  for (size_t reserve = 0; reserve < pacing.reserves; ++reserve) {
    const size_t last = part_of(shares.size(), reserve, pacing.reserves).end - 1;
    threads.emplace_back(write_in_step, std::ref(team), Range<size_t>{last, last}, reserve_interval);
  }
  while (files.keep()) {
    std::this_thread::sleep_for(ring_check_interval);
  }
  return {};
}

Result<> receive_links(const Config& config, uint32_t readout, const RingLayout& layout, Files& files) {
  Result<LinkPort> port = LinkPort::listen(config, readout);
  PLUCK_TRY(port);
  UdpReceiver receiver(config, readout, layout, files.rings().memory(), files.holds(), std::move(*port));
  PLUCK_TRY(files.rings().announce_writing());
  while (files.keep()) {
    receiver.count_losses();
    std::this_thread::sleep_for(ring_check_interval);
  }
  return {};
}

}  // namespace

Result<> run_link(const Config& config, const Node& node) {
  if (config.links.source == LinkSettings::Source::external) {
    return bad_input("links.source is \"external\", so another program takes the place of {}", node.name);
  }
  const Result<SampleRecipe> recipe = config.links.are_simulated() ? load_recipe(config) : SampleRecipe{};
  PLUCK_TRY(recipe);
  const Pacing pacing = choose_pacing(config, node, available_cores());
  LinkRings::Options options{.fault_in_threads = pacing.fault_in_threads};
  if (config.links.are_simulated()) {
    options.pace = pacing.interval;
  }
  const RingLayout layout(config, node.index);
  for (;;) {
    const Result<std::unique_ptr<SharedFile>> file = open_for_writing(config, node.index, layout, options);
    PLUCK_TRY(file);
    Files files(config, layout, **file);
    PLUCK_TRY(config.links.are_simulated() ? simulate_links(config, recipe->waveform, pacing, layout, files)
                                           : receive_links(config, node.index, layout, files));
    spdlog::warn("the rings' file was deleted and made anew, so the samples in it are lost");
  }
}

}  // namespace pluck
