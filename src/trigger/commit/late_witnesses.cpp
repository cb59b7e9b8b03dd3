#include "trigger/commit/late_witnesses.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 500ms;

}  // namespace

LateWitnesses::LateWitnesses(World& world, const Config& config, BlobStore& blobs, const NoteWatch& notes)
    : world_(world), blobs_(blobs), notes_(notes) {
  for (const Node& node : config.nodes_of(Role::storage)) {
    surveys_[StorageId{node.index}];
  }
}

void LateWitnesses::step() {
  if (world_.now() < next_round_) {
    return;
  }
  next_round_ = world_.now() + round_interval;
  for (auto& [node, survey] : surveys_) {
    if (notes_.offered() == nullptr || !blobs_.is_unconfirmed(node)) {
      survey.reset();
    } else if (asked_.insert(node).second) {
      blobs_.survey(node, lifetime_.guard([this, id = node](const PageSurvey& answer) {
        asked_.erase(id);
        surveys_[id] = answer;
      }));
    }
  }
}

std::vector<Witness> LateWitnesses::unexplained() const {
  const HostNote* const present = notes_.offered();
  std::vector<Witness> witnesses =
      present != nullptr ? list_witnesses(surveys_, notes_) : std::vector<Witness>{};
  std::erase_if(witnesses, [&](const Witness& each) { return present->lineage.explains(each.committed); });
  return witnesses;
}

SalvageState LateWitnesses::on_salvage(const AskSalvage& ask) {
  const HostNote* const present = notes_.offered();
  if (present == nullptr) {
    return {.activity = "taking over"};
  }
  std::vector<Witness> witnesses = unexplained();
  const SalvagePlan plan =
      plan_to_give_up(witnesses, present->lineage, {}, unreadable_files(surveys_, notes_));
  if (ask.consent == plan.digest && !plan.obstacle && ask.choice == SalvageChoice{}) {
    given_up_ = std::move(witnesses);
  }
  return {.leading = true, .activity = "leading", .plan = plan, .salvaged_by = salvaged_by_};
}

}  // namespace pluck
