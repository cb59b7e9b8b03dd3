#include "archiver/blob_fetch.h"

#include "records/record.h"

namespace pluck {

Result<bool> BlobFetch::advance(const std::function<Result<>()>& feed) {
  for (; !queue_.empty() && queue_.front().bytes; queue_.pop_front(), --asked_, ++handed_over_) {
    PLUCK_TRY(hand_over(queue_.front()));
    asked_bytes_ -= queue_.front().ref.size;
  }
  PLUCK_TRY(feed());
  for (; asked_ < std::min(queue_.size(), blobs_ahead) && asked_bytes_ < bytes_ahead; ++asked_) {
    asked_bytes_ += queue_[asked_].ref.size;
    ask(queue_[asked_]);
  }
  return queue_.empty();
}

void BlobFetch::ask(Wanted& wanted) {
  wanted.source->get(wanted.ref, lifetime_.guard([this, &wanted](Result<Bytes> bytes) {
    if (bytes || is_lost(bytes) || ++wanted.attempts == read_attempts) {
      wanted.bytes = std::move(bytes);
    } else {
      ask(wanted);
    }
  }));
}

Result<> BlobFetch::hand_over(const Wanted& wanted) {
  const Result<Bytes>& bytes = wanted.bytes.value();
  if (is_lost(bytes) && wanted.page == PageNumber{}) {
    lost_packs_.push_back(wanted.ref);
    return {};
  }
  if (!bytes) {
    return failure("cannot read a {}: {}", wanted.page == PageNumber{} ? "pack" : "log page",
                   bytes.error().message);
  }
  return take_(wanted.ref, wanted.page, bytes->view());
}

Result<std::vector<BlobRef>> fetch_packs(Client& client, std::span<const BlobRef> packs, BlobFetch::Take take,
                                         const std::function<void(uint64_t done)>& on_progress) {
  BlobFetch fetch(std::move(take));
  auto next = packs.begin();
  const auto feed = [&] {
    for (; next != packs.end() && fetch.has_room(); ++next) {
      fetch.add(client.stored_blobs(), *next, {});
    }
    return Result<>();
  };
  Result<bool> fetched = false;
  client.work_until([&] {
    fetched = fetch.advance(feed);
    on_progress(fetch.handed_over());
    return fetched.value_or(true);
  });
  return fetched.map([&](bool /*is_done*/) { return fetch.lost_packs(); });
}

}  // namespace pluck
