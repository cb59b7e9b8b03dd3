#include "storage/folder_disk.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "storage/folder.h"

namespace pluck {
namespace {

using Workers = boost::asio::thread_pool;

class FolderDisk final : public Disk {
 public:
  FolderDisk(SocketWorld& world, std::filesystem::path path) : world_(world), folder_(std::move(path)) {}

  void append(const std::string& file, uint64_t offset, std::vector<Bytes> parts, Lane lane,
              Done done) override {
    run(lane == Lane::log ? log_writers_ : bulk_writers_, std::move(done),
        [=, this, parts = std::move(parts)] { return folder_.append(file, offset, parts, lane); });
  }
  void sync(const std::string& file, Done done) override {
    run(bulk_writers_, std::move(done), [=, this] { return folder_.sync(file); });
  }
  void read(const std::string& file, ByteRange range, std::function<void(Result<Bytes>)> done) override {
    run(readers_, std::move(done), [=, this] { return folder_.read(file, range); });
  }
  void remove(const std::string& file, Done done) override {
    run(keepers_, std::move(done), [=, this] { return folder_.remove(file); });
  }
  void list(std::function<void(Result<std::vector<File>>)> done) override {
    run(keepers_, std::move(done), [this] { return folder_.list(); });
  }
  void measure(std::function<void(Result<Space>)> done) override {
    run(keepers_, std::move(done), [this] { return folder_.measure(); });
  }

 private:
  /// The work goes back with its result, to be freed where it was allocated. Otherwise malloc would keep a
  /// few small blocks of every size for each thread, scattered over the heap.
  template <class Callback, class Work>
  void run(Workers& workers, Callback done, Work work) {
    boost::asio::post(workers, [this, done = std::move(done), work = std::move(work)]() mutable {
      auto result = work();
      world_.post([done = std::move(done), result = std::move(result), work = std::move(work)]() mutable {
        std::ignore = work;
        done(std::move(result));
      });
    });
  }

  SocketWorld& world_;
  Folder folder_;
  Workers log_writers_{2};
  Workers bulk_writers_{4};
  Workers readers_{6};
  Workers keepers_{2};
};

}  // namespace

std::unique_ptr<Disk> open_folder_disk(SocketWorld& world, std::filesystem::path folder) {
  return std::make_unique<FolderDisk>(world, std::move(folder));
}

}  // namespace pluck
