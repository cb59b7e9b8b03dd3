#include "storage/speed_probe.h"

#include <cstring>
#include <random>

namespace pluck {
namespace {

constexpr uint32_t files = 4;
constexpr uint64_t group_bytes = 4U << 20;
constexpr uint64_t most_file_bytes = 8 * group_bytes;
constexpr uint64_t first_trials_per_second = 50;
constexpr Duration long_trial = 1s;
constexpr Duration longest_pause = 1h;
/// A trial holds up packs and the log (journal/from-the-ring-to-two-copies.md).
constexpr Duration shortest_pause_beside_packs = 1min;

/// A filesystem that compresses gains nothing on them.
Bytes random_bytes(uint64_t size, uint64_t seed) {
  Buffer buffer(size);
  std::mt19937_64 draw(seed);
  for (uint64_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = draw();
    std::memcpy(buffer.data() + offset, &word, sizeof word);
  }
  return buffer.share();
}

}  // namespace

uint64_t SpeedProbe::speed(uint64_t needed, uint64_t room, bool gets_packs) {
  const uint64_t limit = std::min(most_file_bytes, room / 16 / files);
  const Duration pause =
      is_conclusive_ && gets_packs ? std::max(pause_, shortest_pause_beside_packs) : pause_;
  if (best_ < needed && open_files_ == 0 && world_.now() >= written_at_ + pause && limit >= block_bytes) {
    file_bytes_ = std::max({4 * file_bytes_, needed / first_trials_per_second / files, block_bytes});
    file_bytes_ = round_up(std::min(file_bytes_, limit), block_bytes);
    group_ = random_bytes(std::min(file_bytes_, group_bytes), world_.random());
    open_files_ = files;
    has_failed_ = false;
    began_at_ = world_.now();
    for (uint32_t number = 0; number < files; ++number) {
      const std::string file = fmt::format("trial-speed-{}", number);
      // An earlier process may have left it.
      disk_.remove(file, [this, file](const Result<>&) { append(file, 0); });
    }
  }
  return best_ >= needed || is_conclusive_ ? best_ : 0;
}

void SpeedProbe::append(const std::string& file, uint64_t offset) {
  const uint64_t end = std::min(file_bytes_, offset + group_.size());
  disk_.append(file, offset, {group_.slice(0, end - offset)}, Disk::Lane::bulk,
               [this, file, end](const Result<>& written) {
                 if (written && end < file_bytes_) {
                   append(file, end);
                 } else {
                   end_file(file, written.has_value());
                 }
               });
}

void SpeedProbe::end_file(const std::string& file, bool is_written) {
  has_failed_ = has_failed_ || !is_written;
  written_at_ = world_.now();
  disk_.remove(file, [this](const Result<>&) {
    if (--open_files_ > 0) {
      return;
    }
    const Duration took = std::max<Duration>(written_at_ - began_at_, 1us);
    group_ = {};
    pause_ = std::clamp<Duration>(3 * pause_, 100ms, longest_pause);
    if (!has_failed_) {
      best_ =
          std::max(best_, static_cast<uint64_t>(static_cast<double>(files * file_bytes_) / seconds(took)));
      is_conclusive_ =
          is_conclusive_ || file_bytes_ > most_file_bytes / 2 || (took >= long_trial && pause_ > 500ms);
    }
  });
}

}  // namespace pluck
