#include <gmock/gmock.h>

#include <thread>

#include "blob/blob_store.h"
#include "storage/bookmark_file.h"
#include "storage/folder.h"
#include "storage/folder_disk.h"
#include "storage/storage_node.h"
#include "support/heap_growth.h"
#include "support/loopback_cluster.h"
#include "support/temporary_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

Bytes counting_bytes(size_t size) {
  Buffer buffer(size);
  std::ranges::generate(buffer.span(),
                        [count = size]() mutable { return static_cast<std::byte>(++count % 251); });
  return buffer.share();
}

class FolderTest : public testing::Test {
 protected:
  Result<> append(uint64_t offset, std::vector<Bytes> parts) {
    return folder_.append("file", offset, parts, Disk::Lane::bulk);
  }

  TemporaryFolder parent_;
  fs::path path_ = parent_.path() / "node" / "blobs";
  Folder folder_{path_};
};

TEST_F(FolderTest, ReadsBackAnyRangeOfWhatWasAppended) {
  const std::vector<Bytes> parts{counting_bytes(5), counting_bytes(5'000'001), {}, counting_bytes(4096)};
  const Bytes all = Bytes::join(parts);
  ASSERT_TRUE(append(0, {Bytes::copy_of("first")}));
  ASSERT_TRUE(append(block_bytes, parts));
  const uint64_t size = block_bytes + round_up(all.size(), block_bytes);
  EXPECT_EQ(folder_.list().value().at(0).size, size);

  EXPECT_EQ(folder_.read("file", {3, 7})->text(), std::string_view("st\0\0", 4));
  for (const ByteRange range : {ByteRange{0, all.size()}, {4095, 4097}, {77, 77}, {2'000'001, 4'500'000}}) {
    EXPECT_EQ(folder_.read("file", {block_bytes + range.begin, block_bytes + range.end})->text(),
              all.text().substr(range.begin, range.size()));
  }
  EXPECT_EQ(folder_.read("file", {size - 3, size + 9000})->size(), 3);
  EXPECT_EQ(folder_.read("file", {size + 5, size + 9})->size(), 0);
}

TEST_F(FolderTest, RefusesToAppendToAFileThatWasCut) {
  ASSERT_TRUE(append(0, {counting_bytes(8192)}));
  fs::resize_file(path_ / "file", 5000);
  EXPECT_THAT(append(8192, {counting_bytes(1)}).error().message, testing::HasSubstr("has changed it"));
  EXPECT_EQ(folder_.read("file", {0, 8192})->size(), 5000);
}

TEST_F(FolderTest, AFolderThatIsGoneIsEmptyUntilTheNextNewFile) {
  ASSERT_TRUE(append(0, {counting_bytes(1)}));
  fs::remove_all(path_.parent_path());
  EXPECT_FALSE(append(block_bytes, {counting_bytes(1)}));
  EXPECT_TRUE(folder_.list().value().empty());
  EXPECT_TRUE(folder_.read("file", {0, 1}).value().empty());
  EXPECT_TRUE(folder_.remove("file"));
  EXPECT_GT(folder_.measure().value().total_bytes, 0);
  EXPECT_TRUE(append(0, {counting_bytes(1)}));
}

TEST_F(FolderTest, SaysWhyItCannotWrite) {
  ASSERT_TRUE(Folder(parent_.path()).append("node", 0, {}, Disk::Lane::log));
  EXPECT_THAT(append(0, {counting_bytes(1)}).error().message, testing::HasSubstr("Not a directory"));
  EXPECT_FALSE(folder_.list());
}

TEST(FolderDisk, LeavesNoMemoryWithItsThreads) {
  const LoopbackCluster cluster(Role::storage, 2);
  const std::unique_ptr<SocketWorld> world = SocketWorld::create(cluster.config, std::nullopt).value();
  const std::unique_ptr<BlobStore> idle = BlobStore::create(*world, cluster.config);
  const std::unique_ptr<Disk> disk = open_folder_disk(*world, cluster.config, cluster.config.nodes[0]);
  const HeapGrowth growth;
  int unfinished = 0;
  for (; unfinished < 40; ++unfinished) {
    std::vector<Bytes> parts(1000);
    std::ranges::generate(parts, [size = 0]() mutable { return counting_bytes(++size); });
    const Disk::Lane lane = unfinished % 2 == 0 ? Disk::Lane::log : Disk::Lane::bulk;
    disk->append(std::to_string(unfinished), 0, std::move(parts), lane,
                 [&](const Result<>& appended) { unfinished -= appended ? 1 : 0; });
  }
  ASSERT_TRUE(run_until(*world, *idle, [&] { return unfinished == 0; }));
  EXPECT_LT(growth.bytes(), 500'000);
}

class RunningNode {
 public:
  RunningNode(const Config& config, const Node& node)
      : world_(SocketWorld::create(config, node.id).value()),
        disk_(open_folder_disk(*world_, config, node)),
        bookmarks_(open_bookmark_file(*world_, config, node)),
        machine_(make_storage_node(*world_, *disk_, *bookmarks_, config, node)),
        thread_([this] { world_->run(*machine_); }) {}
  ~RunningNode() {
    world_->post([this] { world_->stop(); });
  }

 private:
  std::unique_ptr<SocketWorld> world_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<BookmarkStore> bookmarks_;
  std::unique_ptr<Machine> machine_;
  std::jthread thread_;
};

TEST(RealStorage, KeepsBlobsThroughRestartsAndADeletedFolder) {
  const LoopbackCluster cluster(Role::storage, 2);
  const Config& config = cluster.config;
  std::optional<RunningNode> first(std::in_place, config, config.nodes[0]);
  std::optional<RunningNode> second(std::in_place, config, config.nodes[1]);
  const std::unique_ptr<SocketWorld> world = SocketWorld::create(config, std::nullopt).value();
  const std::unique_ptr<BlobStore> store = BlobStore::create(*world, config);

  StorageOrders orders;
  orders.lineage.begin({.id = EraId{1}});
  const auto lead_until = [&](const std::function<bool()>& done) {
    return run_until(*world, *store, [&] {
      store->announce(orders);
      return done();
    });
  };

  std::vector<BlobRef> refs;
  const std::vector<size_t> sizes{0, 1, 4096, 70'001, 3'000'000, 8U << 20};
  for (const size_t size : sizes) {
    store->put({size < 5000 ? BlobKind::page : BlobKind::pack}, {counting_bytes(size)},
               [&](BlobRef ref) { refs.push_back(ref); });
  }
  ASSERT_TRUE(lead_until([&] { return refs.size() == sizes.size(); }));

  fs::rename(config.nodes[1].dir, config.dir / "gone");
  for (const BlobRef& ref : refs) {
    size_t copies = 0;
    std::function<void(std::vector<StorageId>)> count = [&](const std::vector<StorageId>& nodes) {
      if (copies = nodes.size(); copies == 1) {
        store->find_copies(ref, count);
      }
    };
    store->find_copies(ref, count);
    ASSERT_TRUE(run_until(*world, *store, [&] { return copies == 2; }));
  }

  first.reset();
  second.emplace(config, config.nodes[1]);
  size_t read = 0;
  for (const BlobRef& ref : refs) {
    store->get(ref, [&](const Result<Bytes>& bytes) {
      EXPECT_TRUE(bytes && bytes->text() == counting_bytes(ref.size).text());
      ++read;
    });
  }
  EXPECT_TRUE(run_until(*world, *store, [&] { return read == refs.size(); }));
}

}  // namespace
}  // namespace pluck
