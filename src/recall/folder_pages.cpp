#include "recall/folder_pages.h"

#include <ranges>

#include "log/freed_pages.h"
#include "recall/forgotten_volumes.h"
#include "recall/run_blobs.h"

namespace pluck {
namespace {

constexpr Duration patience = 3s;

/// The runs of one state of the log that have volumes in one folder, ascending.
using RunsInFolder = std::vector<RunNumber>;

/// It is shared with the folders' threads, and never changes.
struct ArchivedHistory {
  LogState state;
  std::vector<std::filesystem::path> folders;  ///< Those used last come first.
  std::map<std::filesystem::path, RunsInFolder> runs;

  explicit ArchivedHistory(LogState logged) : state(std::move(logged)) {
    for (const ArchivePlace& place : state.archives | std::views::reverse) {
      for (const ArchiveFolder& folder : place.folders) {
        if (!runs.contains(folder.path)) {
          folders.emplace_back(folder.path);
        }
        add(place.runs, runs[folder.path]);
      }
    }
  }

  static void add(const RangeSet<RunNumber>& more, RunsInFolder& all) {
    for (const Range<RunNumber> range : more.ranges) {
      for (RunNumber run = range.begin; run < range.end; ++run) {
        all.push_back(run);
      }
    }
    std::ranges::sort(all);
    all.erase(std::ranges::unique(all).begin(), all.end());
  }
};

class ShelvesOfHistory {
 public:
  ShelvesOfHistory(Shelves& shelves, const ArchivedHistory& history)
      : shelves_(shelves), state_(history.state), runs_(history.runs.at(shelves.folder())) {}

  /// The runs that begin by the page, latest first. Any of them may have it, since a run's volumes go on
  /// until its last record is saved.
  auto runs_with(PageNumber page) {
    const std::optional<size_t> last =
        last_begun_by(page, runs_.size(), [this](size_t place) { return of(runs_[place]).first_page(); });
    return std::span(runs_).first(last ? *last + 1 : 0) | std::views::reverse;
  }

  VolumeShelf& of(RunNumber run) {
    std::shared_ptr<const RunPlace> place = shelves_.last_place_of(run);
    if (!place || place->freed != freed_pages(state_) || place->as_of != state_.lineage.position({}) ||
        place->known_eras != state_.lineage.eras.size()) {
      place = place_in_history(state_, run);
    }
    return shelves_.of(place);
  }

 private:
  Shelves& shelves_;
  const LogState& state_;
  const RunsInFolder& runs_;
};

class FolderPages final : public PageArchive {
 public:
  explicit FolderPages(std::function<void()> wake) : threads_(wake), forgotten_(std::move(wake)) {}

  void get(const LogState& state, const BlobRef& page, PageNumber number,
           BlobSource::GetCallback done) override {
    follow(state);
    const auto ask = [history = history_, page, number](Shelves& shelves) -> Result<Bytes> {
      ShelvesOfHistory all(shelves, *history);
      for (const RunNumber run : all.runs_with(number)) {
        if (Result<Bytes> bytes = all.of(run).read({page, {0, page.size}, number})) {
          return bytes;
        }
      }
      return loss("the archive has no good copy");
    };
    const auto last = std::make_shared<Result<Bytes>>(loss("the log names no archive"));
    const auto take = [last](const std::filesystem::path& /*folder*/, Result<Bytes> bytes) {
      return (*last = std::move(bytes)).has_value();
    };
    threads_.ask<Bytes>(history_->folders, patience,
                        {ask, take, [last, done = std::move(done)] { done(*last); }});
  }

  void find_newest(const LogState& state, PageNumber end, BlobSource::FindCallback done) override {
    follow(state);
    const auto find = [history = history_, end](Shelves& shelves) -> Result<std::optional<Page>> {
      ShelvesOfHistory all(shelves, *history);
      std::optional<Page> newest;
      for (Range<PageNumber> later{{}, end}; const RunNumber run : all.runs_with(end - 1)) {
        Result<std::optional<Page>> found = all.of(run).newest_page(later);
        PLUCK_TRY(newest ? Result<>() : found.map([](const auto& /*page*/) {}));
        if (std::optional<Page> page = std::move(found).value_or(std::nullopt)) {
          later.begin = page->header.number + 1;
          newest = std::move(page);
        }
        if (later.empty()) {
          break;
        }
      }
      return newest;
    };
    find_newest_page(threads_, history_->folders, patience, find, std::move(done));
  }

  void get_forgotten(const LogState& state, const BlobRef& pack, BlobSource::GetCallback done) override {
    forgotten_.get(state, pack, {0, pack.size}, patience, std::move(done));
  }

  bool step() override {
    const bool has_given_packs = forgotten_.step();
    return threads_.step() || has_given_packs;
  }

 private:
  void follow(const LogState& state) {
    const auto archive_of = [](const LogState& of) {
      return std::tie(of.first_page, of.freed_stretches, of.archives, of.lineage);
    };
    if (!history_ || archive_of(history_->state) != archive_of(state)) {
      history_ = std::make_shared<ArchivedHistory>(state);
    }
  }

  std::shared_ptr<const ArchivedHistory> history_;
  FolderThreads threads_;
  ForgottenVolumes forgotten_;
};

}  // namespace

std::unique_ptr<PageArchive> open_archived_pages(std::function<void()> wake) {
  return std::make_unique<FolderPages>(std::move(wake));
}

}  // namespace pluck
