#include "launch/stored_claims.h"

#include <absl/strings/numbers.h>

#include <set>

#include "ring/stored_keep.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

fs::path rings_dir(const Config& config) {
  return shared_memory_dir(config) / "rings";
}

fs::path folder_of(const Config& config, uint32_t readout) {
  return rings_dir(config) / std::to_string(readout);
}

/// A folder that is not there is empty.
Result<std::vector<fs::path>> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return failure("cannot list {}: {}", folder.native(), error.message());
  }
  return entries;
}

/// A signpost (see ring_files.h) leads to a descriptor in /proc, and that to the name which the file had.
bool leads_to_holds(fs::path path, const fs::path& folder) {
  std::error_code ignored;
  for (int hop = 0; hop < 2 && fs::is_symlink(path, ignored); ++hop) {
    path = fs::read_symlink(path, ignored);
  }
  return path.extension().native().starts_with(".holds") &&
         path.parent_path() == fs::weakly_canonical(folder, ignored);
}

Result<std::vector<fs::path>> hold_files(const fs::path& folder, std::span<const pid_t> users) {
  Result<std::vector<fs::path>> files = entries_of(folder);
  PLUCK_TRY(files);
  std::error_code ignored;
  for (fs::path& file : *files) {
    file = fs::weakly_canonical(folder, ignored) / file.filename();
  }
  for (const pid_t user : users) {
    std::ranges::copy(entries_of(fmt::format("/proc/{}/fd", user)).value_or(std::vector<fs::path>()),
                      std::back_inserter(*files));
  }
  std::erase_if(*files, [&](const fs::path& file) { return !leads_to_holds(file, folder); });
  return files;
}

bool is_needed(const Keep& keep, const SavedThrough& saved) {
  return keep.epoch >= saved.epoch && keep.through > saved.trigger && claims_samples(keep);
}

/// The leader claims a module on all of its nodes, whatever is excluded.
void drop_excluded(Keep& keep, const Config& config, uint32_t readout, const RangeSet<LinkId>& excluded) {
  const std::vector<ModuleId> served = modules_served_by(config, readout, excluded);
  std::erase_if(keep.claims,
                [&](const ModuleRanges& claim) { return !std::ranges::binary_search(served, claim.module); });
}

Result<> check_files(const Config& config, uint32_t readout, const SavedThrough& saved,
                     std::span<const fs::path> files) {
  std::optional<HoldLayout> layout;
  if (readout < config.nodes_of(Role::readout).size()) {
    layout.emplace(config, RingLayout(config, readout));
  }
  for (const fs::path& path : files) {
    Result<std::optional<Keep>> keep = read_stored_keep(path, layout ? &*layout : nullptr);
    PLUCK_TRY(keep);
    if (!*keep) {
      return failure("the claims of readout-{} cannot be read with this configuration", readout);
    }
    if (layout && !saved.excluded.empty()) {
      drop_excluded(**keep, config, readout, saved.excluded);
    }
    if (is_needed(**keep, saved)) {
      return failure("readout-{} keeps samples of accepted triggers that are not known to be saved", readout);
    }
    const Result<Epoch> dump = read_dump_epoch(path);
    PLUCK_TRY(dump);
    if (*dump != Epoch{} && *dump >= saved.epoch) {
      return failure("readout-{} has samples of a dump that are not written yet", readout);
    }
  }
  return {};
}

}  // namespace

std::vector<ModuleId> modules_served_by(const Config& config, uint32_t readout,
                                        const RangeSet<LinkId>& excluded) {
  std::set<ModuleId> modules;
  for (const LinkId link : config.links_of_readout(readout)) {
    if (!excluded.contains(link)) {
      modules.insert(config.detector.module_of(link));
    }
  }
  return {modules.begin(), modules.end()};
}

std::vector<uint32_t> readouts_in_memory(const Config& config) {
  std::set<uint32_t> readouts;
  for (const Node& node : config.nodes_of(Role::readout)) {
    readouts.insert(node.index);
  }
  for (const fs::path& folder : entries_of(rings_dir(config)).value_or(std::vector<fs::path>())) {
    if (uint32_t index = 0; absl::SimpleAtoi(folder.filename().native(), &index)) {
      readouts.insert(index);
    }
  }
  return {readouts.begin(), readouts.end()};
}

Result<> check_unclaimed(const Config& config, uint32_t readout, const SavedThrough& saved,
                         std::span<const pid_t> users) {
  // A failure counts only if the files have stayed the same. Another host's `down` may free them.
  for (;;) {
    const Result<std::vector<fs::path>> files = hold_files(folder_of(config, readout), users);
    PLUCK_TRY(files);
    if (Result<> checked = check_files(config, readout, saved, *files);
        checked || hold_files(folder_of(config, readout), users) == *files) {
      return checked;
    }
  }
}

void drop_claims(const Config& config, uint32_t readout) {
  std::error_code ignored;
  for (const fs::path& file : hold_files(folder_of(config, readout), {}).value_or(std::vector<fs::path>())) {
    erase_stored_keep(file);  // An outside source keeps claimed files alive.
    fs::remove(file, ignored);
  }
}

}  // namespace pluck
