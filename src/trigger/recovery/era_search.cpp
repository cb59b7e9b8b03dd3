#include "trigger/recovery/era_search.h"

#include "trigger/commit/note_watch.h"

namespace pluck {
namespace {

/// The pages may be in a folder that is not mounted, or on tape.
constexpr Duration pause_between_searches = 10s;

}  // namespace

WholeLog whole_log_of(const TriggerContext& context, const LogState& committed) {
  return {context.blobs, context.archive, committed, std::bind_front(&NoteWatch::complete, &context.notes)};
}

EraSearch::EraSearch(const TriggerContext& context, const LogState& committed)
    : context_(context), committed_(committed), log_(whole_log_of(context, committed)) {
  if (context.notes.complete(committed.lineage).is_whole()) {
    return;
  }
  for (const Node& node : context.config.nodes_of(Role::storage)) {
    context.blobs.survey(StorageId{node.index}, lifetime_.guard([this](const PageSurvey& survey) {
      context_.notes.learn(committed_.lineage, survey.lineage);
    }));
  }
}

void EraSearch::step() {
  if (context_.world.now() < due_) {
    return;
  }
  due_ = never;
  const Lineage& known = context_.notes.complete(committed_.lineage);
  if (known.is_whole()) {
    return;
  }
  const LogPlace end = known.eras.at(misses_ + 1).after;
  const PageSearch last_of_era{{{}, end.page + 1}, known.eras.at(misses_).after.epoch + 1, end.epoch};
  log_.find_page(last_of_era, lifetime_.guard([this](const Result<std::optional<LabelledBlob>>& found) {
    read(found.value_or(std::nullopt));
  }));
}

void EraSearch::read(const std::optional<LabelledBlob>& page) {
  if (!page) {
    take({});
    return;
  }
  log_.get_page(
      page->ref, page->label.page, lifetime_.guard([this](const BlobRef& ref, const Result<Bytes>& bytes) {
        take(bytes.and_then(std::bind_front(parse_page, ref)).value_or(Page{}).header.state.lineage);
      }));
}

void EraSearch::take(const Lineage& listed) {
  const bool has_grown = context_.notes.learn(committed_.lineage, listed);
  // The pages of still later eras list none that is unknown.
  misses_ = has_grown ? 0 : (misses_ + 1) % (max_eras - 1);
  due_ = context_.world.now() + (has_grown || misses_ > 0 ? 0s : pause_between_searches);
}

}  // namespace pluck
