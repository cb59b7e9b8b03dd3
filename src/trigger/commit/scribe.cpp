#include "trigger/commit/scribe.h"

#include "core/limit.h"

namespace pluck {
namespace {

/// About 150 triggers, which take as long to encode as two threads take to wake.
constexpr Limit most_own_bytes{"bytes of a page that needs no scribe", 16U << 10};
constexpr Duration attempt_interval = 10s;

}  // namespace

bool Scribe::has_thread() {
  if (!thread_ && world_.now() >= next_attempt_) {
    next_attempt_ = world_.now() + attempt_interval;
    if (std::unique_ptr<Branch> branch = world_.branch("scribe")) {
      thread_.emplace(std::move(branch))->start(*this);
    }
  }
  return thread_.has_value();
}

void Scribe::encode(PageText text, Done done) {
  if (text.most_bytes <= most_own_bytes() || is_hung() || !has_thread()) {
    done(encode_page(text));
    return;
  }
  auto shared = std::make_shared<const PageText>(std::move(text));
  orders_.push_back({shared, std::move(done)});
  WatchedThread& thread = thread_.value();
  thread.give([this, &thread, shared = std::move(shared)] {
    thread->post_back([this, shared, page = encode_page(*shared)]() mutable {
      if (!orders_.empty() && orders_.front().text == shared) {
        finish_first(std::move(page));
      }
    });
  });
}

void Scribe::watch() {
  if (thread_) {
    thread_->watch(world_.now());
  }
  while (is_hung() && !orders_.empty()) {
    finish_first(encode_page(*orders_.front().text));
  }
}

void Scribe::finish_first(EncodedPage page) {
  const Done done = std::move(orders_.front().done);
  orders_.pop_front();
  done(std::move(page));
}

}  // namespace pluck
