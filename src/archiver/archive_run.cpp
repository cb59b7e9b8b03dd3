#include "archiver/archive_run.h"

#include <fmt/ranges.h>

#include <deque>
#include <ranges>

#include "archive/archive_folder.h"
#include "archiver/volume_pair.h"
#include "archiver/volume_plan.h"
#include "archiver/volume_walk.h"
#include "core/wording.h"
#include "export/last_look.h"
#include "log/archive_places.h"
#include "tables/index_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// The first whose pages and commands can say where a run was archived.
constexpr FormatVersion archiving_version = 4;

/// Writes what the folders lack into a volume that has no manifest yet.
class VolumeFiller final : public BlobTaker {
 public:
  VolumeFiller(const VolumePair& volume, HeldBlobs& held, const ArchiveOptions& options)
      : volume_(volume),
        held_(held),
        options_(options),
        pages_(volume.folders(), VolumeFileKind::pages, options.file_bytes),
        packs_(volume.folders(), VolumeFileKind::packs, options.file_bytes) {}

  bool has(const BlobId& id) const override { return held_[0].contains(id) && held_[1].contains(id); }

  Result<> take(const BlobRef& blob, PageNumber page, ByteView bytes) override {
    if (progress_.bytes == 0) {
      PLUCK_TRY(volume_.make_folders());
    }
    progress_.doing = "Writing";
    progress_.bytes += blob.size;
    held_[0].insert(blob.id);
    held_[1].insert(blob.id);
    return (page == PageNumber{} ? packs_ : pages_).add(blob, page, bytes);
  }

  void on_progress(uint64_t records) override {
    progress_.records = records;
    options_.on_progress(progress_);
  }

  Result<> finish(std::vector<VolumeFile>& files) {
    for (VolumeWriter* writer : {&pages_, &packs_}) {
      const Result<std::vector<VolumeFile>> written = writer->finish();
      PLUCK_TRY(written);
      files.insert(files.end(), written->begin(), written->end());
    }
    return {};
  }

 private:
  const VolumePair& volume_;
  HeldBlobs& held_;
  const ArchiveOptions& options_;
  VolumeWriter pages_;
  VolumeWriter packs_;
  ArchiveProgress progress_{"Reading the log"};
};

/// A run's volume, and its supplements.
class RunArchiver {
 public:
  RunArchiver(const Config& config, const ArchiveOptions& options, Client& client, RunWatch& watch,
              LogState state, VolumePlan plan)
      : config_(config),
        options_(options),
        client_(client),
        watch_(watch),
        state_(std::move(state)),
        run_(watch.run().number),
        plan_(std::move(plan)),
        report_{.run = run_,
                .has_samples = !state_.released.contains(run_) || state_.archived.contains(run_),
                .was_freed = state_.released.contains(run_)} {}

  Result<ArchiveReport> archive(const std::vector<ArchiveFolder>& marked) {
    PLUCK_TRY(complete());
    Result<ClusterSigns> last_look;
    if (!report_.was_freed && has_losses()) {
      PLUCK_TRY(check_losses_accepted());
      last_look = take_last_look(config_, client_, [this] { return complete(); });
      PLUCK_TRY(last_look);
    }
    for (VolumePair& volume : volumes_) {
      PLUCK_TRY(volume.check_two_copies(config_, options_.same_filesystem));
      for (const VolumeFile& file : volume.manifest().files) {
        ++report_.files;
        report_.bytes += file.size;
      }
    }
    const ArchivePlace* place = place_of(state_, run_);
    if (place == nullptr || place->folders != marked ||
        state_.archived.contains(run_) != report_.has_samples) {
      if (state_.archived.contains(run_) && has_losses() && !options_.accept_losses) {
        return loss(
            "these folders lack {}. If a supplement has that, put it beside the volume; if it was given up, "
            "give --accept-losses",
            report_.losses.in_words());
      }
      PLUCK_TRY(client_.command(
          ReleaseRun{run_, watch_.run().position(), {}, *last_look, {}, marked, report_.has_samples}));
    }
    return report_;
  }

 private:
  bool has_losses() const { return lost_packs_ > 0 || !report_.losses.empty(); }

