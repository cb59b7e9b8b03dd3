#pragma once

#include "recall/folder_threads.h"

namespace pluck {

/// The volumes that the log no longer knows, since a salvage gave up the pages that called them archived.
///
/// They belong to a history that was given up. But a blob's name and checksum are the same in every history,
/// so they may still give what the present log names, and the storage nodes have freed or lost (S2).
class ForgottenVolumes {
 public:
  /// The calls are as in FolderThreads.
  explicit ForgottenVolumes(std::function<void()> wake) : threads_(std::move(wake)) {}
  bool step() { return threads_.step(); }
  void rest() { threads_.rest(); }

  /// The blob is checked whole. The error is `lost` if no folder has it, or the log was never salvaged.
  void get(const LogState& state, const BlobRef& blob, ByteRange range, Duration patience,
           BlobSource::GetCallback done);

 private:
  FolderThreads threads_;
};

}  // namespace pluck
