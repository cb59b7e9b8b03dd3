#include "builder/part_maker.h"

namespace pluck {
namespace {

/// Far more than a leader has under way at one host. Each part counts for at least least_part_bytes.
constexpr uint64_t max_open_bytes = 512U << 20;
constexpr uint64_t least_part_bytes = 64U << 10;
/// Workers cost a tenth more processor time (journal/a-builder-on-several-cores.md). So they are used only
/// once this thread has not caught up for a while, and after each spell it tries again.
constexpr Duration behind_until_hot = 10ms;
constexpr Duration hot_spell = 1s;

}  // namespace

bool PartMaker::is_able() const {
  return open_bytes_ < max_open_bytes && blobs_.can_store(BlobKind::pack);
}

void PartMaker::make(Order order) {
  const uint64_t bytes = std::max(least_part_bytes, bytes_of(order.job, detector_));
  open_bytes_ += bytes;
  if (!next_class()) {
    was_idle_ = true;
    behind_since_ = world_.now();
  }
  waiting_[order.job.job_class].push_back({std::move(order), bytes, world_.now()});
}

std::optional<JobClass> PartMaker::next_class() const {
  const std::deque<Waiting>& bulk = waiting_[JobClass::bulk];
  for (const JobClass job_class : all_classes) {
    const bool yields = job_class == JobClass::normal && !bulk.empty() && bulk_credit_ >= bulk.front().bytes;
    if (!waiting_[job_class].empty() && !yields) {
      return job_class;
    }
  }
  return std::nullopt;
}

Instant PartMaker::step() {
  fetcher_.offloads().step();
  const std::optional<JobClass> job_class = next_class();
  if (!job_class || !fetcher_.offloads().has_room()) {
    return never;
  }
  // Messages leave after a step, and the other parts of a batch should not wait for this one.
  if (!std::exchange(was_idle_, false)) {
    Waiting part = std::move(waiting_[*job_class].front());
    waiting_[*job_class].pop_front();
    if (is_bulk(*job_class)) {
      bulk_credit_ -= std::min(bulk_credit_, part.bytes);
    } else if (!waiting_[JobClass::bulk].empty()) {
      bulk_credit_ += part.bytes;
    }
    begin(std::move(part));
  }
  return next_class() ? world_.now() : never;
}

void PartMaker::begin(Waiting part) {
  Order& order = part.order;
  order.done = [this, bytes = part.bytes, done = std::move(order.done)](PartOutcome outcome) {
    open_bytes_ -= bytes;
    ++parts_made_;
    done(std::move(outcome));
  };
  Job job = std::exchange(order.job, {});
  const Instant now = world_.now();
  if (now >= std::max(behind_since_, hot_until_) + behind_until_hot && next_class()) {
    hot_until_ = now + hot_spell;
  }
  fetcher_.fetch(std::make_shared<PackDraft>(std::move(job), detector_,
                                             [this, order = std::move(order), began = part.since](
                                                 PackDraft& draft) { store(draft, order, began); }),
                 now < hot_until_ ? Worker::any : Worker::none);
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
  StoredParts::Description contents = StoredParts::describe(job, outcome.part);
  blobs_.put_pack({.kind = BlobKind::pack,
                   .run = job.run,
                   .epoch = job.epoch,
                   .run_id = job.run_id,
                   .volume = job.volume},
                  std::move(pack), is_bulk(job.job_class),
                  [this, done = order.done, began, fetched, contents = std::move(contents),
                   made = std::move(outcome)](const std::optional<BlobRef>& blob) mutable {
                    if (!blob) {
                      done(not_made(made.part.links, self_));
                      return;
                    }
                    made.part.pack.blob = *blob;
                    made.part.store_time = world_.now() - fetched;
                    contents.pack = made.part.pack;
                    stored_.add(std::move(contents), began);
                    done(std::move(made));
                  });
}

}  // namespace pluck
