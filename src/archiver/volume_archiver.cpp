#include "archiver/volume_archiver.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <ranges>

#include "archive/archive_folder.h"
#include "archiver/attempt_folders.h"
#include "archiver/blob_fetch.h"
#include "log/archive_places.h"
#include "log/volumes.h"
#include "tables/index_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// So that the memory for a dump's millions has a bound.
constexpr size_t packs_dealt_at_once = 1U << 18;

/// So that a folder that is full costs the storage nodes no reads.
Result<> check_room_for(const Folders& folders, uint64_t bytes) {
  for (const fs::path& folder : folders) {
    if (const uint64_t room = room_in(folder).value_or(bytes); room < bytes) {
      return failure("{} is full: it has room for {} bytes, and the packs take {}", folder.native(), room,
                     bytes);
    }
  }
  return {};
}

/// Has other hosts write these packs. With those that are known to follow, they have so many bytes.
using Deal = std::function<Result<>(std::vector<BlobRef> packs, uint64_t bytes_left)>;

/// Writes what the folders lack into a volume that has no manifest yet.
class VolumeFiller final : public BlobTaker {
 public:
  VolumeFiller(const VolumePair& volume, HeldBlobs& held, const ArchiveOptions& options, Deal deal)
      : volume_(volume),
        held_(held),
        options_(options),
        deal_(std::move(deal)),
        pages_(volume.folders(), VolumeFileKind::pages, options.file_bytes,
               deal_ ? VolumeWriter::Naming::by_contents : VolumeWriter::Naming::random),
        packs_(volume.folders(), VolumeFileKind::packs, options.file_bytes) {}

  bool has(const BlobId& id) const override { return held_[0].contains(id) && held_[1].contains(id); }

  void expect(uint64_t bytes) override { expected_bytes_ = bytes; }

  Result<bool> passes_on(const BlobRef& pack) override {
    if (!deal_) {
      return false;
    }
    undealt_.push_back(pack);
    return (undealt_.size() < packs_dealt_at_once ? Result<>() : deal_packs()).map([] { return true; });
  }

  Result<> take(const BlobRef& blob, PageNumber page, ByteView bytes) override {
    if (progress_.bytes == 0 && !deal_) {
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
    return undealt_.empty() ? Result<>() : deal_packs();
  }

 private:
  Result<> deal_packs() {
    const uint64_t before = dealt_bytes_;
    for (const BlobRef& pack : undealt_) {
      dealt_bytes_ += pack.size;
    }
    return deal_(std::exchange(undealt_, {}), std::max(dealt_bytes_, expected_bytes_) - before);
  }

  const VolumePair& volume_;
  HeldBlobs& held_;
  const ArchiveOptions& options_;
  Deal deal_;  ///< Null if it writes the packs itself.
  std::vector<BlobRef> undealt_;
  uint64_t dealt_bytes_ = 0;
  uint64_t expected_bytes_ = 0;
  VolumeWriter pages_;
  VolumeWriter packs_;
  ArchiveProgress progress_{"Reading the log"};
};

/// A history that a restore has abandoned may have a longer volume of the same name, which no reader takes.
Result<> check_history(const VolumePair& volume, const VolumeManifest& planned, const Lineage& lineage) {
  for (size_t copy = 0; copy < volume.folders().size(); ++copy) {
    if (const RunInfo& run = volume.manifest(copy).run;
        run.head_place > planned.run.head_place && !lineage.includes(run.position())) {
      return failure("{} ends in a history that was given up; move it away from both folders",
                     volume.folders().at(copy).native());
    }
  }
  return {};
}

}  // namespace

bool ArchiveOptions::accepts_again(const LogState& state, RunNumber number) const {
  return accept_losses && state.archived.contains(number) && has_accepted_loss(state, number);
}

