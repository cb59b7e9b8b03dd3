#include "sim/archive_task.h"

#include <ranges>

#include "log/dumps.h"
#include "log/log_scan.h"
#include "log/volumes.h"
#include "sim/manifest_trail.h"

namespace pluck::sim {
namespace {

using Kind = ArchiveJob::Kind;

class FillTask final : public FolderTask {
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
    reading_manifests,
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
      case Stage::reading_manifests:
        return read_manifests();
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
        [first = planned.first_page](const PageContents& contents) { return contents.pages.end > first; },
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
      take(*page);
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
    stage_ = Stage::reading_manifests;
    return read_manifests();
  }

  std::optional<TaskNews> read_manifests() {
    if (is_reading_) {
      return std::nullopt;
    }
    if (const std::optional<BlobRef> next = trail_.next()) {
      is_reading_ = true;
      shop().blobs.get(*next, lifetime_.guard([this](Result<Bytes> bytes) {
        is_reading_ = false;
        if (bytes || bytes.error().kind == Error::Kind::lost) {
          trail_.take(bytes ? &*bytes : nullptr);
        }
      }));
      return std::nullopt;
    }
    for (const PackRef& pack : trail_.packs()) {
      packs_[pack.blob.id] = pack.blob;
    }
    stage_ = Stage::writing_packs;
    WriteShare all{{name(), job_.attempt}};
    std::ranges::copy(packs_ | std::views::values, std::back_inserter(all.packs));
    return all;
  }

  void take(const Page& page) {
    const PageHeader& header = page.header;
    const LogState& state = header.state;
    if (state.run < run_ && (state.phase != RunPhase::stopped || !state.draining.empty())) {
      manifest_.pages.begin = header.number + 1;
      blobs_.clear();
      return;
    }
    manifest_.pages.end = header.number + 1;
    if (state.run > run_) {
      next_run_from_ = next_run_from_.value_or(state.run_page);
    }
    manifest_.end = {page.ref, state.lineage.position({header.epoch, header.number})};
    Encoder whole;
    whole.put(header);
    whole.put_encoded(page.encoded_body.view());
    blobs_.push_back(
        {{page.ref, {.kind = BlobKind::page, .epoch = header.epoch, .page = header.number}}, whole.bytes()});

    const auto is_own = [this](TriggerId id) {
      return run_of(id) == run_ && manifest_.triggers.contains(number_of(id));
    };
    const PageBody body = page.body().value();
    const bool is_of_dumps = is_dump_volume(number_of(job_.volume.id));
    const bool is_whole_run = manifest_.triggers.end == max_trigger_number;
    for (const Accepted& accepted : body.accepted) {
      manifest_.dumps += accepted.decision.dump && is_own(accepted.trigger) && !is_of_dumps ? 1 : 0;
    }
    std::set<TriggerId> dumps;
    for (const RunEvent& event : body.events) {
      if (const auto* dump = std::get_if<DumpSaved>(&event.what)) {
        dumps.insert(dump->accepted.trigger);
        if (is_whole_run ? event.run == run_ : volume_id(event.run, dump->volume) == job_.volume.id) {
          ++manifest_.records;
          trail_.add(manifest_.has_samples ? *dump : DumpSaved{});
        }
      }
    }
    for (const Saved& saved : body.saved) {
      if (!is_own(saved.trigger) || is_of_dumps || dumps.contains(saved.trigger)) {
        continue;
      }
      ++manifest_.records;
      std::vector<uint32_t> places = body.packs_in(saved.lists);
      places.insert(places.end(), saved.packs.begin(), saved.packs.end());
      for (const uint32_t place : manifest_.has_samples ? places : std::vector<uint32_t>()) {
        packs_[body.packs[place].blob.id] = body.packs[place].blob;
      }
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
      add_lost(manifest_.lost_packs, pack.id);
    }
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
  std::map<BlobId, BlobRef> packs_;
  ManifestTrail trail_;
  bool is_reading_ = false;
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
