#include <set>

#include "simulated_storage.h"
#include "storage/segment_format.h"

namespace pluck {
namespace {

using Blob = SimulatedStorage::Blob;

void put_pages(SimulatedStorage& storage, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    storage.put(page_at(1, storage.blobs.size() + 1), 100);
  }
}

/// The hosts of the running nodes that have the page, one letter for each copy.
std::string hosts_of(SimulatedStorage& storage, const Blob& page) {
  std::string hosts;
  for (uint32_t node = 0; node < storage.size(); ++node) {
    if (storage.world(node).alive() && storage.find_on_disk(node, page) != nullptr) {
      hosts += storage.config.nodes[node].host;
    }
  }
  return hosts;
}

bool all_have_three_copies(SimulatedStorage& storage, size_t on_hosts = 3) {
  return std::ranges::all_of(storage.blobs, [&](const Blob& page) {
    const std::string hosts = hosts_of(storage, page);
    return hosts.size() == 3 && std::set(hosts.begin(), hosts.end()).size() == on_hosts;
  });
}

TEST(ThirdCopy, FollowsAtOnceOnAsManyHostsAsThereAre) {
  for (const auto& [hosts, apart] : {std::pair("abc", 3), {"aabbcc", 3}, {"aab", 2}, {"aaa", 1}}) {
    SimulatedStorage storage(hosts);
    put_pages(storage, 50);
    storage.loop.run_for(20ms);
    EXPECT_TRUE(all_have_three_copies(storage, apart)) << hosts;
    storage.loop.run_for(70s);
    EXPECT_EQ(storage.total("restored_blobs_total"), 0) << hosts;
  }
}

/// Puts a page as a leader does, and notes when it is on two nodes and when on three.
struct WitnessedPage {
  WitnessedPage(SimulatedStorage& storage, size_t size) {
    Buffer bytes(size);
    std::ranges::fill(bytes.span(), std::byte{7});
    page.bytes = bytes.share();
    storage.client->blobs->put_page(
        page_at(1, 1), {page.bytes}, checksum(page.bytes.view()),
        [this, &storage](BlobRef ref) {
          page.ref = ref;
          on_two = storage.loop.elapsed();
        },
        [this, &storage](bool stored) {
          EXPECT_TRUE(page.ref);
          EXPECT_TRUE(!stored || hosts_of(storage, page) == "abc");
          on_three = stored ? storage.loop.elapsed() : 1h;
        });
    storage.client->world.wake();
  }

  Blob page;
  Duration on_two{};
  Duration on_three{};
};

TEST(ThirdCopy, OfASmallPageLeavesWithTheFirstTwo) {
  for (const auto& [size, is_early] : {std::pair(4U << 10, true), {1U << 20, false}}) {
    SimulatedStorage storage;
    for (uint32_t node = 0; node < storage.size(); ++node) {
      storage.network.set_delay(storage.id(node), 10ms);
    }
    WitnessedPage put(storage, size);
    storage.loop.run_for(1s);
    ASSERT_GE(put.on_three, put.on_two);
    ASSERT_LT(put.on_three - put.on_two, 100ms);
    EXPECT_EQ(put.on_three - put.on_two < 10ms, is_early) << size;
  }
}

/// Counts the pages' bytes that the writer itself sends.
struct LargePages {
  static constexpr size_t size = 100U << 10;

  LargePages() {
    storage.network.tap = [this](NodeId from, NodeId /*to*/, std::vector<Message>& messages) {
      const bool is_writer = from.value >= storage.config.nodes.size();
      sent += is_writer && messages.front().payload.size() >= size ? 1 : 0;
      if (!is_writer && messages.front().payload.size() >= size) {
        on_the_way(messages);
      }
    };
  }
  /// Returns how many copies the writer has sent.
  size_t put(size_t count) {
    for (; count > 0; --count) {
      storage.put(page_at(1, storage.blobs.size() + 1), size);
      storage.loop.run_for(7ms);
    }
    storage.loop.run_for(600ms);
    EXPECT_TRUE(all_have_three_copies(storage));
    EXPECT_EQ(storage.total("restored_blobs_total"), 0);
    return std::exchange(sent, 0);
  }