VolumeArchiver::VolumeArchiver(const Config& config, const ArchiveOptions& options, Client& client,
                               const LogState& state, RunInfo run, VolumePlan plan, const OtherHosts* hosts)
    : config_(config),
      options_(options),
      client_(client),
      state_(state),
      run_(std::move(run)),
      plan_(std::move(plan)),
      hosts_(hosts),
      report_{.run = run_.number,
              .has_samples = !is_released(state, run_.number),
              .was_freed = state.released.contains(run_.number) || state.volumes.freeable.has_all_of(id())},
      is_only_archived_(report_.has_samples && report_.was_freed) {
  if (!is_of_dumps()) {
    run_.first_page = std::max(run_.first_page, plan_.manifest.pages.begin);
  }
}

Result<> VolumeArchiver::complete() {
  for (int tries = 0;;) {
    VolumeAttempt attempt{plan_.manifest.name, hosts_ != nullptr ? hosts_->attempt : attempt_by_hand};
    attempt.name.supplement = whole_;
    clear_attempts_before(options_.folders, attempt);
    const HeldBlobs held = held_;
    const Result<bool> goes_on = complete_next(attempt);
    clear_attempts_before(options_.folders, {attempt.name, attempt.number + (hosts_ != nullptr ? 1 : 0)});
    // An archiver deletes the command's draft when it begins that volume, and again when it has finished it.
    if (!goes_on && hosts_ == nullptr && config_.archive.is_on() && !state_.volumes.archived.contains(id()) &&
        std::ranges::any_of(attempt_folders(options_.folders, attempt),
                            [](const fs::path& draft) { return is_absent(draft); }) &&
        ++tries <= 2) {
      held_ = held;
      continue;
    }
    PLUCK_TRY(goes_on);
    if (!*goes_on) {
      return {};
    }
  }
}

Result<bool> VolumeArchiver::complete_next(const VolumeAttempt& attempt) {
  const auto none_follows = [] { return false; };
  VolumePair volume(options_.folders, attempt.name);
  volume.build_absent_in(attempt_folders(options_.folders, attempt));
  const Result<bool> has_manifest = volume.load_manifests();
  PLUCK_TRY(has_manifest);
  if (*has_manifest) {
    PLUCK_TRY(check_history(volume, plan_.manifest, state_.lineage));
    follow(volume);
    return take_whole(std::move(volume)).map([] { return true; });
  }
  if (hosts_ == nullptr) {
    return fill_in_place(std::move(volume)).map(none_follows);
  }
  if (volume.drafts() == 2) {
    return fill_with_hosts(volume, attempt).map(none_follows);
  }
  // Only damage, or `pluck archive` of version 4, leaves a volume without its manifest.
  const auto lock = RunLock::take(state_.volumes.folders, run_.number, [](const std::string&) {});
  PLUCK_TRY(lock);
  return volume.load_manifests() == false ? fill_in_place(std::move(volume)).map(none_follows)
                                          : failure("another has written the volume meanwhile");
}

Result<> VolumeArchiver::check_two_copies() {
  for (VolumePair& volume : unchecked_) {
    PLUCK_TRY(check_two_copies(volume));
  }
  return {};
}

/// A disk may have left at any time, and may be back. So the files must show between two looks at the marks.
Result<> VolumeArchiver::check_two_copies(VolumePair& volume) const {
  PLUCK_TRY(check_marks(options_.folders, options_.marks));
  PLUCK_TRY(volume.check_two_copies(config_, options_.same_filesystem));
  return check_marks(options_.folders, options_.marks);
}

void VolumeArchiver::follow(const VolumePair& volume) {
  const VolumeManifest& whole = volume.manifest();
  report_.has_samples |= whole.has_samples() && volume.manifest(1).has_samples();
  // What the log has said of the run since it was closed, such as how long that commit took, is not needed.
  if (whole.pages.end > plan_.closed_in && whole.pages.end < plan_.manifest.pages.end) {
    plan_.manifest.pages.end = whole.pages.end;
    plan_.manifest.run.head = whole.run.head;
    plan_.manifest.run.head_place = whole.run.head_place;
  }
}