  Result<> check_losses_accepted() const {
    if (options_.accept_losses) {
      return {};
    }
    return loss(
        "both folders have all that is left, but no storage node has a copy of {}. Repeat this once a "
        "disk with one has come back; if none will, give --accept-losses",
        report_.losses.empty() ? counted(lost_packs_, "pack") : report_.losses.in_words());
  }

  /// After this both folders have all of the run that the cluster has.
  Result<> complete() {
    for (;;) {
      VolumeName name = plan_.manifest.name;
      name.supplement = volumes_.size();
      VolumePair volume(options_.folders, name);
      const Result<bool> has_manifest = volume.load_manifests();
      PLUCK_TRY(has_manifest);
      if (!*has_manifest) {
        return fill(std::move(volume));
      }
      follow(volume);
      PLUCK_TRY(make_whole(std::move(volume)));
    }
  }

  void follow(const VolumePair& volume) {
    const VolumeManifest& whole = volume.manifest();
    report_.has_samples |= whole.has_samples() && volume.manifest(1).has_samples();
    // What the log has said of the run since it was closed, such as how long that commit took, is not needed.
    if (whole.pages.end > plan_.closed_in && whole.pages.end < plan_.manifest.pages.end) {
      plan_.manifest.pages.end = whole.pages.end;
      plan_.manifest.run.head = whole.run.head;
      plan_.manifest.run.head_place = whole.run.head_place;
    }
  }

  Result<> make_whole(VolumePair volume) {
    const auto on_mended = [this](const std::string& fault) {
      ++report_.mended;
      options_.on_note(fmt::format("{}. It has been written again.", fault));
    };
    const auto on_progress = [this](uint64_t bytes) {
      options_.on_progress({"Reading back", report_.records, bytes});
    };
    const Result<> whole = volume.make_whole(held_, {on_mended, on_progress});
    if (is_lost(whole) && !report_.was_freed) {
      return failure("{}. The cluster still has the run: move {} away, and repeat this",
                     whole.error().message,
                     fmt::format("{} and {}", volume.folders()[0].native(), volume.folders()[1].native()));
    }
    PLUCK_TRY(whole);
    volumes_.push_back(std::move(volume));
    return {};
  }

  /// A supplement that would have nothing is left out.
  Result<> fill(VolumePair volume) {
    // The storage nodes no longer have this run's packs, so a volume without them would only hide them.
    const bool must_find_packs = state_.archived.contains(run_);
    VolumeManifest manifest = plan_.manifest;
    manifest.name.supplement = volumes_.size();
    manifest.run.released = !report_.has_samples;
    Result<std::vector<VolumeFile>> files = volume.take_over_files(held_);
    PLUCK_TRY(files);
    if (must_find_packs && files->empty()) {
      return report_as_it_is();
    }
    VolumeFiller filler(volume, held_, options_);
    const Result<WalkedVolume> walked =
        walk_volume(client_, watch_.run(), manifest.pages, report_.has_samples, filler);
    PLUCK_TRY(walked);
    PLUCK_TRY(filler.finish(*files));
    if (must_find_packs && volumes_.empty() && walked->lost_packs > 0) {
      return archived_elsewhere();
    }
    PLUCK_TRY(note(*walked, manifest));
    if (files->empty()) {
      PLUCK_CHECK(!volumes_.empty());
      report_.losses = volumes_.back().manifest().losses;
      // A page that is lost now cannot vouch for its packs.
      report_.losses.add(report_.was_freed ? Losses() : manifest.losses);
      return {};
    }
    manifest.files = std::move(*files);
    PLUCK_TRY(volume.make_folders());
    PLUCK_TRY(index(volume.folders(), manifest));
    report_.losses = manifest.losses;
    volume.set_manifest(manifest);
    return make_whole(std::move(volume));
  }

  /// A freed run gains no supplement. One that was moved away would get a namesake that calls its packs lost.
  Result<> report_as_it_is() {
    if (volumes_.empty() || !volumes_.back().manifest().has_samples()) {
      return archived_elsewhere();
    }
    report_.records = volumes_.back().manifest().records;
    report_.losses = volumes_.back().manifest().losses;
    return {};
  }

