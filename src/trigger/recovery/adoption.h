#pragma once

#include <map>
#include <memory>
#include <optional>

#include "log/log_scan.h"
#include "trigger/recovery/log_side.h"

namespace pluck {

bool is_of_version_1(const LogPosition& folder);
/// Whether it is of version 1, and has no page but opening ones.
bool has_only_packs(const LogPosition& folder);

/// Folders of version 1 have no identity. They are adopted only if the newest page of each was written by a
/// leader of the head's own chain. One without pages must have a pack of a builder that the log names, and is
/// otherwise refused.
class Adoption {
 public:
  /// `head` is the newest page on the side's folders.
  Adoption(BlobStore& blobs, LogSide side, const Surveys& surveys, const std::optional<Page>& head);

  /// The side with those of its folders that are adopted, once that is known.
  std::optional<Result<LogSide>> poll();

 private:
  void prove(const Page& page);

  LogSide side_;
  std::map<StorageId, LogPosition> unproven_;
  StorageId head_holder_;
  std::unique_ptr<LogScan> scan_;
};

}  // namespace pluck