Result<> VolumeArchiver::make_whole(VolumePair& volume) {
  const auto on_mended = [this](const std::string& fault) {
    ++report_.mended;
    options_.on_note(mended_note(fault));
  };
  const auto on_progress = [this](uint64_t bytes) {
    options_.on_progress({"Reading back", report_.records, bytes});
  };
  Result<> whole = volume.make_whole(held_, {on_mended, on_progress});
  if (is_lost(whole) && !report_.was_freed && !state_.volumes.archived.contains(id())) {
    return failure("{}. The cluster still has the run: move {} and {} away{}", whole.error().message,
                   volume.folders()[0].native(), volume.folders()[1].native(),
                   hosts_ == nullptr ? ", and repeat this" : "");
  }
  if (!whole || volume.drafts() == 0) {
    return whole;
  }
  PLUCK_TRY(check_two_copies(volume));
  return volume.publish();
}

void VolumeArchiver::add_whole(const VolumePair& volume) {
  ++whole_;
  last_ = volume.manifest();
  for (const VolumeFile& file : last_->files) {
    ++report_.files;
    report_.bytes += file.size;
  }
}

Result<> VolumeArchiver::take_whole(VolumePair volume) {
  if (hosts_ != nullptr && hosts_->is_verified && whole_ == 0 && volume.list_blobs(held_)) {
    add_whole(volume);
    return {};
  }
  PLUCK_TRY(volume.make_folders());
  PLUCK_TRY(make_whole(volume));
  add_whole(unchecked_.emplace_back(std::move(volume)));
  // Its writer's witness may have seen it in only one of these folders, or none may have been asked.
  for (size_t copy = 0; copy < 2 && hosts_ != nullptr && hosts_->must_see; ++copy) {
    PLUCK_TRY(hosts_->ask(SeeFiles{{last_.value().name}, unchecked_.back().manifest(copy).files, copy}));
  }
  return {};
}

Result<> VolumeArchiver::fill_in_place(VolumePair volume) {
  Result<std::vector<VolumeFile>> files = volume.take_over_files(held_);
  PLUCK_TRY(files);
  // The storage nodes no longer have the packs, so a volume without them would only hide them.
  const bool is_log_freed =
      report_.was_freed && last_ && last_->losses.pages.empty() && last_->pages.begin < state_.first_page;
  const bool may_gain_packs = last_ && !last_->losses.empty() && options_.accepts_again(state_, run_.number);
  if ((is_only_archived_ || is_log_freed) && files->empty() && !may_gain_packs) {
    return report_as_it_is();
  }
  const Result<bool> has_any = fill(volume, std::move(*files), nullptr);
  PLUCK_TRY(has_any);
  return *has_any ? take_whole(std::move(volume)) : Result<>();
}

Result<> VolumeArchiver::fill_with_hosts(VolumePair& volume, const VolumeAttempt& attempt) {
  const Result<> made = volume.make_folders();
  // A disk may have left since the task began, and its bare mount point is to stay empty.
  for (size_t copy = 0; copy < options_.folders.size(); ++copy) {
    if (const fs::path& draft = volume.folders().at(copy);
        is_absent(options_.folders.at(copy) / mark_file_name)) {
      rmdir(draft.c_str());
      rmdir(draft.parent_path().c_str());
    }
  }
  PLUCK_TRY(check_marks(options_.folders, options_.marks));
  PLUCK_TRY(made);
  const Result<bool> has_any = fill(volume, {}, &attempt);
  PLUCK_TRY(has_any);
  if (!*has_any) {
    return {};
  }
  if (hosts_->must_see) {
    PLUCK_TRY(hosts_->ask(SeeFiles{attempt, volume.manifest().files}));
  }
  PLUCK_TRY(make_whole(volume));
  add_whole(volume);
  return {};
}

