#include "recall/run_blobs.h"

namespace pluck {
namespace {

/// With a node down, the others cannot say that a blob is gone.
constexpr Duration slow_read = 500ms;
constexpr size_t remembered_heads = 1024;

struct FolderCopy {
  BlobRef ref;
  Result<Bytes> bytes;
  bool is_listed = false;
};

FolderCopy read_from(VolumeShelf& shelf, VolumeShelf::Sought sought, bool is_freed_page) {
  if (is_freed_page) {
    sought = shelf.last_page_if_beside(sought.near).value_or(sought);
  }
  Result<Bytes> bytes = shelf.read(sought);
  const bool is_listed = bytes || shelf.lists(sought);
  return {sought.ref, std::move(bytes), is_listed};
}

/// It is lost only if both say so.
Result<Bytes> worse(const Error& archived, const Error& stored) {
  return tl::unexpected(archived.kind == Error::Kind::lost ? stored : archived);
}

std::optional<LabelledBlob> labelled(const std::optional<Page>& page) {
  if (!page) {
    return std::nullopt;
  }
  return LabelledBlob{page->ref,
                      {.kind = BlobKind::page, .epoch = page->header.epoch, .page = page->header.number}};
}

}  // namespace

void RunBlobs::Search::finish(const BlobRef& given, Result<Bytes> bytes) {
  if (done) {
    std::exchange(done, nullptr)(given, std::move(bytes));
  }
}

void RunBlobs::use(std::shared_ptr<const InArchive> archive) {
  if (!archive) {
    return;
  }
  const RunPlace& told = *archive->volumes;
  checks_whole_blobs_ = checks_whole_blobs_ || told.checks_whole_blobs;
  if (!archive_ || told.as_of.era != place().as_of.era || told.as_of.place >= place().as_of.place) {
    archive_ = std::move(archive);
    latest_->note(archive_);
  }
}

void RunBlobs::note_head(const BlobId& head, PageNumber number) {
  if (heads_.empty() || heads_.front().first != head) {
    heads_.emplace_front(head, number);
    heads_.resize(std::min(heads_.size(), remembered_heads));
  }
}

void RunBlobs::pass_over(RangeSet<PageNumber> pages, const BlobRef& head, PageNumber number) {
  passed_over_ = std::move(pages);
  later_head_ = {head, number};
}

bool RunBlobs::turn_to_later_head(const Held& search) {
  if (!search->done || !passed_over_.contains(search->number) || search->number >= later_head_.second) {
    return false;
  }
  const auto& [head, number] = later_head_;
  begin_with_nodes(std::make_shared<Search>(
      Search{head, Read::whole(head), number, number, std::exchange(search->done, nullptr)}));
  return true;
}

void RunBlobs::hold_slow_reads(Instant now) {
  if (now < next_review_) {
    return;
  }
  next_review_ = now + slow_read;
  for (const std::weak_ptr<Search>& slow : std::exchange(at_nodes_before_, std::exchange(at_nodes_, {}))) {
    if (!slow.expired()) {
      held_.emplace_back([this, slow] {
        if (const Held search = slow.lock();
            search && !turn_to_later_head(search) && search->done && archive_) {
          ask_folders(search, false, [](const Error& /*error*/) {});
        }
      });
    }
  }
}

void RunBlobs::resume(size_t count) {
  for (; count > 0; --count) {
    const std::function<void()> read = std::move(held_.front());
    held_.pop_front();
    read();
  }
}

void RunBlobs::resume_unasked(const Error& why) {
  unasked_ = why;
  resume(held());
  unasked_.reset();
}

bool RunBlobs::is_likely_archived(const BlobRef& ref) const {
  if (!archive_ || archive_->is_whole) {
    return archive_ != nullptr;
  }
  const std::optional<DumpSeries> dump = DumpSeries::of(ref.id);
  return dump ? !place().stored_dumps.contains(*dump) : place().pages.contains(near_);
}

void RunBlobs::get(const BlobRef& ref, Read read, GetCallback done) {
  const auto search = std::make_shared<Search>(Search{
      ref,
      std::move(read),
      {},
      near_,
      [done = std::move(done)](const BlobRef& /*same*/, Result<Bytes> bytes) { done(std::move(bytes)); }});
  if (is_likely_archived(ref)) {
    begin_with_folders(search);
  } else {
    begin_with_nodes(search);
  }
}

void RunBlobs::get_page(const BlobRef& ref, PageNumber number, PageCallback done) {
  if (number != PageNumber{}) {
    near_ = number;
  } else if (const auto head = std::ranges::find(heads_, ref.id, &std::pair<BlobId, PageNumber>::first);
             head != heads_.end()) {
    number = head->second;
  }
  const auto search =
      std::make_shared<Search>(Search{ref, Read::whole(ref), number, number, std::move(done)});
  if (turn_to_later_head(search)) {
    return;
  }
  if (nodes_ == nullptr || is_freed(number) ||
      (archive_ && archive_->is_whole && place().pages.contains(number))) {
    begin_with_folders(search);
  } else {
    begin_with_nodes(search);
  }
}

void RunBlobs::begin_with_folders(const Held& search) {
  ask_folders(search, archive_->is_whole,
              [this, search, was_whole = archive_->is_whole,
               asks_nodes = may_be_on_nodes(search->number)](const Error& archived) {
                if (!asks_nodes) {
                  search->finish(search->ref, tl::unexpected(archived));
                } else if (was_whole && search->number == PageNumber{}) {
                  nodes_->get(search->ref, search->read, [search, archived](Result<Bytes> stored) {
                    search->finish(search->ref, stored ? std::move(stored) : worse(archived, stored.error()));
                  });
                } else {
                  begin_with_nodes(search);
                }
              });
}

void RunBlobs::begin_with_nodes(const Held& search) {
  PLUCK_CHECK(nodes_ != nullptr);
  at_nodes_.push_back(search);
  // The caller's test may not outlast its callback, which a folder may bring about first.
  const Read read{search->read.range,
                  [search](const Bytes& bytes) { return !search->done || search->read.is_intact(bytes); }};
  nodes_->get(search->ref, read, [this, search](Result<Bytes> stored) {
    if (stored || !search->done) {
      search->finish(search->ref, std::move(stored));
      return;
    }
    held_.emplace_back([this, search, answer = stored] {
      const Result<Bytes> outcome = unasked_ && is_lost(answer) ? tl::unexpected(*unasked_) : answer;
      if (turn_to_later_head(search)) {
        return;
      }
      if (!archive_) {
        search->finish(search->ref, outcome);
        return;
      }
      ask_folders(search, true, [search, outcome](const Error& archived) {
        search->finish(search->ref, worse(archived, outcome.error()));
      });
    });
  });
}

void RunBlobs::ask_folders(const Held& search, bool is_thorough,
                           const std::function<void(const Error&)>& otherwise) {
  struct Outcome {
    Error error{Error::Kind::lost, "the archive has no good copy"};
    bool is_listed = false;
  };
  const auto outcome = std::make_shared<Outcome>();
  const VolumeShelf::Sought sought{search->ref, search->read.range, search->near,
                                   is_thorough && search->number == PageNumber{},
                                   checks_whole_blobs_ || place().checks_whole_blobs};
  const auto ask = [volumes = archive_->volumes, sought, is_freed = is_freed(search->number)](
                       Shelves& shelves) { return read_from(shelves.of(volumes), sought, is_freed); };
  const auto take = [search, outcome](const std::filesystem::path& /*folder*/,
                                      const Result<FolderCopy>& copy) {
    const Result<Bytes> bytes = copy.and_then([](const FolderCopy& found) { return found.bytes; });
    // A page has been checked on the folder's thread.
    if (bytes && search->done && (search->number != PageNumber{} || search->read.is_intact(*bytes))) {
      search->finish(copy->ref, bytes);
    } else if (!bytes && !is_lost(bytes)) {
      outcome->error = bytes.error();
    }
    outcome->is_listed = outcome->is_listed || (copy && copy->is_listed);
    return !search->done;
  };
  const auto done = [this, search, outcome, otherwise] {
    if (!search->done) {
      return;
    }
    if (outcome->is_listed && outcome->error.kind == Error::Kind::lost &&
        search->read.range.size() < search->ref.size) {
      checks_whole_blobs_ = true;
      place().check_whole_blobs();
    }
    otherwise(outcome->error);
  };
  folders_.ask<FolderCopy>(place().folders, place().patience, {ask, take, done});
}

void RunBlobs::find_page(const PageSearch& search, FindCallback done) {
  if (!archive_) {
    nodes_->find_page(search, std::move(done));
    return;
  }
  if (search.lost_head) {
    find_forerunner(*search.lost_head, done);
    return;
  }
  // The search is narrow to keep out pages that were never committed. Volumes have none, and a catalog entry
  // does not list the epochs of all its pages.
  const bool asks_nodes = may_be_on_nodes(search.pages.end - 1);
  const Range<PageNumber> pages{asks_nodes ? search.pages.begin : PageNumber{}, search.pages.end};
  const auto newest = [volumes = archive_->volumes, pages](Shelves& shelves) {
    return shelves.of(volumes).newest_page(pages);
  };
  find_newest_page(folders_, place().folders, place().patience, newest,
                   [this, search, asks_nodes,
                    done = std::move(done)](const Result<std::optional<LabelledBlob>>& archived) {
                     const std::optional<LabelledBlob> at_hand = archived.value_or(std::nullopt);
                     PageSearch later = search;
                     later.pages.begin = at_hand ? at_hand->label.page + 1 : search.pages.begin;
                     if (!asks_nodes || later.pages.empty()) {
                       done(archived);
                       return;
                     }
                     nodes_->find_page(later,
                                       [archived, done](const Result<std::optional<LabelledBlob>>& stored) {
                                         done(stored && !stored->has_value() ? archived : stored);
                                       });
                   });
}

/// The nodes come first, since they may free it meanwhile.
void RunBlobs::find_forerunner(const BlobId& head, const FindCallback& done) {
  using Found = Result<std::optional<LabelledBlob>>;
  const auto ask_folders = [this, head, done](const Found& stored) {
    const auto best = std::make_shared<Found>(stored);
    const auto rank = [head](const Found& found) {
      return std::pair(rank_as_forerunner(head, found.value_or(std::nullopt).value_or(LabelledBlob{}).ref.id),
                       !found);
    };
    const auto ask = [volumes = archive_->volumes, head](Shelves& shelves) {
      return shelves.of(volumes).find_forerunner(head);
    };
    const auto take = [best, rank](const std::filesystem::path& /*folder*/, const Found& found) {
      *best = rank(found) > rank(*best) ? found : *best;
      return rank(found).first > 0;
    };
    folders_.ask<std::optional<LabelledBlob>>(place().folders, place().patience,
                                              {ask, take, [best, done] { done(*best); }});
  };
  if (nodes_ == nullptr) {
    ask_folders(std::nullopt);
  } else {
    nodes_->find_page({.lost_head = head}, ask_folders);
  }
}

void RunBlobs::find_dump_pages(const RangeSet<uint64_t>& numbers,
                               const std::function<void(const Page&)>& take,
                               const std::function<void(const Result<>&)>& done) {
  if (!archive_) {
    done({});
    return;
  }
  struct Outcome {
    Result<> result;
    bool has_any = false;
  };
  const auto outcome = std::make_shared<Outcome>();
  const auto ask = [volumes = archive_->volumes, numbers](Shelves& shelves) {
    return shelves.of(volumes).dump_pages(numbers);
  };
  const auto take_all = [outcome, take](const std::filesystem::path& /*folder*/,
                                        const Result<std::vector<Page>>& pages) {
    if (pages) {
      std::ranges::for_each(*pages, take);
      outcome->has_any = outcome->has_any || !pages->empty();
    } else {
      outcome->result = tl::unexpected(pages.error());
    }
    return pages && !pages->empty();
  };
  folders_.ask<std::vector<Page>>(
      place().folders, place().patience,
      {ask, take_all, [outcome, done] { done(outcome->has_any ? Result<>() : outcome->result); }, true});
}

void find_newest_page(FolderThreads& threads, std::span<const std::filesystem::path> folders,
                      Duration patience, std::function<Result<std::optional<Page>>(Shelves&)> find,
                      BlobSource::FindCallback done) {
  const auto best = std::make_shared<Result<std::optional<LabelledBlob>>>();
  const auto take = [best](const std::filesystem::path& /*folder*/, const Result<std::optional<Page>>& page) {
    const Result<std::optional<LabelledBlob>> found = page.map(labelled);
    const auto rank = [](const Result<std::optional<LabelledBlob>>& each) {
      return std::pair(each.value_or(std::nullopt).value_or(LabelledBlob{}).label.page, !each);
    };
    *best = rank(found) > rank(*best) ? found : *best;
    return found.has_value();
  };
  threads.ask<std::optional<Page>>(
      folders, patience, {std::move(find), take, [best, done = std::move(done)] { done(*best); }, true});
}

void RunBlobs::find_folders_with(const VolumeShelf::Sought& sought, const std::function<void(Copies)>& done) {
  const auto copies = std::make_shared<Copies>();
  const auto ask = [volumes = archive_->volumes, sought](Shelves& shelves) {
    return shelves.of(volumes).read(sought);
  };
  const auto take = [copies](const std::filesystem::path& folder, const Result<Bytes>& bytes) {
    if (bytes) {
      copies->folders.push_back(folder);
    }
    return bytes.has_value();
  };
  folders_.ask<Bytes>(place().folders, place().patience,
                      {ask, take, [copies, done] { done(*copies); }, true});
}

void RunBlobs::check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) {
  const auto unless_freed_since = [this, sought = VolumeShelf::Sought{ref, {0, ref.size}, near_, true},
                                   done](const Copies& stored) {
    if (are_apart(stored.good)) {
      done(stored);
      return;
    }
    held_.emplace_back([this, sought, done, stored] {
      if (!archive_) {
        done(stored);
        return;
      }
      find_folders_with(sought, [done, stored](const Copies& archived) {
        done(archived.folders.empty() ? stored : archived);
      });
    });
  };
  if (!is_likely_archived(ref)) {
    nodes_->check_copies(ref, patience, unless_freed_since);
    return;
  }
  find_folders_with(whole(ref),
                    [this, ref, patience, unless_freed_since, done = std::move(done)](Copies archived) {
                      if (nodes_ == nullptr || !archived.folders.empty()) {
                        done(std::move(archived));
                      } else {
                        nodes_->check_copies(ref, patience, unless_freed_since);
                      }
                    });
}

void RunBlobs::check_archived(const BlobRef& ref, const std::function<void(bool)>& done) {
  if (!is_likely_archived(ref)) {
    done(false);
    return;
  }
  const auto is_listed = std::make_shared<bool>();
  const auto ask = [volumes = archive_->volumes, sought = whole(ref)](Shelves& shelves) {
    return shelves.of(volumes).lists(sought);
  };
  const auto take = [is_listed](const std::filesystem::path& /*folder*/, const Result<bool>& lists) {
    return *is_listed = lists.value_or(false);
  };
  folders_.ask<bool>(place().folders, place().patience, {ask, take, [is_listed, done] { done(*is_listed); }});
}

}  // namespace pluck
