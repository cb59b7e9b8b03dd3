#include "recall/run_blobs.h"

namespace pluck {

void RunBlobs::use(std::shared_ptr<const InArchive> archive) {
  if (archive && archive != archive_) {
    reader_.emplace(*archive->volumes, files_);
    archive_ = std::move(archive);
  }
}

void RunBlobs::resume(size_t count) {
  for (; count > 0; --count, held_.pop_front()) {
    due_.push_back(std::move(held_.front()));
  }
}

bool RunBlobs::step() {
  const std::deque<std::function<void()>> due = std::exchange(due_, {});
  for (const std::function<void()>& work : due) {
    work();
  }
  return !due.empty();
}

void RunBlobs::get(const BlobRef& ref, Read read, GetCallback done) {
  if (reader_) {
    due_.emplace_back(
        std::bind_front(&RunBlobs::get_from_folders, this, ref, std::move(read), std::move(done)));
    return;
  }
  PLUCK_CHECK(nodes_ != nullptr);
  nodes_->get(ref, read, [this, ref, read, done = std::move(done)](Result<Bytes> bytes) {
    if (bytes) {
      done(std::move(bytes));
      return;
    }
    held_.emplace_back([this, ref, read, done, bytes] {
      const Result<Bytes> archived = reader_ ? reader_->read(ref, read) : bytes;
      done(is_lost(archived) ? bytes : archived);
    });
  });
}

void RunBlobs::get_from_folders(const BlobRef& ref, const Read& read, const GetCallback& done) {
  Result<Bytes> archived = reader_->read(ref, read);
  if (archived || nodes_ == nullptr) {
    done(std::move(archived));
    return;
  }
  nodes_->get(ref, read, [archived, done](const Result<Bytes>& stored) {
    done(stored || is_lost(archived) ? stored : archived);
  });
}

void RunBlobs::find_page(const PageSearch& search, FindCallback done) {
  if (reader_) {
    due_.emplace_back(std::bind_front(&RunBlobs::find_in_folders, this, search, std::move(done)));
  } else {
    nodes_->find_page(search, std::move(done));
  }
}

void RunBlobs::find_in_folders(const PageSearch& search, const FindCallback& done) {
  const auto labelled = [](const Page& page) {
    return LabelledBlob{page.ref,
                        {.kind = BlobKind::page, .epoch = page.header.epoch, .page = page.header.number}};
  };
  // The search is narrow to keep out pages that were never committed. Volumes have none, and a catalog entry
  // does not list the epochs of all its pages.
  const Range<PageNumber> pages{nodes_ == nullptr ? PageNumber{} : search.pages.begin, search.pages.end};
  const Result<std::optional<LabelledBlob>> archived = reader_->newest_page(pages).map(
      [&](const std::optional<Page>& page) { return page ? std::optional(labelled(*page)) : std::nullopt; });
  const std::optional<LabelledBlob> at_hand = archived.value_or(std::nullopt);
  PageSearch later = search;
  later.pages.begin = at_hand ? at_hand->label.page + 1 : search.pages.begin;
  if (nodes_ == nullptr || later.pages.empty()) {
    done(archived);
    return;
  }
  nodes_->find_page(later, [archived, done](const Result<std::optional<LabelledBlob>>& stored) {
    done(stored && !stored->has_value() ? archived : stored);
  });
}

void RunBlobs::check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) {
  due_.emplace_back([this, ref, patience, done = std::move(done)] {
    Copies archived{.folders = reader_ ? reader_->folders_with_good_copy(ref) : std::vector<std::string>()};
    if (nodes_ == nullptr || !archived.folders.empty()) {
      done(std::move(archived));
    } else {
      nodes_->check_copies(ref, patience, done);
    }
  });
}

}  // namespace pluck
