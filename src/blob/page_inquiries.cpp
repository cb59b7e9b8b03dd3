#include "blob/page_inquiries.h"

#include "format/dump_manifest.h"

namespace pluck {
namespace {

constexpr Duration round_interval = 100ms;
constexpr Duration longest_search = 10s;
constexpr Duration longest_wait_for_drained = 1s;

}  // namespace

void PageInquiries::survey(StorageId node, SurveyCallback done) {
  PLUCK_CHECK(node.value < view_.size());
  start({{node}, std::move(done)});
}

void PageInquiries::find(const PageSearch& search, BlobStore::FindCallback done) {
  start({{view_.all().begin(), view_.all().end()}, Search{search, std::move(done), view_.listened()}});
}

void PageInquiries::start(Inquiry inquiry) {
  ask(next_request_, inquiry);
  inquiries_.emplace(next_request_++, std::move(inquiry));
}

void PageInquiries::ask(uint64_t request, const Inquiry& inquiry) {
  for (const StorageId node : inquiry.unheard) {
    view_.need(node);
    if (const auto* search = std::get_if<Search>(&inquiry.purpose)) {
      world_.send(view_.peer(node), FindPage{request, search->wanted});
    } else {
      world_.send(view_.peer(node), AskSurvey{request});
    }
    view_.expect_answer(node);
  }
}

template <class Purpose>
Purpose* PageInquiries::hear(StorageId node, uint64_t request) {
  const auto entry = inquiries_.find(request);
  Purpose* const purpose = entry == inquiries_.end() ? nullptr : std::get_if<Purpose>(&entry->second.purpose);
  return purpose != nullptr && entry->second.unheard.erase(node) > 0 ? purpose : nullptr;
}

void PageInquiries::on_answer(StorageId node, const Surveyed& answer) {
  if (const auto* done = hear<SurveyCallback>(node, answer.request)) {
    const auto over = inquiries_.extract(answer.request);
    (*done)({answer.newest, answer.highest_epoch, answer.custody, answer.folder, answer.lineage,
             answer.bookmark, answer.follows_down, answer.signs, answer.latest_run, answer.unreadable});
  }
}

void PageInquiries::on_answer(StorageId node, const PageFound& answer) {
  auto* const search = hear<Search>(node, answer.request);
  if (search == nullptr) {
    return;
  }
  const auto rank = [head = search->wanted.lost_head](const LabelledBlob& page) {
    return std::tuple(head ? rank_as_forerunner(*head, page.ref.id) : 0, page.label.epoch, page.label.page);
  };
  if (answer.page && !view_.is_stranger(node) &&
      (!search->best || rank(*answer.page) > rank(*search->best))) {
    search->best = answer.page;
  }
  end_search_if_over(answer.request);
}

void PageInquiries::end_search_if_over(uint64_t request) {
  Inquiry& inquiry = inquiries_.at(request);
  auto* const search = std::get_if<Search>(&inquiry.purpose);
  if (search == nullptr) {
    return;
  }
  std::erase_if(inquiry.unheard, [&](StorageId node) {
    return view_.is_drained(node) && view_.silence(node) > longest_wait_for_drained;
  });
  if (!inquiry.unheard.empty() && view_.listened() - search->started <= longest_search) {
    return;
  }
  const auto over = inquiries_.extract(request);
  if (inquiry.unheard.empty() && !std::exchange(search->is_confirming, true)) {
    start({{view_.all().begin(), view_.all().end()}, std::move(*search)});
  } else if (inquiry.unheard.empty()) {
    search->done(search->best);
  } else if (search->wanted.lost_head) {
    search->done(failure("a dump's manifest is lost, and {} does not say which earlier ones it has",
                         view_.name(*inquiry.unheard.begin())));
  } else {
    search->done(failure("log page {} is lost, and {} does not say which pages it has before that",
                         search->wanted.pages.end, view_.name(*inquiry.unheard.begin())));
  }
}

Instant PageInquiries::step() {
  if (!inquiries_.empty() && world_.now() >= next_round_) {
    next_round_ = world_.now() + round_interval;
    for (auto next = inquiries_.begin(); next != inquiries_.end();) {
      const auto& [request, inquiry] = *next++;
      ask(request, inquiry);
      end_search_if_over(request);
    }
  }
  return inquiries_.empty() ? never : next_round_;
}

}  // namespace pluck
