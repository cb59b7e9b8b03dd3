#include "archiver/volume_plan.h"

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

/// Going back ends at a page that is lost.
Result<PageNumber> first_idle_page_before(Client& client, PageHeader page) {
  while (!page.catalog.empty()) {
    const BlobRef ref = page.catalog.back().last_page;
    std::optional<Result<Bytes>> bytes;
    client.blobs().get(ref, [&](Result<Bytes> got) { bytes = std::move(got); });
    client.work_until([&] { return bytes.has_value(); });
    if (is_lost(*bytes)) {
      break;
    }
    Result<Page> earlier = bytes->and_then([&](const Bytes& got) { return parse_page(ref, got); });
    PLUCK_TRY(earlier);
    if (earlier->header.state.phase != RunPhase::stopped || !earlier->header.state.draining.empty()) {
      break;
    }
    page = std::move(earlier->header);
  }
  return page.number;
}

Result<std::optional<std::string>> configuration_in(Client& client, const RunInfo& run, PageNumber number) {
  std::optional<std::string> text;
  PLUCK_TRY(client.read_pages(
      run, number, [number](const PageContents& pages) { return pages.pages.contains(number); },
      [&](const Page& /*page*/, const PageBody& body) {
        for (const RunEvent& event : body.events) {
          if (const auto* configured = std::get_if<Configured>(&event.what)) {
            text = configured->source.text;
          }
        }
      },
      pass_over));
  return text;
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

}  // namespace

Result<VolumePlan> plan_volume(Client& client, const RunWatch& watch) {
  const RunInfo& run = watch.run();
  const Result<Page> first = first_page(client, run, run.first_page, [](const PageHeader&) { return true; });
  PLUCK_TRY(first);
  const Result<PageNumber> begin = first_idle_page_before(client, first->header);
  PLUCK_TRY(begin);
  const auto configuration = configuration_in(client, run, first->header.state.configured_page);
  PLUCK_TRY(configuration);
  const Result<RunEnd> end = find_end(client, run);
  PLUCK_TRY(end);

  const PageHeader& last = end->last.header;
  VolumeManifest manifest{.name = {.cluster = end->closing.header.state.lineage.cluster,
                                   .run = run.number,
                                   .era = era_of(end->closing)},
                          .run = run,
                          .stopped_at = watch.livetime().span.end,
                          .configuration = *configuration,
                          .pages = {std::min(*begin, run.first_page), last.number + 1},
                          .losses = {.settings = run.start_is_lost}};
  manifest.run.head = end->last.ref;
  manifest.run.head_place = {last.epoch, last.number};
  return VolumePlan{std::move(manifest), end->closing.header.number};
}

}  // namespace pluck
