#pragma once

#include <map>
#include <random>

#include "blob/blob_store.h"
#include "net/register.h"
#include "turn_threads.h"

namespace pluck {

/// What a leader has round it, in simulated time: disks and an etcd that cost no processor time.
class InstantCluster final : public TurnWorld, public BlobStore, public Register {
 public:
  /// The means. Each call takes between half and one and a half times as long.
  struct Delays {
    double store_ms = 3;
    double swap_ms = 3;
  };
  struct Counts {
    uint64_t pages = 0;
    uint64_t page_bytes = 0;
    uint64_t swaps = 0;
  };

  explicit InstantCluster(Delays delays)
      : TurnWorld(std::make_shared<Turns>(), "sequencer"), delays_(delays) {}

  bool owns(Peer /*peer*/) const override { return false; }
  bool on_message(Peer /*peer*/, const Message& /*message*/) override { return false; }
  Instant step() override { return never; }
  void put(const BlobLabel& /*label*/, std::vector<Bytes> parts, std::function<void(BlobRef)> done) override {
    for (const Bytes& part : parts) {
      counts_.page_bytes += part.size();
    }
    ++counts_.pages;
    after(about(delays_.store_ms), std::bind_front(std::move(done), new_blob()));
  }
  void put_page(const BlobLabel& label, std::vector<Bytes> parts, Checksum /*sum*/,
                std::function<void(BlobRef)> done, std::function<void(bool)> on_third) override {
    put(label, std::move(parts),
        [done = std::move(done), on_third = std::move(on_third)](const BlobRef& ref) {
          done(ref);
          on_third(true);
        });
  }
  void put_again(const BlobRef& /*ref*/, const BlobLabel& /*label*/, Bytes /*bytes*/,
                 std::function<void(BlobRef)> /*done*/) override {}
  void get(const BlobRef& /*ref*/, Read /*read*/, GetCallback /*done*/) override {}
  void find_copies(const BlobRef& /*ref*/, std::function<void(std::vector<StorageId>)> /*done*/) override {}
  void find_page(const PageSearch& /*search*/, FindCallback /*done*/) override {}
  void survey(StorageId /*node*/, std::function<void(PageSurvey)> /*done*/) override {}
  void announce(StorageOrders /*orders*/) override {}
  bool can_store(BlobKind /*kind*/) const override { return true; }
  uint64_t free_bytes() const override { return uint64_t{1} << 50; }

  void read(Callback /*done*/) override {}
  void swap(std::string /*expected*/, std::string /*desired*/, Callback done) override {
    ++counts_.swaps;
    after(about(delays_.swap_ms), std::bind_front(std::move(done), Reply{Reply::Outcome::swapped}));
  }

  const Counts& counts() const { return counts_; }
  Counts take_counts() { return std::exchange(counts_, {}); }
  BlobRef new_blob() { return {.id = {1, ++serial_}, .size = 1}; }
  void after(Duration wait, std::function<void()> event) { events_.emplace(now() + wait, std::move(event)); }

  void advance(Duration time) {
    turns().now += time;
    while (!events_.empty() && events_.begin()->first <= now()) {
      events_.extract(events_.begin()).mapped()();
    }
  }

 private:
  Duration about(double ms) {
    return from_seconds(ms / 1e3 * std::uniform_real_distribution(0.5, 1.5)(jitter_));
  }

  Delays delays_;
  std::mt19937_64 jitter_{std::mt19937_64::default_seed};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  uint64_t serial_ = 0;
  Counts counts_;
  std::multimap<Instant, std::function<void()>> events_;
};

}  // namespace pluck
