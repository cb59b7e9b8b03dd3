#include "blob/page_finder.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 100ms;
constexpr Duration longest_wait = 10s;
constexpr Duration longest_wait_for_retired = 1s;

}  // namespace

void PageFinder::find(const PageSearch& search, BlobStore::FindCallback done) {
  Question question{search, std::move(done), view_.listened(), {view_.all().begin(), view_.all().end()}};
  ask(next_request_, question);
  questions_.emplace(next_request_++, std::move(question));
}

void PageFinder::ask(uint64_t request, const Question& question) {
  for (const StorageId node : question.unheard) {
    world_.send(view_.peer(node), FindPage{request, question.search});
    view_.expect_answer(node);
  }
}

void PageFinder::on_answer(StorageId node, const PageFound& answer) {
  const auto entry = questions_.find(answer.request);
  if (entry == questions_.end() || entry->second.unheard.erase(node) == 0) {
    return;
  }
  std::optional<LabelledBlob>& best = entry->second.best;
  const auto rank = [](const LabelledBlob& page) { return std::pair(page.label.epoch, page.label.page); };
  if (answer.page && !view_.is_stranger(node) && (!best || rank(*answer.page) > rank(*best))) {
    best = answer.page;
  }
  finish_if_over(answer.request);
}

void PageFinder::finish_if_over(uint64_t request) {
  Question& question = questions_.at(request);
  std::erase_if(question.unheard, [&](StorageId node) {
    return view_.is_retired(node) && view_.silence(node) > longest_wait_for_retired;
  });
  if (question.unheard.empty()) {
    const auto over = questions_.extract(request);
    over.mapped().done(over.mapped().best);
  } else if (view_.listened() - question.started > longest_wait) {
    const auto over = questions_.extract(request);
    over.mapped().done(failure("log page {} is lost, and {} does not say which pages it has before that",
                               over.mapped().search.pages.end, view_.name(*over.mapped().unheard.begin())));
  }
}

Instant PageFinder::step() {
  if (!questions_.empty() && world_.now() >= next_round_) {
    next_round_ = world_.now() + round_interval;
    for (auto next = questions_.begin(); next != questions_.end();) {
      const auto& [request, question] = *next++;
      ask(request, question);
      finish_if_over(request);
    }
  }
  return questions_.empty() ? never : next_round_;
}

}  // namespace pluck
