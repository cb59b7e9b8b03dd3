#include "sim/archive_task.h"

#include <ranges>

#include "archiver/volume_walk.h"
#include "log/dumps.h"
#include "log/log_scan.h"
#include "log/volumes.h"

namespace pluck::sim {
namespace {

using Kind = ArchiveJob::Kind;

class FlickeringBlobs final : public BlobSource {
 public:
  explicit FlickeringBlobs(const Workshop& shop) : shop_(shop), spares_pages_(shop.world.random() % 4 > 0) {}

  void get(const BlobRef& ref, Read read, GetCallback done) override {
    // A lost page keeps all of its volume, so that nothing else would be put to the test.
    const bool is_away = shop_.folders.blobs_flicker && (!spares_pages_ || DumpSeries::of(ref.id)) &&
                         shop_.world.random() % 4 == 0;
    shop_.blobs.get(ref, std::move(read), [is_away, done = std::move(done)](Result<Bytes> bytes) {
      done(is_away ? loss("its disks are out") : std::move(bytes));
    });
  }
  void find_page(const PageSearch& search, FindCallback done) override {
    shop_.blobs.find_page(search, std::move(done));
  }
  void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) override {
    shop_.blobs.check_copies(ref, patience, std::move(done));
  }

 private:
  const Workshop& shop_;
  bool spares_pages_;
};

/// It finds a volume's bounds by itself. The product's walk then says what is to be written, and what is
/// lost.
class FillTask final : public FolderTask, private BlobTaker {
 public:
  FillTask(const Workshop& shop, const ArchiveJob& job, std::vector<ArchiveFolder> marks)
      : FolderTask(shop), job_(job), run_(run_of(job.volume.id)), marks_(std::move(marks)) {
    ask_head();
  }

  void answer(const TaskResult& result) override { answer_ = result; }

 private:
  enum class Stage : uint8_t {
    planning,
    reading_pages,
    walking,
    writing_packs,
    seeing,
    first_folder,
    second_folder
  };

  void ask_head() {
    head_.reset();
    shop().session.ask_head(lifetime_.guard([this](const Head& head) { head_ = head; }));
  }

  std::optional<TaskNews> advance() override {
    if (answer_ && answer_->error) {
      return *answer_;
    }
    if (!head_ || shop().world.now() < busy_until_) {
      return std::nullopt;
    }
    switch (stage_) {
      case Stage::planning:
        return plan();
      case Stage::reading_pages:
        return read_pages();
      case Stage::walking:
        return walk();
      case Stage::writing_packs:
        return answer_ ? std::optional(take_packs()) : std::nullopt;
      case Stage::seeing:
        if (answer_) {
          stage_ = Stage::first_folder;
          ask_head();
        }
        return std::nullopt;
      case Stage::first_folder:
        return write_first_folder();
      case Stage::second_folder:
        return finish();
    }
    return std::nullopt;
  }

  TaskNews plan() {
    const LogState& state = head_->state;
    LoggedVolume& planned = job_.volume;
    if (job_.kind == Kind::supplement) {
      const auto& volumes = shop().folders.both[0].volumes;
      const auto whole = std::ranges::find_if(volumes, [&](const auto& each) {
        return volume_id(each.first.run, each.first.number) == planned.id &&
               state.lineage.includes(each.second.manifest.end.position);
      });
      if (whole == volumes.end()) {
        return TaskResult{.error = "the folders lack the volume"};
      }
      const VerifiedVolume& listed = whole->second.manifest;
      planned = {
          .id = planned.id, .first_page = listed.pages.begin, .triggers = listed.triggers, .end = listed.end};
    } else if (number_of(planned.id) == 1) {
      planned.first_page = std::max(state.first_page, PageNumber{1});
    }
    if (job_.kind == Kind::whole_run) {
      planned.triggers = {1, max_trigger_number};
    }
    manifest_ = {.pages = {planned.first_page, planned.first_page},
                 .triggers = planned.triggers,
                 .has_samples = !state.released.contains(run_)};
    scan_.emplace(
        shop().blobs, head_->page,
        [first = planned.first_page, freed = state.freed_stretches](const PageContents& contents) {
          return contents.pages.end > first && !freed.contains(contents.pages.end - 1);
        },
        [this](const Hole& hole) { manifest_.lost_pages.add(hole.contents.pages); });
    stage_ = Stage::reading_pages;
    return TaskProgress{};
  }

