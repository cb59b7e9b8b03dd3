#include "storage/disk_watch.h"

namespace pluck {
namespace {

constexpr Duration hung_after = 5s;

}  // namespace

std::optional<std::string> DiskWatch::outage() const {
  const Duration waited = world_.now() - oldest_since_;
  if (!unreachable_ && !reads_.empty() && waited >= hung_after) {
    return fmt::format("reads from the disk hang: one has not finished in {:.0f} s", seconds(waited));
  }
  return unreachable_;
}

void DiskWatch::read(const std::string& file, ByteRange range, std::function<void(Result<Bytes>)> done) {
  if (reads_.empty()) {
    oldest_since_ = world_.now();
  }
  const uint64_t number = next_read_++;
  reads_.insert(reads_.end(), number);
  disk_.read(file, range, [this, number, done = std::move(done)](Result<Bytes> bytes) {
    if (number == *reads_.begin()) {
      oldest_since_ = world_.now();
    }
    reads_.erase(number);
    done(std::move(bytes));
  });
}

void DiskWatch::measure(std::function<void(Result<Space>)> done) {
  disk_.measure([this, done = std::move(done)](Result<Space> space) {
    unreachable_ = space ? std::nullopt : std::optional(space.error().message);
    done(std::move(space));
  });
}

}  // namespace pluck
