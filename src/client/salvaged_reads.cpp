#include "client/salvaged_reads.h"

namespace pluck {

void SalvagedReads::get(const BlobRef& ref, Read read, GetCallback done) {
  if (state_ && state_->skipped.empty()) {
    hooks_.nodes().get(ref, std::move(read), std::move(done));
    return;
  }
  hooks_.nodes().get(ref, read, [this, ref, read, done = std::move(done)](Result<Bytes> stored) {
    if (!is_lost(stored)) {
      done(std::move(stored));
      return;
    }
    lacking_.push_back({ref, read, stored.error(), done});
    hooks_.wake();
  });
}

bool SalvagedReads::step() {
  if (lacking_.empty()) {
    return volumes_.step();
  }
  if (!state_ && head_overdue_at_ == never) {
    head_overdue_at_ = world_.now() + patience_;
    hooks_.ask_head();
  }
  if (!state_ && world_.now() < head_overdue_at_) {
    return false;
  }
  for (const Lacking& blob : std::exchange(lacking_, {})) {
    volumes_.get(state_.value_or(LogState{}), blob.ref, blob.read.range, patience_,
                 [blob](Result<Bytes> bytes) {
                   const bool is_gone = bytes ? !blob.read.is_intact(*bytes) : is_lost(bytes);
                   blob.done(is_gone ? tl::unexpected(blob.error) : std::move(bytes));
                 });
  }
  return volumes_.step();
}

}  // namespace pluck
