#include "log/whole_log.h"

namespace pluck {

void PageArchive::get(const LogState& /*state*/, const BlobRef& /*page*/, PageNumber /*number*/,
                      BlobSource::GetCallback done) {
  soon([done = std::move(done)] { done(loss("there is no archive")); });
}

void PageArchive::find_newest(const LogState& /*state*/, PageNumber /*end*/, BlobSource::FindCallback done) {
  soon([done = std::move(done)] { done(std::nullopt); });
}

bool PageArchive::step() {
  const std::vector<std::function<void()>> due = std::exchange(due_, {});
  for (const std::function<void()>& work : due) {
    work();
  }
  return !due.empty();
}

void WholeLog::get_page(const BlobRef& ref, PageNumber number, PageCallback done) {
  if (is_freed(number)) {
    archive_.get(committed_, ref, number, [ref, done = std::move(done)](Result<Bytes> bytes) {
      done(ref, bytes ? std::move(bytes) : loss("{}", bytes.error().message));
    });
    return;
  }
  nodes_.get(ref, lifetime_.guard([this, ref, number, done = std::move(done)](Result<Bytes> bytes) {
    if (!bytes && is_freed(number)) {
      get_page(ref, number, done);
    } else {
      done(ref, std::move(bytes));
    }
  }));
}

void WholeLog::find_page(const PageSearch& search, FindCallback done) {
  if (!is_freed(search.pages.end - 1)) {
    nodes_.find_page(search, std::move(done));
    return;
  }
  archive_.find_newest(committed_, search.pages.end,
                       [done = std::move(done)](const Result<std::optional<LabelledBlob>>& found) {
                         done(found.value_or(std::nullopt));
                       });
}

}  // namespace pluck
