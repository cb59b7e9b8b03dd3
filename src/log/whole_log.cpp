#include "log/whole_log.h"

#include "log/freed_pages.h"

namespace pluck {

void PageArchive::get(const LogState& /*state*/, const BlobRef& /*page*/, PageNumber /*number*/,
                      BlobSource::GetCallback done) {
  soon([done = std::move(done)] { done(loss("there is no archive")); });
}

void PageArchive::find_newest(const LogState& /*state*/, PageNumber /*end*/, BlobSource::FindCallback done) {
  soon([done = std::move(done)] { done(std::nullopt); });
}

void PageArchive::get_forgotten(const LogState& /*state*/, const BlobRef& /*pack*/,
                                BlobSource::GetCallback done) {
  soon(std::bind_front(std::move(done), loss("there is no archive")));
}

bool PageArchive::step() {
  const std::vector<std::function<void()>> due = std::exchange(due_, {});
  for (const std::function<void()>& work : due) {
    work();
  }
  return !due.empty();
}

bool WholeLog::is_freed(PageNumber page) const {
  return page != PageNumber{} && freed_pages(committed_).contains(page) &&
         !committed_.volumes.freed.given_up_pages.contains(page);
}

LogState WholeLog::state_with_all_eras() const {
  LogState state = committed_;
  state.lineage = complete_(state.lineage);
  return state;
}

void WholeLog::get_archived(const BlobRef& ref, PageNumber number, const Error& otherwise,
                            PageCallback done) {
  archive_.get(state_with_all_eras(), ref, number,
               [ref, otherwise, done = std::move(done)](Result<Bytes> bytes) {
                 done(ref, bytes ? std::move(bytes) : tl::unexpected(otherwise));
               });
}

void WholeLog::get_page(const BlobRef& ref, PageNumber number, PageCallback done) {
  if (is_freed(number)) {
    get_archived(ref, number, {Error::Kind::lost, "no folder gives it"}, std::move(done));
    return;
  }
  nodes_.get(ref, lifetime_.guard([this, ref, number, done = std::move(done)](Result<Bytes> bytes) {
    if (!bytes && committed_.archived_pages.contains(number)) {
      get_archived(ref, number, bytes.error(), done);
    } else {
      done(ref, std::move(bytes));
    }
  }));
}

void WholeLog::find_page(const PageSearch& search, FindCallback done) {
  using Found = Result<std::optional<LabelledBlob>>;
  const auto look_for_later = [this, pages = search.pages, done = std::move(done)](const Found& stored) {
    const Range<PageNumber> later{stored && *stored ? (*stored)->label.page + 1 : pages.begin, pages.end};
    if (!stored || !committed_.archived_pages.overlaps(later)) {
      done(stored);
      return;
    }
    archive_.find_newest(state_with_all_eras(), later.end, [later, stored, done](const Found& archived) {
      done(archived && *archived && later.contains((*archived)->label.page) ? archived : stored);
    });
  };
  if (is_freed(search.pages.end - 1)) {
    look_for_later(std::nullopt);
  } else {
    nodes_.find_page(search, lifetime_.guard(look_for_later));
  }
}

}  // namespace pluck