/// A supplement that would have nothing is left out.
Result<bool> VolumeArchiver::fill(VolumePair& volume, std::vector<VolumeFile> files,
                                  const VolumeAttempt* attempt) {
  VolumeManifest manifest = plan_.manifest;
  manifest.name.supplement = whole_;
  manifest.run.released = !report_.has_samples;
  lost_packs_.clear();
  const Deal deal = [&](std::vector<BlobRef> packs, uint64_t bytes_left) -> Result<> {
    PLUCK_TRY(whole_ == 0 ? check_room_for(options_.folders, bytes_left) : Result<>());
    return have_written(volume, {*attempt, std::move(packs)}, files);
  };
  VolumeFiller filler(volume, held_, options_, attempt != nullptr ? deal : nullptr);
  const Result<WalkedVolume> walked = walk(filler);
  PLUCK_TRY(walked);
  PLUCK_TRY(filler.finish(files));
  std::ranges::copy(walked->lost_packs, std::back_inserter(lost_packs_));
  if (is_only_archived_ && whole_ == 0 && !lost_packs_.empty()) {
    return archived_elsewhere(state_, run_.number);
  }
  PLUCK_TRY(note(*walked, manifest));
  if (files.empty() && last_) {
    report_.losses = last_->losses;
    // A page that is lost now cannot vouch for its packs.
    report_.losses.add(report_.was_freed ? Losses() : manifest.losses);
    return false;
  }
  manifest.files = std::move(files);
  PLUCK_TRY(attempt == nullptr ? volume.make_folders() : Result<>());
  PLUCK_TRY(index(volume.folders(), *walked, manifest));
  PLUCK_TRY(check_still_lost());
  report_.losses = manifest.losses;
  volume.set_manifest(manifest);
  return true;
}

Result<WalkedVolume> VolumeArchiver::walk(BlobTaker& taker) {
  VolumeExtent extent{id(), plan_.manifest.pages, plan_.triggers, report_.has_samples};
  const bool may_gain = last_ && (report_.has_samples || !last_->losses.pages.empty());
  if (!may_gain || !state_.volumes.archived.contains(id())) {
    return walk_volume(client_, run_, extent, taker);
  }
  if (is_of_dumps()) {
    Result<std::map<PageNumber, Page>> archived = find_archived_pages(client_, run_, extent);
    PLUCK_TRY(archived);
    extent.archived_pages = std::move(*archived);
  }
  Result<WalkedVolume> walked = walk_volume(client_, run_, extent, taker);
  PLUCK_TRY(walked);
  // A record that is not found names no pack, so one that has come back would be freed unseen (S9).
  if (is_of_dumps() ? length_of(walked->saved) < last_->records
                    : !(walked->lost_pages - last_->losses.pages).empty()) {
    return failure("its archived log cannot be read in {}; if the folders have moved, put one of them back",
                   fmt::join(folders_of(state_, run_.number), " or "));
  }
  return walked;
}

Result<> VolumeArchiver::have_written(VolumePair& volume, const WriteShare& share,
                                      std::vector<VolumeFile>& files) {
  const Result<TaskResult> written = hosts_->ask(share);
  PLUCK_TRY(written);
  uint64_t packs = written->lost.size();
  for (const VolumeFile& file : written->files) {
    packs += file.blobs;
  }
  if (packs != share.packs.size()) {
    return failure("the hosts account for {} of its {} packs", packs, share.packs.size());
  }
  std::ranges::for_each(written->mended, options_.on_note);
  const auto first = files.insert(files.end(), written->files.begin(), written->files.end());
  std::ranges::sort(first, files.end(), {}, &VolumeFile::name);  // The hosts answer in any order.
  volume.rely_on(written->files);
  std::ranges::copy(written->lost, std::back_inserter(lost_packs_));
  return {};
}

/// A freed volume gains no supplement. One that was moved away would get a namesake that calls its packs
/// lost.
Result<> VolumeArchiver::report_as_it_is() {
  if (!last_ || (report_.has_samples && !last_->has_samples())) {
    return archived_elsewhere(state_, run_.number);
  }
  report_.records = last_->records;
  report_.losses = last_->losses;
  return {};
}

