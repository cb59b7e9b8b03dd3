#include "archiver/volume_walk.h"

#include <deque>

#include "storage/blob_set.h"

namespace pluck {
namespace {

constexpr size_t blobs_ahead = 1024;
constexpr uint64_t bytes_ahead = 16U << 20;

class VolumeWalk {
 public:
  VolumeWalk(BlobStore& blobs, const RunInfo& run, Range<PageNumber> pages, bool with_packs, BlobTaker& taker)
      : blobs_(blobs),
        run_(run.number),
        with_packs_(with_packs),
        taker_(taker),
        scan_(
            blobs, run.head, pages.begin,
            [pages](const PageContents& contents) { return contents.pages.overlaps(pages); },
            [this, pages](const Hole& hole) { walked_.lost_pages.add(hole.contents.pages & pages); }) {}

  /// Says whether it has finished.
  Result<bool> advance() {
    for (; !queue_.empty() && queue_.front().bytes; queue_.pop_front(), --asked_) {
      PLUCK_TRY(hand_over(queue_.front()));
      asked_bytes_ -= queue_.front().ref.size;
    }
    for (std::optional<Page> page; queue_.size() < blobs_ahead && (page = scan_.next());) {
      PLUCK_TRY(page->body().map([&](const PageBody& body) { note(*page, body); }));
    }
    for (; asked_ < std::min(queue_.size(), blobs_ahead) && asked_bytes_ < bytes_ahead; ++asked_) {
      asked_bytes_ += queue_[asked_].ref.size;
      ask(queue_[asked_]);
    }
    if (const std::optional<Error> error = scan_.error()) {
      return tl::unexpected(*error);
    }
    return scan_.finished() && queue_.empty();
  }

  const WalkedVolume& walked() const { return walked_; }

 private:
  struct Wanted {
    BlobRef ref;
    PageNumber page;
    int attempts = 0;
    std::optional<Result<Bytes>> bytes;
  };

  void note(const Page& page, const PageBody& body) {
    for (const Accepted& accepted : body.accepted) {
      if (run_of(accepted.trigger) == run_) {
        const TimeRange window = accepted.decision.window();
        const TimeRange so_far = walked_.accepted.empty() ? window : walked_.windows;
        walked_.windows = {std::min(so_far.begin, window.begin), std::max(so_far.end, window.end)};
        walked_.accepted.add({number_of(accepted.trigger), number_of(accepted.trigger) + 1});
      }
    }
    for (const Saved& saved : body.saved) {
      if (const uint64_t number = number_of(saved.trigger); run_of(saved.trigger) == run_ &&
                                                            walked_.accepted.contains(number) &&
                                                            !walked_.saved.contains(number)) {
        walked_.saved.add({number, number + 1});
        walked_.incomplete += saved.missing.empty() ? 0 : 1;
        ++records_;
      }
    }
    want(page.ref, page.header.number);
    for (const uint32_t place : with_packs_ ? body.packs_of(run_) : std::vector<uint32_t>()) {
      want(body.packs[place].blob, {});
    }
    taker_.on_progress(records_);
  }

  void want(const BlobRef& ref, PageNumber page) {
    if (!taker_.has(ref.id) && not_taken_.insert(ref.id)) {
      queue_.push_back({ref, page});
    }
  }

  void ask(Wanted& wanted) {
    blobs_.get(wanted.ref, lifetime_.guard([this, &wanted](Result<Bytes> bytes) {
      if (bytes || is_lost(bytes) || ++wanted.attempts == read_attempts) {
        wanted.bytes = std::move(bytes);
      } else {
        ask(wanted);
      }
    }));
  }

  Result<> hand_over(const Wanted& wanted) {
    const Result<Bytes>& bytes = wanted.bytes.value();
    if (is_lost(bytes) && wanted.page == PageNumber{}) {
      ++walked_.lost_packs;
      return {};
    }
    if (!bytes) {
      return failure("cannot read a {}: {}", wanted.page == PageNumber{} ? "pack" : "log page",
                     bytes.error().message);
    }
    not_taken_.erase(wanted.ref.id);
    return taker_.take(wanted.ref, wanted.page, bytes->view());
  }

  BlobStore& blobs_;
  RunNumber run_;
  bool with_packs_;
  BlobTaker& taker_;
  WalkedVolume walked_;
  uint64_t records_ = 0;
  PatientScan scan_;
  std::deque<Wanted> queue_;
  size_t asked_ = 0;  ///< The first of the queue.
  uint64_t asked_bytes_ = 0;
  BlobSet not_taken_;  ///< Those in the queue, and the lost ones.
  Lifetime lifetime_;
};

}  // namespace

Result<WalkedVolume> walk_volume(Client& client, const RunInfo& run, Range<PageNumber> pages, bool with_packs,
                                 BlobTaker& taker) {
  VolumeWalk walk(client.blobs(), run, pages, with_packs, taker);
  Result<bool> finished = false;
  client.work_until([&] { return (finished = walk.advance()).value_or(true); });
  return finished.map([&](bool /*is_finished*/) { return walk.walked(); });
}

}  // namespace pluck
