#pragma once

#include <filesystem>
#include <optional>
#include <tuple>

#include "core/config.h"

namespace pluck {

/// The host's copy of the configuration, for those who look often. It is read only when it has been replaced.
class CopyWatch {
 public:
  CopyWatch(std::filesystem::path dir, std::filesystem::path file)
      : dir_(std::move(dir)), file_(std::move(file)) {}

  /// Returns whether the copy is another than at the last look.
  bool look();
  /// Nothing if none was in force at the last look.
  const std::optional<Config>& config() const { return config_; }

 private:
  std::filesystem::path dir_;
  std::filesystem::path file_;
  std::tuple<uint64_t, int64_t, int64_t, int64_t> seen_;
  Instant read_at_;
  std::optional<Config> config_;
};

}  // namespace pluck
