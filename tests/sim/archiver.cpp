#include "sim/archiver.h"

#include "archiver/archiver_node.h"
#include "sim/archive_task.h"

namespace pluck::sim {
namespace {

class QuickTask final : public FolderTask {
 public:
  QuickTask(const Workshop& shop, std::function<TaskResult()> work)
      : FolderTask(shop), work_(std::move(work)) {}

 private:
  std::optional<TaskNews> advance() override { return work_(); }

  std::function<TaskResult()> work_;
};

class ShareTask final : public FolderTask {
 public:
  ShareTask(const Workshop& shop, const WriteShare& share) : FolderTask(shop), packs_(share.packs) {}

 private:
  static constexpr size_t most_at_once = 64;

  std::optional<TaskNews> advance() override {
    for (; !packs_.empty() && asked_ < most_at_once; packs_.pop_back(), ++asked_) {
      shop().blobs.get(packs_.back(),
                       lifetime_.guard(std::bind_front(&ShareTask::take, this, packs_.back())));
    }
    if (asked_ > 0 && !result_.error) {
      return std::exchange(has_moved_, false) ? std::optional<TaskNews>(TaskProgress{}) : std::nullopt;
    }
    result_.files = {{.name = blob_file_name(VolumeFileKind::packs, shop().world.random(), 1)}};
    shop().folders.shares[result_.files.front().name] = blobs_;
    return result_;
  }

  void take(const BlobRef& pack, const Result<Bytes>& bytes) {
    --asked_;
    has_moved_ = true;
    if (bytes) {
      blobs_.push_back({{pack}, *bytes});
    } else if (is_lost(bytes)) {
      result_.lost.push_back(pack);
    } else {
      result_.error = bytes.error().message;
    }
  }

  std::vector<BlobRef> packs_;
  size_t asked_ = 0;
  bool has_moved_ = false;
  std::vector<ArchiveFolders::Blob> blobs_;
  TaskResult result_;
  Lifetime lifetime_;
};

class Archiver final : public Machine, private ArchiveWork {
 public:
  Archiver(World& world, ArchiveFolders& folders, const Config& config, const Node& self)
      : session_(world, config),
        blobs_(BlobStore::create(world, config, {.dials_on_demand = true, .yields_to_writes = true})),
        source_(*blobs_, folders),
        shop_{world, config, folders, session_, source_},
        node_(make_archiver_node(world, *this, config, self)) {}

  void on_open(Peer peer) override { owner(peer).on_open(peer); }
  void on_close(Peer peer) override { owner(peer).on_close(peer); }
  bool on_message(Peer peer, const Message& message) override {
    return owner(peer).on_message(peer, message);
  }
  Instant step() override {
    blobs_->step();
    const Instant due = node_->step();
    return std::min({due, session_.step(), blobs_->step()});
  }

 private:
  Machine& owner(Peer peer) {
    if (session_.owns(peer)) {
      return session_;
    }
    return blobs_->owns(peer) ? *blobs_ : *node_;
  }

  std::unique_ptr<Task> start(const ArchiveTask& task) override {
    if (const auto* fill = std::get_if<FillVolume>(&task.what)) {
      return fill_volume(shop_, fill->job, task.marks);
    }
    if (const auto* share = std::get_if<WriteShare>(&task.what)) {
      return std::make_unique<ShareTask>(shop_, *share);
    }
    const auto* check = std::get_if<CheckFolders>(&task.what);
    return std::make_unique<QuickTask>(shop_, std::bind_front(&Archiver::look_at_folders, this, task.marks,
                                                              check != nullptr && check->may_mark));
  }

  TaskResult look_at_folders(const std::vector<ArchiveFolder>& expected, bool may_mark) {
    if (may_mark && std::exchange(shop_.folders.first_marker_lacks_them, false)) {
      bare_marks_.emplace();
    }
    TaskResult result;
    for (size_t place = 0; place < 2; ++place) {
      uint64_t& mark = bare_marks_ ? bare_marks_->at(place) : shop_.folders.both.at(place).mark;
      if (mark == 0 && !may_mark) {
        return {.error = "a folder has no mark"};
      }
      mark = mark == 0 ? shop_.world.random() : mark;
      result.marks.push_back({mark, shop_.config.archive.dirs[place]});
    }
    std::ranges::sort(result.marks, {}, &ArchiveFolder::id);
    return expected.empty() || expected == result.marks ? result
                                                        : TaskResult{.error = "a folder has another mark"};
  }

  std::optional<std::array<uint64_t, 2>> bare_marks_;
  Session session_;
  std::unique_ptr<BlobStore> blobs_;
  WithArchive source_;
  Workshop shop_;
  std::unique_ptr<Machine> node_;
};

}  // namespace

std::unique_ptr<Machine> make_archiver(World& world, ArchiveFolders& folders, const Config& config,
                                       const Node& self) {
  return std::make_unique<Archiver>(world, folders, config, self);
}

}  // namespace pluck::sim
