#include "storage/loans.h"

#include "core/files.h"
#include "storage/promised_room.h"

namespace pluck {

bool Loans::lend(const std::filesystem::path& ballast, const std::string& file) {
  const std::lock_guard lock(mutex_);
  std::error_code error;
  std::filesystem::rename(ballast, folder_ / file, error);
  if (!error) {
    loans_[file] = {};
  }
  return !error;
}

bool Loans::resume(const std::string& file, uint64_t size) {
  const std::lock_guard lock(mutex_);
  return loans_.try_emplace(file, Loan{size}).second;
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
  found->second.is_being_written = true;
  return found->second.size;
}

void Loans::end_append(const std::string& file, std::optional<uint64_t> size) {
  const std::lock_guard lock(mutex_);
  if (size) {
    loans_[file] = {*size};
  } else {
    loans_.erase(file);
  }
}

bool Loans::take_back(uint64_t bytes) {
  std::unique_lock lock(mutex_);
  for (auto next = loans_.begin(); next != loans_.end();) {
    const std::filesystem::path file = folder_ / next->first;
    const Loan loan = next->second;
    const uint64_t length = size_of_file(file);
    if (loan.is_being_written) {
      ++next;
    } else if (length <= loan.size) {
      next = loans_.erase(next);
    } else {
      std::error_code error;
      std::filesystem::resize_file(file, length - std::min(bytes, length - loan.size), error);
      lock.unlock();
      std::ignore = sync_path(file);
      return !error;
    }
  }
  return false;
}

}  // namespace pluck
