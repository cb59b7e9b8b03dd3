#include "storage/loans.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "storage/promised_room.h"

namespace pluck {
namespace {

/// Whether the file has only zeros from `offset` on, or nothing if it cannot be read. Room that was never
/// written is skipped, where the filesystem can tell it.
std::optional<bool> has_only_zeros(int fd, off_t offset) {
  std::vector<char> chunk(64U << 10);
  while (true) {
    const off_t data = ::lseek(fd, offset, SEEK_DATA);
    if (data < 0 && errno == ENXIO) {
      return true;
    }
    offset = std::max(offset, data);
    const ssize_t got = ::pread(fd, chunk.data(), chunk.size(), offset);
    if (got <= 0) {
      return got == 0 ? std::optional(true) : std::nullopt;
    }
    if (std::any_of(chunk.begin(), chunk.begin() + got, [](char byte) { return byte != 0; })) {
      return false;
    }
    offset += got;
  }
}

enum class Cut : uint8_t { done, failed, nothing_lent };

/// Cuts up to `bytes` off the zeros behind `size`. It looks and cuts through one descriptor, since the name
/// may pass to another file at any moment.
Cut cut_rest(int fd, const FileIdentity& lent, uint64_t size, uint64_t bytes) {
  const std::optional<FileIdentity> found = identity_of({}, fd);
  const off_t length = ::lseek(fd, 0, SEEK_END);
  if (!found || length < 0) {
    return Cut::failed;
  }
  if (*found != lent || std::cmp_less_equal(length, size)) {
    return Cut::nothing_lent;
  }
  const std::optional<bool> is_unused = has_only_zeros(fd, static_cast<off_t>(size));
  if (!is_unused.value_or(false)) {
    return is_unused.has_value() ? Cut::nothing_lent : Cut::failed;
  }
  const auto cut = static_cast<off_t>(std::min(bytes, static_cast<uint64_t>(length) - size));
  return ::ftruncate(fd, length - cut) == 0 ? Cut::done : Cut::failed;
}

}  // namespace

bool Loans::lend(const std::filesystem::path& ballast, const std::string& file) {
  const std::lock_guard lock(mutex_);
  const std::optional<FileIdentity> identity = identity_of(ballast);
  if (!identity) {
    return false;
  }
  std::error_code error;
  std::filesystem::rename(ballast, folder_ / file, error);
  if (!error) {
    loans_[file] = {*identity};
  }
  return !error;
}

bool Loans::resume(const std::string& file, uint64_t size) {
  const std::optional<FileIdentity> identity = identity_of(folder_ / file);
  const std::lock_guard lock(mutex_);
  return identity && loans_.try_emplace(file, Loan{*identity, size}).second;
}

Loans::Sizes Loans::sizes() const {
  const std::lock_guard lock(mutex_);
  Sizes sizes;
  for (const auto& [file, loan] : loans_) {
    sizes.emplace(file, loan.size);
  }
  return sizes;
}

uint64_t Loans::left_bytes() const {
  uint64_t left = 0;
  for (const auto& [file, size] : sizes()) {
    left += std::max(size_of_file(folder_ / file), size) - size;
  }
  return left;
}

std::optional<uint64_t> Loans::begin_append(const std::string& file) {
  const std::lock_guard lock(mutex_);
  const auto found = loans_.find(file);
  if (found == loans_.end()) {
    return std::nullopt;
  }
  if (identity_of(folder_ / file) != found->second.identity) {
    loans_.erase(found);
    return std::nullopt;
  }
  found->second.is_being_written = true;
  return found->second.size;
}

void Loans::end_append(const std::string& file, std::optional<uint64_t> size) {
  const std::lock_guard lock(mutex_);
  if (size) {
    Loan& loan = loans_[file];
    loan = {loan.identity, *size};
  } else {
    loans_.erase(file);
  }
}

bool Loans::take_back(uint64_t bytes) {
  std::unique_lock lock(mutex_);
  for (auto next = loans_.begin(); next != loans_.end();) {
    const std::filesystem::path file = folder_ / next->first;
    const Loan loan = next->second;
    if (loan.is_being_written) {
      ++next;
      continue;
    }
    if (size_of_file(file) <= loan.size) {
      next = loans_.erase(next);
      continue;
    }
    const int fd = ::open(file.c_str(), O_RDWR | O_CLOEXEC);
    if (fd < 0) {
      ++next;
      continue;
    }
    const absl::Cleanup close_file = [fd] { ::close(fd); };
    const Cut cut = cut_rest(fd, loan.identity, loan.size, bytes);
    if (cut == Cut::done) {
      lock.unlock();
      // A journalling filesystem hands the blocks out again only once this is committed.
      std::ignore = ::fsync(fd);
      return true;
    }
    next = cut == Cut::failed ? std::next(next) : loans_.erase(next);
  }
  return false;
}

}  // namespace pluck
