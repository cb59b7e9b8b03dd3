#include "archiver/volume_plan.h"

#include "archive/archive_folder.h"

namespace pluck {
namespace {

void pass_over(const Hole& /*hole*/) {}

/// The first page from `from` on that is left and passes the test. The head must pass it.
Result<Page> first_page(Client& client, const RunInfo& run, PageNumber from,
                        const std::function<bool(const PageHeader&)>& passes) {
  std::optional<Page> found;
  PLUCK_TRY(client.read_pages(
      run, from, [&](const PageContents& /*pages*/) { return !found; },
      [&](const Page& page, const PageBody& /*body*/) {
        if (passes(page.header)) {
          found = page;
        }
      },
      pass_over));
  return found ? Result<Page>(*found) : failure("the log has no fitting page from page {} on", from);
}

/// An earlier run that is still stopping does not count, since its volumes vouch for no page beyond the next
/// run's start. Those that are archived already are left out.
Result<PageNumber> first_idle_page_before(Client& client, const PageHeader& page) {
  const Result<Head> head = client.head();
  PLUCK_TRY(head);
  const RangeSet<PageNumber> archived =
      head->state.archived_pages & RangeSet<PageNumber>{{{{}, page.number}}};
  const PageNumber lowest = archived.empty() ? PageNumber{1} : archived.ranges.back().end;
  for (uint64_t reach = 1;; reach *= 4) {
    const PageNumber from = page.number - std::min(reach, page.number - lowest);
    std::optional<PageNumber> after_run;
    const auto note = [&](const Page& earlier, const PageBody& /*body*/) {
      const LogState& state = earlier.header.state;
      if (state.phase != RunPhase::stopped) {
        after_run = page.number;
      } else if (after_run) {
        after_run = std::min(*after_run, earlier.header.number);
      }
    };
    PLUCK_TRY(client.read_pages(
        {.head = head->page}, from,
        [&](const PageContents& pages) { return pages.pages.begin < page.number; }, note, pass_over));
    if (after_run || from == lowest) {
      return after_run.value_or(lowest);
    }
  }
}

Result<std::optional<std::string>> configuration_in(Client& client, const RunInfo& run, PageNumber number) {
  std::optional<std::string> text;
  PLUCK_TRY(client.read_pages(
      run, number, [number](const PageContents& pages) { return pages.pages.contains(number); },
      [&](const Page& /*page*/, const PageBody& body) {
        for (const RunEvent& event : body.events) {
          if (const auto* configured = std::get_if<Configured>(&event.what)) {
            text = configured->text_at_run_start();
          }
        }
      },
      pass_over));
  return text;
}

/// A dump's volume may begin in a later run. Nothing if the log no longer has a page of the run itself.
Result<std::optional<std::string>> configuration_of(Client& client, const RunInfo& run, const Page& first) {
  const Result<Page> own =
      first.header.state.run == run.number
          ? first
          : first_page(client, run, run.first_page, [](const PageHeader&) { return true; });
  PLUCK_TRY(own);
  const LogState& state = own->header.state;
  return state.run == run.number ? configuration_in(client, run, state.configured_page) : std::nullopt;
}

struct RunEnd {
  Page closing;
  Page last;  ///< A few events may follow the stop.
};

Result<RunEnd> find_end(Client& client, const RunInfo& run) {
  const auto is_over = [&](const PageHeader& page) { return has_stopped(page.state, run.number); };
  PageNumber open_until = run.first_page;
  std::optional<RunEnd> end;
  PLUCK_TRY(client.read_pages(
      run, run.first_page, [&](const PageContents& pages) { return pages.events.contains(run.number); },
      [&](const Page& page, const PageBody& /*body*/) {
        if (is_over(page.header)) {
          end = RunEnd{end ? end->closing : page, page};
        } else {
          open_until = page.header.number;
        }
      },
      pass_over));
  if (end) {
    return *end;
  }
  return first_page(client, run, open_until, is_over).map([](const Page& page) {
    return RunEnd{page, page};
  });
}

/// As LogPosition has it.
EraId era_of(const Page& page) {
  const Lineage& lineage = page.header.state.lineage;
  return lineage.eras.empty() ? EraId{page.ref.id.writer} : lineage.position({}).era;
}

/// What follows from the page in which a volume was opened.
Result<VolumeManifest> begin_manifest(Client& client, const RunInfo& run, uint32_t number,
                                      PageNumber opened_in) {
  const Result<Page> first = first_page(client, run, opened_in, [](const PageHeader&) { return true; });
  PLUCK_TRY(first);
  const Result<PageNumber> begin = number == 1 ? first_idle_page_before(client, first->header) : opened_in;
  PLUCK_TRY(begin);
  const auto configuration = configuration_of(client, run, *first);
  PLUCK_TRY(configuration);
  return VolumeManifest{.name = {.run = run.number, .number = number},
                        .run = run,
                        .configuration = *configuration,
                        .pages = {.begin = std::min(*begin, opened_in)},
                        .losses = {.settings = run.start_is_lost}};
}

/// The name's era and the head's place together are the position by which a cluster knows its volume.
void end_at(VolumeManifest& manifest, const Page& last) {
  manifest.name.era = era_of(last);
  manifest.pages.end = last.header.number + 1;
  manifest.run.head = last.ref;
  manifest.run.head_place = {last.header.epoch, last.header.number};
}

VolumePlan plan_from(VolumeManifest manifest) {
  manifest.files.clear();
  manifest.losses = {.settings = manifest.losses.settings};
  // A page that comes back may have later triggers of the run.
  const Range<uint64_t> triggers{manifest.triggers.begin,
                                 manifest.is_last() ? max_trigger_number + 1 : manifest.triggers.end};
  const PageNumber last = manifest.pages.end - 1;
  return {std::move(manifest), last, triggers};
}

}  // namespace

Result<VolumePlan> plan_volume(Client& client, const RunWatch& watch) {
  const RunInfo& run = watch.run();
  Result<VolumeManifest> manifest = begin_manifest(client, run, 1, run.first_page);
  PLUCK_TRY(manifest);
  const Result<RunEnd> end = find_end(client, run);
  PLUCK_TRY(end);
  manifest->name.cluster = end->last.header.state.lineage.cluster;
  end_at(*manifest, end->last);
  return VolumePlan{
      .manifest = std::move(*manifest), .closed_in = end->closing.header.number, .watch = &watch};
}

Result<VolumePlan> plan_volume(Client& client, const RunInfo& run, const LoggedVolume& volume) {
  Result<VolumeManifest> manifest = begin_manifest(client, run, number_of(volume.id), volume.first_page);
  PLUCK_TRY(manifest);
  const LogPosition& position = volume.end.value().position;
  // Readers begin at a volume's last page, so a lost one cannot be that.
  const Result<Page> last =
      first_page(client, run, position.place.page, [](const PageHeader&) { return true; });
  PLUCK_TRY(last);
  manifest->name.cluster = position.cluster;
  manifest->run.open = !volume.is_last;
  manifest->run.is_cut_short = run.is_cut_short && volume.is_last;
  manifest->triggers = volume.triggers;
  end_at(*manifest, *last);
  return VolumePlan{std::move(*manifest), position.place.page, volume.triggers};
}

Result<std::map<uint32_t, VolumePlan>> plan_archived_volumes(const Folders& folders, RunNumber run,
                                                             const Lineage& lineage,
                                                             std::optional<uint32_t> only) {
  std::map<uint32_t, VolumePlan> plans;
  std::map<uint32_t, Error> unreadable;
  for (const std::filesystem::path& folder : folders) {
    const Result<std::vector<VolumeName>> names = volumes_of(folder, run);
    PLUCK_TRY(names);
    for (const VolumeName& name : *names) {
      if (name.supplement > 0 || name.number != only.value_or(name.number) || plans.contains(name.number)) {
        continue;
      }
      Result<VolumeManifest> manifest = load_volume_manifest(folder, name);
      if (is_lost(manifest)) {
        continue;
      }
      if (!manifest) {
        unreadable.emplace(name.number, manifest.error());
      } else if (lineage.includes(manifest->run.position())) {
        plans.emplace(name.number, plan_from(std::move(*manifest)));
      }
    }
  }
  for (const auto& [number, error] : unreadable) {
    if (!plans.contains(number)) {
      return tl::unexpected(error);
    }
  }
  return plans;
}

}  // namespace pluck
