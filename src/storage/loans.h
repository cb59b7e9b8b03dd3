#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "storage/file_identity.h"

namespace pluck {

/// The files of the Ballast that have become segments by a change of name. Such a file is longer than what
/// has been appended to it, and the rest is zeros, by which a later process knows it.
///
/// A loan ends once another file is found under its name, as after an exchange of folders.
///
/// Any thread may call. The rest of a file is never cut off while an append may be writing into it.
class Loans {
 public:
  using Sizes = std::map<std::string, uint64_t, std::less<>>;

  explicit Loans(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// `file` must be empty, and have no append under way.
  bool lend(const std::filesystem::path& ballast, const std::string& file);
  /// For a loan of an earlier process. False if the file is known as a loan already, or is gone.
  bool resume(const std::string& file, uint64_t size);
  /// How much has been appended to each.
  Sizes sizes() const;
  /// The bytes that appends can still have.
  uint64_t left_bytes() const;

  /// Nothing unless the file is a loan. Otherwise its size, and end_append() must follow.
  std::optional<uint64_t> begin_append(const std::string& file);
  /// A file that has failed is no loan any more.
  void end_append(const std::string& file, std::optional<uint64_t> size);
  /// Frees up to so many bytes of one file's rest. Says whether there were any. A rest that is not all zeros
  /// is left as it is, and its loan ends.
  bool take_back(uint64_t bytes);

 private:
  struct Loan {
    FileIdentity identity;
    uint64_t size = 0;
    bool is_being_written = false;
  };

  const std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::map<std::string, Loan> loans_;
};

}  // namespace pluck
