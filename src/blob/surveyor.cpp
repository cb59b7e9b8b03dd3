#include "blob/surveyor.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 100ms;

}  // namespace

void Surveyor::survey(StorageId node, std::function<void(PageSurvey)> done) {
  PLUCK_CHECK(node.value < view_.size());
  surveys_.emplace(next_request_, Survey{node, std::move(done)});
  world_.send(view_.peer(node), AskSurvey{next_request_++});
}

void Surveyor::on_answer(StorageId node, const Surveyed& answer) {
  const auto survey = surveys_.find(answer.request);
  if (survey != surveys_.end() && survey->second.node == node) {
    surveys_.extract(survey).mapped().done({answer.newest, answer.highest_epoch, answer.custody,
                                            answer.folder, answer.lineage, answer.bookmark,
                                            answer.follows_down});
  }
}

Instant Surveyor::step() {
  if (surveys_.empty()) {
    return never;
  }
  if (world_.now() >= next_round_) {
    next_round_ = world_.now() + round_interval;
    for (const auto& [request, survey] : surveys_) {
      world_.send(view_.peer(survey.node), AskSurvey{request});
      view_.expect_answer(survey.node);
    }
  }
  return next_round_;
}

}  // namespace pluck