  std::optional<TaskNews> read_pages() {
    const std::optional<Page> page = scan_->next();
    if (scan_->error()) {
      return TaskResult{.error = scan_->error()->message};
    }
    if (page) {
      find_bounds(*page);
      const LogState& state = page->header.state;
      const std::optional<VolumeEnd>& end = job_.volume.end;
      if (end ? page->header.number < end->position.place.page
              : state.run < run_ || !has_stopped(state, run_) || has_open_dump(state, run_)) {
        return TaskProgress{};
      }
    } else if (!scan_->finished()) {
      return std::nullopt;
    }
    scan_.reset();
    if (job_.kind != Kind::supplement && shop().folders.both[0].volumes.contains(name())) {
      stage_ = Stage::second_folder;
      return TaskProgress{};
    }
    info_ = {.number = run_, .head = head_->page};
    extents_[job_.volume.id] = {job_.volume.id, manifest_.pages, manifest_.triggers, manifest_.has_samples};
    stage_ = Stage::walking;
    return walk();
  }

  bool has(const BlobId& /*id*/) const override { return false; }
  Result<bool> passes_on(const BlobRef& pack) override {
    packs_[pack.id] = {pack, extents_.begin()->first};
    return true;
  }
  void expect(uint64_t /*bytes*/) override {}
  Result<> take(const BlobRef& blob, PageNumber page, ByteView bytes) override {
    const Bytes own = Bytes::copy_of(bytes);
    const Epoch epoch = parse_page(blob, own).value().header.epoch;
    blobs_.push_back({{blob, {.kind = BlobKind::page, .epoch = epoch, .page = page}}, own});
    return {};
  }
  void on_progress(uint64_t /*records*/) override { has_moved_ = true; }

  std::optional<TaskNews> walk() {
    for (; !extents_.empty(); extents_.erase(extents_.begin())) {
      const auto& [id, extent] = *extents_.begin();
      if (!walk_) {
        walk_ = VolumeWalk::create(source_, source_, info_, extent, *this);
      }
      const Result<bool> is_done = walk_->advance();
      if (!is_done) {
        return TaskResult{.error = is_done.error().message};
      }
      if (!*is_done) {
        return std::exchange(has_moved_, false) ? std::optional<TaskNews>(TaskProgress{}) : std::nullopt;
      }
      walked_[id] = std::move(*std::exchange(walk_, nullptr)).walked();
    }
    stage_ = Stage::writing_packs;
    WriteShare all{{name(), job_.attempt}};
    std::ranges::copy(packs_ | std::views::values | std::views::keys, std::back_inserter(all.packs));
    return all;
  }

  void find_bounds(const Page& page) {
    const PageHeader& header = page.header;
    const LogState& state = header.state;
    if (state.run < run_ && state.phase != RunPhase::stopped) {
      manifest_.pages.begin = header.number + 1;
      return;
    }
    if (state.run < run_ && head_->state.freed_stretches.contains(header.number - 1)) {
      manifest_.pages.begin = header.number;
    }
    manifest_.pages.end = header.number + 1;
    if (state.run > run_) {
      next_run_from_ = next_run_from_.value_or(state.run_page);
    }
    manifest_.end = {page.ref, state.lineage.position({header.epoch, header.number})};
    const PageBody body = page.body().value();
    for (const RunEvent& event : body.events) {
      const auto* dump = std::get_if<DumpSaved>(&event.what);
      if (dump == nullptr || job_.volume.id != volume_id(event.run, 1)) {
        continue;
      }
      if (const VolumeId id = volume_id(run_, dump->volume); is_unlisted(head_->state, id)) {
        const VolumeExtent begun{id, {header.number}, manifest_.triggers, manifest_.has_samples};
        extents_.try_emplace(id, begun).first->second.pages.end = header.number + 1;
      }
    }
  }

  void report_walks() {
    std::vector<VerifiedDumps> dumps;
    for (const auto& [id, walked] : walked_) {
      manifest_.lost_pages.add(walked.lost_pages);
      if (id != job_.volume.id) {
        dumps.push_back({id, length_of(walked.saved), packs_to_spare(walked.lost_packs)});
      }
    }
    const WalkedVolume& own = walked_.at(job_.volume.id);
    manifest_.records = length_of(own.saved);
    manifest_.dumps = is_dump_volume(number_of(job_.volume.id)) ? 0 : length_of(own.dumps);
    manifest_.lost_packs = packs_to_spare(own.lost_packs);
    if (number_of(job_.volume.id) == 1 && has_unlisted_dumps(head_->state, run_)) {
      manifest_.unlisted = std::move(dumps);
    }
  }

