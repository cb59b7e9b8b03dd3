// Peeks at a running cluster through the C++ library, at a steady rate or as fast as it can, and prints one
// JSON object. Each wait counts from when its peek was due. peeking.py runs it.
#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <random>

#include "client/peek_client.h"
#include "config/load.h"
#include "core/histogram.h"
#include "core/simulated_samples.h"
#include "core/waveform.h"

namespace pluck {
namespace {

struct Options {
  std::string config;
  double rate = 100'000;
  double seconds = 5;
  int64_t length_ns = 50'000;
  uint32_t links = 1;
  int64_t readout = 0;
  uint64_t in_flight = 4096;
  uint64_t check_every = 64;
};

Instant now() {
  return std::chrono::steady_clock::now();
}

class Run {
 public:
  Run(const Config& config, SampleRecipe recipe, const Options& options)
      : config_(config), recipe_(std::move(recipe)), options_(options) {
    for (LinkId link; link.value + options.links <= config.detector.links(); ++link) {
      if (options.readout < 0 || config.readout_of(link) == options.readout) {
        first_links_.push_back(link);
      }
    }
  }

  Result<> play() {
    if (first_links_.empty()) {
      return bad_input("the detector has no such links");
    }
    const Result<std::unique_ptr<PeekClient>> client = PeekClient::start(config_);
    PLUCK_TRY(client);
    if (const PeekResult first = (*client)->peek(draw()); !first) {
      return tl::unexpected<Error>(first.error());
    }
    const Instant began = now();
    for (uint64_t sent = 0; now() < began + from_seconds(options_.seconds);) {
      sent += options_.rate > 0 ? send_due(**client, began, sent) : fill_up(**client, sent);
    }
    (*client)->drain();
    const double took = seconds(now() - began);
    const auto ms = [&](double part) { return seconds(waits_.quantile(part)) * 1e3; };
    fmt::print(R"({{"hz":{:.1f},"mb_s":{:.1f},"p50_ms":{:.3f},"p99_ms":{:.3f},"busy":{},"incomplete":{},)"
               R"("checked":{},"wrong":{}}})"
               "\n",
               static_cast<double>(answered_) / took, static_cast<double>(bytes_) / took / 1e6, ms(0.5),
               ms(0.99), busy_, incomplete_, checked_, wrong_);
    return wrong_ == 0 ? Result<>() : failure("some peeks failed, or had wrong samples");
  }

 private:
  /// Anywhere in the younger half of the buffer, so that its samples are not in the cache.
  PeekRequest draw() {
    const LinkId link = first_links_[random_() % first_links_.size()];
    const DetectorTime end =
        detector_now(config_.links.clock_offset) - 100ms - Duration(random_() % (config_.buffer / 2).count());
    return {.links = {{{link, link + options_.links}}},
            .window = {{end - Duration{options_.length_ns}, end}}};
  }

  std::vector<PeekRequest> draw(uint64_t count) {
    std::vector<PeekRequest> batch(count);
    std::ranges::generate(batch, [this] { return draw(); });
    return batch;
  }

  uint64_t send_due(PeekClient& client, Instant began, uint64_t sent) {
    std::this_thread::sleep_for(100us);
    const uint64_t count = static_cast<uint64_t>(seconds(now() - began) * options_.rate) - sent;
    client.send(draw(count), [=, this](size_t place, const PeekResult& result) {
      note(result, began + from_seconds(static_cast<double>(sent + place + 1) / options_.rate));
    });
    return count;
  }

  uint64_t fill_up(PeekClient& client, uint64_t sent) {
    const uint64_t count = (options_.in_flight + 3) / 4;
    for (uint64_t ended = ended_; sent + count > ended + options_.in_flight; ended = ended_) {
      ended_.wait(ended);
    }
    client.send(draw(count), [this, due = now(), count](size_t, const PeekResult& result) {
      note(result, due);
      if (++ended_ % count == 0) {
        ended_.notify_one();
      }
    });
    return count;
  }

  void note(const PeekResult& peek, Instant due) {
    if (!peek) {
      ++(peek.error().is_busy ? busy_ : wrong_);
      return;
    }
    waits_.add(now() - due);
    bytes_ += peek->bytes.size();
    incomplete_ += peek->complete() ? 0 : 1;
    if (++answered_ % options_.check_every == 0 && peek->complete()) {
      const LinkId link = peek->links.ranges.back().end - 1;
      const ByteView given = std::as_bytes(peek->values_of(link));
      expected_.resize(given.size());
      simulate_samples(recipe_, config_.detector, link, peek->samples(), expected_);
      ++checked_;
      wrong_ += std::ranges::equal(given, expected_) ? 0 : 1;
    }
  }

  const Config& config_;
  SampleRecipe recipe_;
  const Options& options_;
  std::vector<LinkId> first_links_;
  std::mt19937_64 random_{std::random_device()()};
  std::atomic<uint64_t> ended_ = 0;

  // The client's thread has these until it has drained.
  Histogram waits_;
  std::vector<std::byte> expected_;
  uint64_t answered_ = 0;
  uint64_t bytes_ = 0;
  uint64_t busy_ = 0;
  uint64_t incomplete_ = 0;
  uint64_t checked_ = 0;
  uint64_t wrong_ = 0;
};

Result<> run(const Options& options) {
  const Result<Config> config = load_config(options.config);
  PLUCK_TRY(config);
  Result<SampleRecipe> recipe = load_recipe(*config);
  PLUCK_TRY(recipe);
  return Run(*config, std::move(*recipe), options).play();
}

}  // namespace
}  // namespace pluck

int main(int argc, char** argv) {
  pluck::Options options;
  CLI::App app("Peeks at random places in the buffers of a cluster with simulated links");
  app.option_defaults()->always_capture_default();
  app.add_option("config", options.config, "The cluster's configuration")->required();
  app.add_option("--rate", options.rate, "Peeks a second, or 0 for a flood");
  app.add_option("--seconds", options.seconds);
  app.add_option("--length", options.length_ns, "Of each window, in nanoseconds");
  app.add_option("--links", options.links, "Neighbouring links in each peek");
  app.add_option("--readout", options.readout, "The node of each peek's first link, or -1 for any");
  app.add_option("--in-flight", options.in_flight, "In a flood")->check(CLI::PositiveNumber);
  app.add_option("--check-every", options.check_every, "Compare one in so many with the true samples")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const pluck::Result<> done = pluck::run(options);
  if (!done) {
    fmt::print(stderr, "{}\n", done.error().message);
  }
  return done ? 0 : 1;
}
