#pragma once

#include "client/archive.h"
#include "client/client.h"

namespace pluck {

/// Where to read from, for those who need a Reader for each of their threads or processes.
class Source {
 public:
  /// The configuration must outlive it, and its readers.
  // NOLINTNEXTLINE(google-explicit-constructor,hicpp-explicit-conversions)
  Source(const Config& config) : config_(&config) {}
  explicit Source(ArchiveAddress address) : address_(std::move(address)) {}

  /// Null for an archive.
  const Config* config() const { return config_; }

  Result<std::unique_ptr<Reader>> open(Duration patience = Client::default_patience) const {
    if (config_ != nullptr) {
      return Client::connect(*config_, patience);
    }
    return Archive::open(address_);
  }

  /// How far detector time is ahead of dates, for a call about that run or about all.
  Result<Duration> clock_offset(std::optional<RunNumber> run = {}) const {
    if (config_ != nullptr) {
      return config_->links.clock_offset;
    }
    return Archive::open(address_).and_then([&](const auto& archive) { return archive->clock_offset(run); });
  }

 private:
  const Config* config_ = nullptr;
  ArchiveAddress address_;
};

}  // namespace pluck