  TaskNews take_packs() {
    const TaskResult written = std::exchange(answer_, std::nullopt).value();
    for (const VolumeFile& file : written.files) {
      if (!shop().folders.shares.contains(file.name)) {
        return TaskResult{.error = "the folders lack a share"};
      }
      std::ranges::copy(shop().folders.shares.at(file.name), std::back_inserter(blobs_));
    }
    for (const BlobRef& pack : written.lost) {
      walked_.at(packs_.at(pack.id).second).lost_packs.push_back(pack);
    }
    report_walks();
    stage_ = Stage::seeing;
    return SeeFiles{{name(), job_.attempt}, written.files};
  }

  VolumeName name() const {
    return {manifest_.end.position.cluster, run_, number_of(job_.volume.id), manifest_.end.position.era};
  }

  TaskNews write_first_folder() {
    manifest_.lost_pages.remove({{}, std::max(manifest_.pages.begin, head_->state.first_page)});
    manifest_.lacks_records = manifest_.records < manifest_.triggers.size();
    manifest_.log.pages = RangeSet<PageNumber>{{manifest_.pages}} - manifest_.lost_pages;
    manifest_.log.pages.remove({next_run_from_.value_or(manifest_.pages.end), manifest_.pages.end});
    if (is_dump_volume(number_of(job_.volume.id))) {
      manifest_.log.pages = {};
    }
    if (job_.volume.is_last || job_.kind == Kind::whole_run) {
      manifest_.log.ended = {.run = run_};
    }
    if (ArchiveFolders::Folder& first = shop().folders.both[0];
        job_.kind == Kind::supplement || !first.volumes.contains(name())) {
      first.put(name(), {manifest_, blobs_});
    }
    stage_ = Stage::second_folder;
    busy_until_ = shop().world.now() + 1ms;
    return TaskProgress{};
  }

  TaskNews finish() {
    auto& [first, second] = shop().folders.both;
    second.put(name(), first.volumes.at(name()));
    VerifiedVolume verified = first.volumes.at(name()).manifest;
    verified.folders = marks_;
    verified.verified_at = head_->state.lineage.position(head_->place);
    return TaskResult{.verified = std::move(verified)};
  }

  ArchiveJob job_;
  RunNumber run_;
  std::vector<ArchiveFolder> marks_;
  Stage stage_ = Stage::planning;
  Instant busy_until_{};
  std::optional<Head> head_;
  std::optional<LogScan> scan_;
  VerifiedVolume manifest_;
  std::optional<PageNumber> next_run_from_;
  std::vector<ArchiveFolders::Blob> blobs_;
  std::map<BlobId, std::pair<BlobRef, VolumeId>> packs_;
  RunInfo info_;
  FlickeringBlobs source_{shop()};
  std::map<VolumeId, VolumeExtent> extents_;  ///< Those that are yet to be walked.
  std::unique_ptr<VolumeWalk> walk_;          ///< Of the first of them.
  std::map<VolumeId, WalkedVolume> walked_;
  bool has_moved_ = false;
  std::optional<TaskResult> answer_;
  Lifetime lifetime_;
};

/// All that it says fits the job, but for the last page.
class NamesakeTask final : public FolderTask {
 public:
  NamesakeTask(const Workshop& shop, const LoggedVolume& volume, const std::vector<ArchiveFolder>& marks)
      : FolderTask(shop),
        found_{.folders = marks,
               .end = volume.end.value(),
               .verified_at = volume.end->position,
               .pages = {volume.first_page, volume.end->position.place.page + 1},
               .triggers = volume.triggers,
               .records = volume.triggers.size()} {
    ++found_.end.page.id.writer;
  }

 private:
  std::optional<TaskNews> advance() override { return TaskResult{.verified = found_}; }

  VerifiedVolume found_;
};

}  // namespace

std::unique_ptr<FolderTask> fill_volume(const Workshop& shop, const ArchiveJob& job,
                                        const std::vector<ArchiveFolder>& marks) {
  if (shop.folders.has_namesakes && job.kind == Kind::volume) {
    return std::make_unique<NamesakeTask>(shop, job.volume, marks);
  }
  return std::make_unique<FillTask>(shop, job, marks);
}

}  // namespace pluck::sim
