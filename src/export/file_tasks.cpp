#include "export/file_tasks.h"

#include <future>

#include "export/files.h"
#include "export/record_layout.h"
#include "export/table_layout.h"
#include "output/losses_json.h"

namespace pluck {
namespace {

constexpr uint64_t cache_bytes = 96U << 20;
/// So that they fit a worker's mailbox. A comparison passes over the records that are listed as lost, so that
/// list is exact for twice as many records as a file has by default.
constexpr size_t max_lost_ranges = 500'000;
/// The file itself lists each gap exactly.
constexpr size_t max_damaged_ranges = 1000;

RecordQuery query_of(const FileTask& task) {
  RecordQuery query = task.selection;
  const RangeSet<uint64_t> own{{{task.file.first_trigger, task.file.last_trigger + 1}}};
  query.numbers = query.numbers.empty() || task.file.last_trigger == 0 ? own : query.numbers & own;
  return query;
}

/// The attributes that both layouts have, beyond those of an archive's index.
template <class File>
void describe_export(const FileTask& task, bool knows_start, File& tree) {
  if (task.run.id != RunId{}) {
    tree.attribute("run_id", id_text(task.run.id.value));
  }
  tree.attribute("file_index", static_cast<int64_t>(task.file.index));
  tree.attribute("first_trigger", static_cast<int64_t>(task.file.first_trigger));
  tree.attribute("last_trigger", static_cast<int64_t>(task.file.last_trigger));
  tree.attribute("records", static_cast<int64_t>(task.file.records));
  tree.attribute("missing_value", int64_t{missing_value});
  tree.attribute("selection", selection_json(task.selection));
  if (knows_start) {
    tree.attribute("configuration", configuration_json(task.run.settings));
  }
}

void describe_file(const FileTask& task, LostData lost, ObjectTree& tree) {
  const bool knows_start = !task.run.start_is_lost || lost != LostData::left_open;
  tree.attribute("format_version", export_format);
  tree.attribute("run", int64_t{task.run.number.value});
  if (knows_start) {
    tree.attribute("run_started_at", nanoseconds(task.run.started_at));
    tree.later_attribute("run_comment", task.run.comment);
  }
  describe_export(task, knows_start, tree);
}

Losses of_records_alone(Losses losses) {
  losses.records.coarsen(max_lost_ranges);
  losses.damaged.coarsen(max_damaged_ranges);
  return {.records = std::move(losses.records), .damaged = std::move(losses.damaged)};
}

Result<Losses> tell_records(const FileTask& task, Reader& client, LostData lost, const auto& tree,
                            SampleSink& layout) {
  RecordQuery query = query_of(task);
  if (lost == LostData::may_be_back) {
    query.numbers = query.numbers - task.file.losses.records;
    query.numbers.add({0, 1});  // No trigger has it, and it keeps an empty set from meaning all.
  }
  // A trigger whose page was lost when the file was cut may be back, and still unsaved.
  query.unsaved = RecordQuery::Unsaved::include;
  Losses lacking;
  RecordScan scan(client.blobs_of(task.run), task.run, std::move(query));
  const auto reader =
      SampleReader::create(client.blobs_of(task.run), task.run.settings.detector, cache_bytes);
  const auto feed = [&] {
    for (std::optional<Record> record; reader->has_room() && (record = scan.next());) {
      if (record->saved) {
        reader->add(std::move(*record));
      } else {
        lacking.records.add({record->number(), record->number() + 1});
      }
    }
    return tree.status().map([&] { return scan.finished(); });
  };
  PLUCK_TRY(client.deliver_all(*reader, layout, feed));
  Losses losses = reader->losses();
  if (!losses.empty()) {
    PLUCK_TRY(client.check_still_stored(task.run));
  }
  losses.add(scan.take_losses());
  losses.add(lacking);
  PLUCK_TRY(scan.status());
  return tree.status().map([&] { return of_records_alone(losses); });
}

/// How many numbers in the file's range may be those of lost records.
uint64_t count_lost(const ExportFile& file, const Losses& now) {
  uint64_t count = 0;
  for (const Range<uint64_t> range : now.records.ranges) {
    const Range<uint64_t> own = range & Range<uint64_t>{file.first_trigger, file.last_trigger + 1};
    count += own.empty() ? 0 : own.size();
  }
  return count;
}

tl::unexpected<Error> miscounted(const FileTask& task, uint64_t stored) {
  return failure("{} is listed with {} records, but the run has {} for it", task.path.native(),
                 task.file.records, stored);
}

/// Fails unless records that were lost when the file was counted, or are lost now, explain the difference.
Result<> check_count(const FileTask& task, uint64_t stored, const Losses& now) {
  if (task.file.records > stored + count_lost(task.file, now) ||
      stored > task.file.records + count_lost(task.file, task.file.losses)) {
    return miscounted(task, stored);
  }
  return {};
}

/// What one reading of a file's range has found.
struct Told {
  Losses losses;
  uint64_t records = 0;
  bool is_as_listed = false;  ///< Otherwise the file was left unfinished.
};

/// Tells the tree all that the file holds, and closes it.
Result<Told> tell_file(const FileTask& task, LostData lost, ObjectTree& tree, SharedProgress& progress) {
  const Result<std::unique_ptr<Reader>> client = task.source.open();
  PLUCK_TRY(client);
  describe_file(task, lost, tree);
  RecordLayout layout(tree, task.run.settings.detector, lost, progress);
  const Result<Losses> losses = tell_records(task, **client, lost, tree, layout);
  PLUCK_TRY(losses);
  Losses with_tail = task.lost_tail;
  with_tail.add(*losses);
  const uint64_t unchecked = lost == LostData::left_open ? count_lost(task.file, with_tail) : 0;
  if (task.file.records < layout.records() || task.file.records > layout.records() + unchecked) {
    return Told{*losses, layout.records()};
  }
  tree.close(task.file.records);
  return tree.status().map([&] { return Told{*losses, layout.records(), true}; });
}

/// The same for tables. The live time depends on when the file is written, and so is not compared.
Result<Told> tell_tables(const FileTask& task, TableFile file, SharedProgress& progress) {
  const Result<std::unique_ptr<Reader>> client = task.source.open();
  PLUCK_TRY(client);
  TableLayout layout(file, task.run, progress);
  file.attribute("layout", "tables");
  describe_export(task, true, file);
  HeaderSink sink([&](const Record& record) { layout.add(record); });
  const Result<Losses> losses = tell_records(task, **client, LostData::told_as_missing, file, sink);
  PLUCK_TRY(losses);
  if (task.file.records != layout.records()) {
    return Told{*losses, layout.records()};
  }
  PLUCK_TRY(layout.finish(**client, cache_bytes));
  write_lost_table(file, *losses);
  if (file.mode() == TableFile::Mode::write) {
    PLUCK_CHECK(task.watch != nullptr);
    write_livetime_table(file, task.watch->livetime());
    file.attribute("livetime_lacks_pages", task.watch->losses().empty() ? 0 : 1);
  }
  return file.close().map([&] { return Told{*losses, layout.records(), true}; });
}

Result<Told> tell_draft(const FileTask& task, const std::string& livetime, SharedProgress& progress) {
  const std::filesystem::path draft = draft_of(task.path);
  std::filesystem::remove(draft);
  if (task.layout == ExportLayout::tables) {
    return tell_tables(task, TableFile(draft), progress);
  }
  const std::unique_ptr<ObjectTree> tree = ObjectTree::writer(draft);
  tree->remark("livetime", livetime);
  return tell_file(task, LostData::told_as_missing, *tree, progress);
}

/// What the cluster now lacks of the file's range.
Result<Losses> present_losses(const FileTask& task) {
  const Result<std::unique_ptr<Reader>> client = task.source.open();
  PLUCK_TRY(client);
  HeaderSink ignore([](const Record& /*record*/) {});
  Losses found;
  PLUCK_TRY(
      again_after_loss([&] { return (*client)->read_samples(task.run, query_of(task), ignore, &found); }));
  return of_records_alone(std::move(found));
}

/// Whether there is a record, or are samples of one, that only `losses` names.
bool exceeds(const Losses& losses, const Losses& other) {
  return !(losses.records - other.records).empty() ||
         !(losses.damaged - other.damaged - other.records).empty();
}

/// The file's entry with the records that the run has for it now, from that trigger on, unless it would then
/// mix a dump with others. Fails unless losses explain the difference.
Result<ExportFile> recount(const FileTask& task, uint64_t from) {
  const Result<std::unique_ptr<Reader>> client = task.source.open();
  PLUCK_TRY(client);
  ExportFile file = task.file;
  file.first_trigger = from;
  RecordQuery query = query_of(task.with(file));
  query.unsaved = RecordQuery::Unsaved::include;
  file.first_trigger = task.file.first_trigger;
  file.records = 0;
  uint64_t in_listed_range = 0;
  bool has_dump = false;
  const auto count = [&](const Record& record) {
    has_dump = has_dump || record.is_dump();
    if (record.saved) {
      file.first_trigger = std::min(file.first_trigger, record.number());
      ++file.records;
      in_listed_range += record.number() >= task.file.first_trigger ? 1 : 0;
    }
    return Result<>();
  };
  Losses now;
  query.as_saved = true;
  PLUCK_TRY((*client)->read_records(task.run, query, count, &now));
  if (has_dump && from < task.file.first_trigger) {
    return recount(task, task.file.first_trigger);
  }
  PLUCK_TRY(check_count(task, in_listed_range, now));
  file.losses = std::move(now);
  return file;
}

/// Losses name whole records, so only a comparison finds samples that are back in one that still lacks
/// others.
bool lacks_stored_samples(const FileTask& task) {
  SharedProgress unreported;
  return !task.file.losses.damaged.empty() && !compare_with_storage(task, unreported, LostData::left_open);
}

/// Likewise for samples that the file has and the cluster has lost since, of a record that lacked others.
bool has_lost_samples(const FileTask& task, const Losses& now) {
  SharedProgress unreported;
  return !now.damaged.empty() && !compare_with_storage(task, unreported, LostData::may_be_back);
}

/// Whether the cluster has all that the file has, and more.
Result<bool> has_regained(const FileTask& task, Mending mending) {
  if (task.file.losses.empty() && mending.from == task.file.first_trigger && !mending.has_wrong_livetime) {
    return false;
  }
  const Result<Losses> now = present_losses(task);
  PLUCK_TRY(now);
  if (exceeds(*now, task.file.losses) || has_lost_samples(task, *now)) {
    if (mending.has_wrong_livetime) {
      return failure(
          "{} was made while log pages were lost, and its live time is wrong. It has data that the run has "
          "lost since; keep it, and export to a new folder",
          task.path.native());
    }
    return false;
  }
  return recount(task, mending.from).map([&](const ExportFile& file) {
    return mending.has_wrong_livetime || exceeds(task.file.losses, *now) ||
           file.records > task.file.records || lacks_stored_samples(task);
  });
}

}  // namespace

std::string FileDraft::text() const {
  return nlohmann::ordered_json{sha256, losses_json(losses), first_trigger, records}.dump();
}

FileDraft FileDraft::parse(const std::string& text) {
  const auto parts = nlohmann::ordered_json::parse(text);
  return {parts.at(0), losses_from_json(parts.at(1)), parts.at(2), parts.at(3)};
}

Result<FileDraft> write_draft(const FileTask& task, const std::string& livetime, SharedProgress& progress) {
  const std::filesystem::path draft = draft_of(task.path);
  ExportFile file = task.file;
  const Result<> written = again_after_loss([&]() -> Result<> {
    progress.records = progress.sample_bytes = 0;
    const Result<Told> told = tell_draft(task.with(file), livetime, progress);
    PLUCK_TRY(told);
    PLUCK_TRY(check_count(task.with(file), told->records, told->losses));
    file.records = told->records;
    file.losses = told->losses;
    return told->is_as_listed ? Result<>()
                              : loss("records of {} keep going and coming back", task.path.native());
  });
  PLUCK_TRY(written);
  std::future<Result<>> synced = std::async(std::launch::async, sync_path, draft);
  Result<std::string> checksum = sha256_of_file(draft);
  PLUCK_TRY(synced.get());
  drop_from_cache(draft);
  return checksum.map([&](const std::string& sha256) {
    return FileDraft{sha256, file.losses, file.first_trigger, file.records};
  });
}

Result<std::optional<FileDraft>> mend(const FileTask& task, Mending mending, const std::string& livetime,
                                      SharedProgress& progress) {
  if (check_intact(task)) {
    if (SharedProgress unreported; mending.must_compare) {
      PLUCK_TRY(compare_with_storage(task, unreported));
    }
    const Result<bool> gains = has_regained(task, mending);
    PLUCK_TRY(gains);
    if (!*gains) {
      progress.records += task.file.records;
      return std::nullopt;
    }
  }
  const Result<ExportFile> file = recount(task, mending.from);
  PLUCK_TRY(file);
  return write_draft(task.with(*file), livetime, progress).map([](FileDraft draft) {
    return std::optional(std::move(draft));
  });
}

Result<> check_intact(const FileTask& task) {
  // A copy that was just made may not have reached its disk.
  PLUCK_TRY(sync_path(task.path));
  drop_from_cache(task.path);
  if (const uint64_t bytes = std::filesystem::file_size(task.path); bytes != task.file.bytes) {
    return failure("{} has {} bytes, and should have {}", task.path.native(), bytes, task.file.bytes);
  }
  const Result<std::string> checksum = sha256_of_file(task.path);
  PLUCK_TRY(checksum);
  if (*checksum != task.file.sha256) {
    return failure("{} does not match its checksum", task.path.native());
  }
  return {};
}

Result<> compare_with_storage(const FileTask& task, SharedProgress& progress, LostData lost) {
  return again_after_loss([&] {
           if (task.layout == ExportLayout::tables) {
             return tell_tables(task, TableFile(task.path, TableFile::Mode::compare), progress);
           }
           return tell_file(task, lost, *ObjectTree::comparer(task.path, lost == LostData::may_be_back),
                            progress);
         })
      .and_then(
          [&](const Told& told) { return told.is_as_listed ? Result<>() : miscounted(task, told.records); });
}

Result<Losses> losses_since_export(const FileTask& task) {
  const Losses& before = task.file.losses;
  return present_losses(task).map([&](const Losses& now) {
    return exceeds(before, now)
               ? Losses{}
               : Losses{.records = now.records - before.records, .damaged = now.damaged - before.damaged};
  });
}

}  // namespace pluck