  Result<> note(const WalkedVolume& walked, VolumeManifest& manifest) {
    lost_packs_ = walked.lost_packs;
    if (lost_packs_ > 0 && !report_.was_freed) {
      const Result<Head> head = client_.head();
      PLUCK_TRY(head);
      if (head->state.released.contains(run_)) {
        return failure("it was freed while it was being read; repeat this");
      }
    }
    report_.records = manifest.records = length_of(walked.saved);
    manifest.incomplete = walked.incomplete;
    manifest.windows = walked.windows;
    manifest.triggers = {1, walked.accepted.empty() ? 1 : walked.accepted.ranges.back().end};
    manifest.losses.pages = walked.lost_pages;
    return watch_.lost_tail(manifest.triggers.end).map([&](const Losses& tail) {
      manifest.losses.add(tail);
    });
  }

  Result<> index(const Folders& folders, VolumeManifest& manifest) {
    options_.on_progress({"Indexing", report_.records});
    const fs::path scratch = new_draft_of(folders[0] / index_file_name);
    const Result<Losses> losses =
        write_index(client_, watch_.run(), {1, max_trigger_number + 1}, scratch, lost_packs_ > 0);
    const Result<VolumeFile> file =
        losses.and_then([&](const Losses&) { return add_index(scratch, folders); });
    std::error_code ignored;
    fs::remove(scratch, ignored);
    PLUCK_TRY(file);
    manifest.losses.add(*losses);
    manifest.files.push_back(*file);
    return {};
  }

  Result<> archived_elsewhere() const {
    const ArchivePlace* place = place_of(state_, run_);
    return failure(
        "the storage nodes have freed it, and neither folder has its whole volume. It was archived{}; give a "
        "folder that has it as one of the two",
        place == nullptr
            ? " before"
            : fmt::format(" in {}",
                          fmt::join(place->folders | std::views::transform(&ArchiveFolder::path), " and ")));
  }

  const Config& config_;
  const ArchiveOptions& options_;
  Client& client_;
  RunWatch& watch_;
  LogState state_;
  RunNumber run_;
  VolumePlan plan_;
  ArchiveReport report_;
  std::deque<VolumePair> volumes_;  ///< The whole ones.
  HeldBlobs held_;
  uint64_t lost_packs_ = 0;
};

Result<> check_can_archive(const Head& head, const RunInfo& run) {
  if (!is_placed(head.place)) {
    return failure(
        "the end of the log is unknown; bring the disks back or run `pluck salvage`, and repeat this");
  }
  if (run.open) {
    return failure("it is still open; `pluck run stop` or `pluck run roll` ends it");
  }
  if (head.state.version < archiving_version) {
    return failure(
        "the leader is of an earlier version, which cannot note where a run went; upgrade it first");
  }
  return {};
}

Result<ArchiveReport> archive(const Config& config, ArchiveOptions options, Client& client, const Head& head,
                              RunWatch& watch) {
  PLUCK_TRY(check_can_archive(head, watch.run()));
  const Result<Folders> folders = check_folders(config, options.folders, options.same_filesystem);
  PLUCK_TRY(folders);
  options.folders = *folders;
  const auto marked =
      mark_folders(options.folders, head.state.archives, options.new_folders, options.on_note);
  PLUCK_TRY(marked);
  const auto lock = RunLock::take(*marked, watch.run().number, options.on_note);
  PLUCK_TRY(lock);
  // Whoever held the lock may have freed the run.
  PLUCK_TRY(watch.refresh());
  const Result<Head> now = client.head();
  PLUCK_TRY(now);
  Result<VolumePlan> plan = plan_volume(client, watch);
  PLUCK_TRY(plan);
  return RunArchiver(config, options, client, watch, now->state, std::move(*plan)).archive(*marked);
}

}  // namespace

Result<ArchiveReport> archive_run(const Config& config, const ArchiveOptions& options) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<Head> head = (*client)->head();
  PLUCK_TRY(head);
  if (!options.run && head->state.run == RunNumber{0}) {
    return failure("no run has been started");
  }
  const RunNumber run = options.run.value_or(head->state.run);
  Result<RunWatch> watch = RunWatch::open(**client, run);
  PLUCK_TRY(watch);
  return archive(config, options, **client, *head, *watch).map_error([&](const Error& error) {
    return Error{
        error.kind,
        fmt::format("run {} is not {}: {}", run,
                    head->state.released.contains(run) ? "whole in both folders" : "freed", error.message)};
  });
}

}  // namespace pluck
