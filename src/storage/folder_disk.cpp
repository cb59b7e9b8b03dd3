#include "storage/folder_disk.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "config/host_copy.h"
#include "storage/folder.h"
#include "storage/mount_guard.h"
#include "storage/move_guard.h"

namespace pluck {
namespace {

using Workers = boost::asio::thread_pool;

constexpr Duration mount_review_interval = 1s;

class FolderDisk final : public Disk {
 public:
  FolderDisk(SocketWorld& world, const Config& config, const Node& node, std::function<void()> on_moved)
      : world_(world),
        config_(config),
        node_(node),
        on_moved_(std::move(on_moved)),
        guard_(config, node),
        move_guard_(blob_folder(node), copies_dir(config.dir)),
        folder_(blob_folder(node)) {}
  ~FolderDisk() override { folder_.stop_waiting(); }

  void append(const std::string& file, uint64_t offset, std::vector<Bytes> parts, Lane lane,
              Done done) override {
    run(lane == Lane::bulk ? bulk_writers_ : log_writers_, std::move(done),
        [=, this, parts = std::move(parts)] { return folder_.append(file, offset, parts, lane); });
  }
  void sync(const std::string& file, Done done) override {
    run(bulk_writers_, std::move(done), [=, this] { return folder_.sync(file); });
  }
  void read(const std::string& file, ByteRange range, std::function<void(Result<Bytes>)> done) override {
    run(readers_, std::move(done), [=, this] { return folder_.read(file, range); });
  }
  bool is_forbidden(const std::string& file) const override { return folder_.is_forbidden(file); }
  bool is_cramped() const override { return folder_.is_cramped(); }
  uint64_t last_room_bytes() const override { return folder_.last_room_bytes(); }
  bool reclaim_tail(const std::string& file, uint64_t size) override {
    return folder_.reclaim_tail(file, size);
  }
  void remove(const std::string& file, Done done) override {
    run(keepers_, std::move(done), [=, this] { return folder_.remove(file); });
  }
  void list(std::function<void(Result<std::vector<File>>)> done) override {
    run(keepers_, std::move(done), [this] { return folder_.list(); });
  }
  void measure(std::function<void(Result<Space>)> done) override {
    const bool reviews = world_.now() >= next_review_;
    if (reviews) {
      next_review_ = world_.now() + mount_review_interval;
    }
    const auto add_neighbours = [this, reviews, done = std::move(done)](Result<Space> space) {
      if (space && reviews) {
        neighbours_ = space->neighbours;
      } else if (space) {
        space->neighbours = neighbours_;
      }
      done(std::move(space));
    };
    run(keepers_, add_neighbours, [this, reviews, to_keep = std::exchange(to_keep_, std::nullopt)] {
      if (to_keep) {
        folder_.keep(*to_keep);
      }
      return reviews ? review() : folder_.measure();
    });
  }
  void keep(uint64_t bytes) override { to_keep_ = bytes; }

 private:
  Result<Space> review() {
    PLUCK_TRY(guard_.refresh());
    return folder_.measure().map([this](Space space) {
      space.neighbours = find_neighbours(config_, node_);
      return space;
    });
  }

  Result<> check_place() {
    Result<> unmoved = move_guard_.check();
    if (!unmoved) {
      world_.post(on_moved_);
    }
    PLUCK_TRY(guard_.check());
    return unmoved;
  }

  /// The second check catches a disk that was unmounted or moved between the first and the work.
  template <class Work>
  auto while_in_place(Work& work) -> decltype(work()) {
    PLUCK_TRY(check_place());
    auto result = work();
    PLUCK_TRY(check_place());
    return result;
  }

  /// The work goes back with its result, to be freed where it was allocated. Otherwise malloc would keep a
  /// few small blocks of every size for each thread, scattered over the heap.
  template <class Callback, class Work>
  void run(Workers& workers, Callback done, Work work) {
    boost::asio::post(workers, [this, done = std::move(done), work = std::move(work)]() mutable {
      auto result = while_in_place(work);
      world_.post([done = std::move(done), result = std::move(result), work = std::move(work)]() mutable {
        std::ignore = work;
        done(std::move(result));
      });
    });
  }

  SocketWorld& world_;
  const Config& config_;
  const Node& node_;
  std::function<void()> on_moved_;
  MountGuard guard_;
  MoveGuard move_guard_;
  Folder folder_;
  std::optional<uint64_t> to_keep_;
  Instant next_review_{};
  std::vector<Neighbour> neighbours_;  ///< As of the last review.
  Workers log_writers_{2};
  Workers bulk_writers_{5};  ///< One more than a volume can use, so that other packs pass a dump.
  Workers readers_{6};
  Workers keepers_{2};
};

}  // namespace

std::unique_ptr<Disk> open_folder_disk(SocketWorld& world, const Config& config, const Node& node,
                                       std::function<void()> on_moved) {
  return std::make_unique<FolderDisk>(world, config, node, std::move(on_moved));
}

}  // namespace pluck
