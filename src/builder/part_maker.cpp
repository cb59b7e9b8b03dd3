#include "builder/part_maker.h"

namespace pluck {
namespace {

/// Far more than a leader has under way at one host. Each part counts for at least least_part_bytes.
constexpr uint64_t max_open_bytes = 512U << 20;
constexpr uint64_t least_part_bytes = 64U << 10;

}  // namespace

bool PartMaker::is_able() const {
  return open_bytes_ < max_open_bytes && blobs_.can_store(BlobKind::pack);
}

void PartMaker::make(Order order) {
  const uint64_t bytes = std::max(least_part_bytes, bytes_of(order.job, detector_));
  open_bytes_ += bytes;
  order.done = [this, bytes, done = std::move(order.done)](PartOutcome outcome) {
    open_bytes_ -= bytes;
    ++parts_made_;
    done(std::move(outcome));
  };
  Job job = std::exchange(order.job, {});
  fetcher_.fetch(std::make_shared<PackDraft>(
      std::move(job), detector_, [this, order = std::move(order), began = world_.now()](PackDraft& draft) {
        store(draft, order, began);
      }));
}

void PartMaker::store(PackDraft& draft, const Order& order, Instant began) {
  if (!order.is_wanted()) {
    order.done(not_made(draft.links(), self_));
    return;
  }
  auto [pack, outcome] = draft.finish();
  const Instant fetched = world_.now();
  outcome.part.builder = self_;
  outcome.part.fetch_time = fetched - began;
  if (pack.empty()) {
    order.done(std::move(outcome));
    return;
  }
  const Job& job = draft.job();
  blobs_.put_pack({.kind = BlobKind::pack, .run = job.run, .epoch = job.epoch, .run_id = job.run_id},
                  std::move(pack), is_bulk(job.job_class),
                  [this, done = order.done, fetched,
                   made = std::move(outcome)](const std::optional<BlobRef>& blob) mutable {
                    if (!blob) {
                      done(not_made(made.part.links, self_));
                      return;
                    }
                    made.part.pack.blob = *blob;
                    made.part.store_time = world_.now() - fetched;
                    done(std::move(made));
                  });
}

}  // namespace pluck
