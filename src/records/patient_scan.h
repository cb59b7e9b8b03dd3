#pragma once

#include "log/log_scan.h"

namespace pluck {

/// A LogScan that starts again from where it was when a read fails, up to read_attempts times.
class PatientScan {
 public:
  PatientScan(BlobSource& blobs, const BlobRef& head, PageNumber from, LogScan::Wanted wanted,
              OnHole on_hole);

  std::optional<Page> next();
  bool finished() const;
  std::optional<Error> error() const;
  const LogState& head_state() const { return scan_->head_state(); }

 private:
  void start();

  BlobSource& blobs_;
  BlobRef head_;
  PageNumber from_;
  LogScan::Wanted wanted_;
  OnHole on_hole_;
  int failures_ = 0;
  std::unique_ptr<LogScan> scan_;
};

}  // namespace pluck