  SimulatedStorage storage;
  std::function<void(std::vector<Message>&)> on_the_way = [](std::vector<Message>& /*messages*/) {};
  size_t sent = 0;
};

TEST(ThirdCopy, OfAStreamOfLargePagesComesFromAHolder) {
  LargePages pages;
  EXPECT_EQ(pages.put(7), 3 * 7);
  EXPECT_EQ(pages.put(20), 2 * 20);
}

TEST(ThirdCopy, ComesFromTheWriterForAWhileIfTheHoldersBytesAreLostOrWrong) {
  for (const bool is_lost : {true, false}) {
    LargePages pages;
    pages.put(10);
    const auto sound = std::exchange(pages.on_the_way, [&](std::vector<Message>& messages) {
      messages.front().payload = Bytes::copy_of("another page");
      messages.resize(is_lost ? 0 : 1);
    });
    EXPECT_EQ(pages.put(5), 3 * 5);
    pages.on_the_way = sound;
    EXPECT_EQ(pages.put(5), 3 * 5);
    pages.storage.loop.run_for(10s);
    EXPECT_EQ(pages.put(5), 2 * 5);
  }
}

TEST(ThirdCopy, ThatCameEarlyCountsNoMoreOnceItsNodeHasRestarted) {
  for (uint32_t quick = 0; quick < 3; ++quick) {
    SimulatedStorage storage;
    for (uint32_t node = 0; node < storage.size(); ++node) {
      storage.disks[node].conditions.delay = node == quick ? 100us : 300ms;
    }
    WitnessedPage put(storage, 100);
    storage.loop.run_for(10ms);
    storage.restart(quick, [](SimDisk& disk) { disk.wipe(); });
    // Or it would get the page again in a slow node's place.
    storage.network.tap = [&](NodeId /*from*/, NodeId to, std::vector<Message>& messages) {
      if (to == storage.id(quick) && messages.front().kind == PutBlob::kind && !put.page.ref) {
        messages.clear();
      }
    };
    storage.loop.run_for(5s);
    EXPECT_GT(put.on_three, 0ns);
  }
}

TEST(ThirdCopy, HoldsUpNoPage) {
  SimulatedStorage storage;
  storage.disks[2].conditions.delay = 100ms;
  put_pages(storage, 200);
  const auto was_slow = [](const Blob& page) { return page.took > 50ms; };
  EXPECT_LT(std::ranges::count_if(storage.blobs, was_slow), 5);
}

TEST(ThirdCopy, IsMadeOnceForPagesThatWereWrittenWithTwo) {
  SimulatedStorage storage("abcde");
  for (const uint32_t node : {2, 3, 4}) {
    storage.world(node).crash();
  }
  storage.loop.run_for(2s);
  put_pages(storage, 100);
  for (const uint32_t node : {2, 3, 4}) {
    storage.start(node);
  }
  EXPECT_TRUE(storage.within(5s, [&] { return storage.total("repairing") == 0; }));
  for (uint32_t node = 0; node < storage.size(); ++node) {
    storage.restart(node);
    storage.loop.run_for(5s);
  }
  EXPECT_TRUE(all_have_three_copies(storage));
}

TEST(ThirdCopy, RefillsTwoWipedNodesWithOneCopyEach) {
  SimulatedStorage storage;
  put_pages(storage, 100);
  storage.loop.run_for(1s);
  for (const uint32_t node : {0, 1}) {
    storage.restart(node, [](SimDisk& disk) { disk.wipe(); });
  }
  EXPECT_TRUE(storage.within(5s, [&] { return all_have_three_copies(storage); }));
  storage.restart(2, [](SimDisk& disk) { disk.wipe(); });
  EXPECT_TRUE(storage.within(5s, [&] { return all_have_three_copies(storage); }));
  EXPECT_EQ(storage.metric(2, "written_bytes_total"), 100 * 100);
}

TEST(ThirdCopy, MovesAwayFromANodeThatStaysSilent) {
  SimulatedStorage storage("abcde");
  put_pages(storage, 100);
  storage.loop.run_for(1s);
  storage.world(3).crash();
  EXPECT_TRUE(storage.within(35s, [&] { return all_have_three_copies(storage); }));
  EXPECT_TRUE(storage.within(2s, [&] { return storage.single_copies() == 0; }));
}

TEST(BadBlock, CostsOnlyThePageInIt) {
  constexpr uint64_t salt = 7;
  std::vector<Bytes> parts;
  uint32_t size = 0;
  for (uint64_t number = 0; number < 100; ++number) {
    const Bytes blob = Bytes::copy_of(std::string(block_bytes - entry_header_bytes, 'x'));
    const SegmentEntry entry{
        {1, number}, page_at(1, number), checksum(blob.view()), static_cast<uint32_t>(blob.size()), size};
    encode_entry(entry, blob, salt, parts);
    size = entry.end();
  }
  const Bytes file = Bytes::join(parts);
  const ByteRange bad{40 * block_bytes, 41 * block_bytes};
  SegmentScanner scanner(salt, size);
  for (ByteRange wanted = scanner.wanted(); !wanted.empty(); wanted = scanner.wanted()) {
    if (wanted.overlaps(bad)) {
      scanner.skip();
    } else {
      scanner.feed(file.view().subspan(wanted.begin, wanted.size()));
    }
  }
  EXPECT_EQ(scanner.entries().size(), 99U);
}

}  // namespace
}  // namespace pluck