Result<> VolumeArchiver::note(const WalkedVolume& walked, VolumeManifest& manifest) {
  const bool misses_packs = !lost_packs_.empty() && !report_.was_freed;
  if (misses_packs || !walked.lost_pages.empty()) {
    const Result<Head> head = client_.head();
    PLUCK_TRY(head);
    const LogState& now = head->state;
    // Those after a roll may have been given up along with the run before.
    const RangeSet<PageNumber> missed = now.volumes.archived.contains(id())
                                            ? walked.lost_pages
                                            : walked.lost_pages - now.volumes.freed.given_up_pages;
    const bool misses_freed_pages = whole_ == 0 && missed.overlaps(Range<PageNumber>{{}, now.first_page});
    if (misses_freed_pages && state_.volumes.archived.contains(id())) {
      return archived_elsewhere(state_, run_.number);
    }
    if (misses_freed_pages ||
        (misses_packs && (now.released.contains(run_.number) ||
                          now.volumes.archived.contains(id()) != state_.volumes.archived.contains(id())))) {
      return failure("it was freed while it was being read; repeat this");
    }
  }
  count_records(manifest, plan_.triggers, walked);
  report_.records = manifest.records;
  plan_.manifest.dumps.add(walked.dumps);
  saved_dumps_.add(walked.saved_dumps);
  manifest.dumps = plan_.manifest.dumps;
  manifest.losses.pages = walked.lost_pages;
  if (!is_of_dumps()) {  // Readers of the log do not look there.
    verified_pages_.add(
        RangeSet<PageNumber>{{{manifest.pages.begin, walked.next_run_from.value_or(manifest.pages.end)}}} -
        walked.lost_pages);
  }
  if (plan_.watch != nullptr) {
    return plan_.watch->lost_tail(manifest.triggers.end).map([&](const Losses& tail) {
      manifest.losses.add(tail);
    });
  }
  list_lost_end(manifest);
  return {};
}

Result<> VolumeArchiver::index(const Folders& folders, const WalkedVolume& walked, VolumeManifest& manifest) {
  options_.on_progress({"Indexing", report_.records});
  const RunWatch* const watch = plan_.watch;
  const IndexContents contents{
      is_of_dumps() ? manifest.dumps : RangeSet<uint64_t>{{plan_.triggers}} - manifest.dumps,
      watch != nullptr ? watch->livetime() : walked.livetime,
      watch != nullptr ? !watch->losses().empty() : !walked.lost_pages.empty(), !lost_packs_.empty()};
  if (manifest.is_last()) {
    manifest.stopped_at = contents.livetime.span.end;
  }
  // It lies in neither folder, since it is what both are checked against. A kill leaves nothing of it.
  std::error_code error;
  const fs::path path = new_draft_of(fs::temp_directory_path(error) / index_file_name);
  if (error) {
    return failure("cannot use the folder for temporary files, which TMPDIR names: {}", error.message());
  }
  std::optional<Result<PlainFile>> opened;
  const Result<Losses> losses = write_index(client_, run_, contents, path, [&] {
    opened.emplace(PlainFile::open(path));
    unlink(path.c_str());
  });
  PLUCK_TRY(losses);
  Result<PlainFile>& scratch = opened.value();
  PLUCK_TRY(scratch.and_then(&PlainFile::measure));
  const Result<VolumeFile> file = add_index(*scratch, folders);
  PLUCK_TRY(file);
  manifest.losses.add(*losses);
  manifest.files.push_back(*file);
  return {};
}

/// The index has read the records anew, so the manifest would not list the lack of a pack that is back.
Result<> VolumeArchiver::check_still_lost() {
  const auto refuse = [](const BlobRef& /*pack*/, PageNumber /*page*/, ByteView /*bytes*/) -> Result<> {
    return failure("lost data came back while the volume was written; repeat this");
  };
  return fetch_packs(client_, lost_packs_, refuse).map([](const std::vector<BlobRef>& /*lost*/) {});
}

tl::unexpected<Error> archived_elsewhere(const LogState& state, RunNumber run) {
  const std::vector<std::string> folders = folders_of(state, run);
  return failure(
      "the storage nodes have freed it, and neither folder has its whole volume. It was archived{}; give a "
      "folder that has it as one of the two",
      folders.empty() ? " before" : fmt::format(" in {}", fmt::join(folders, " and ")));
}

}  // namespace pluck
