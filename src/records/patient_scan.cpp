#include "records/patient_scan.h"

#include "records/record.h"

namespace pluck {

PatientScan::PatientScan(BlobSource& blobs, const BlobRef& head, PageNumber from, LogScan::Wanted wanted,
                         OnHole on_hole)
    : blobs_(blobs), head_(head), from_(from), wanted_(std::move(wanted)), on_hole_(std::move(on_hole)) {
  start();
}

void PatientScan::start() {
  const auto wanted = [from = from_, also = wanted_](const PageContents& contents) {
    return contents.pages.end > from && also(contents);
  };
  scan_ = std::make_unique<LogScan>(blobs_, head_, wanted, [this](const Hole& hole) {
    from_ = hole.contents.pages.end;
    on_hole_(hole);
  });
}

std::optional<Page> PatientScan::next() {
  if (scan_->error() && ++failures_ < read_attempts) {
    start();
  }
  std::optional<Page> page = scan_->next();
  if (page) {
    from_ = page->header.number + 1;
    failures_ = 0;
  }
  return page;
}

bool PatientScan::finished() const {
  return scan_->error() ? failures_ >= read_attempts : scan_->finished();
}

std::optional<Error> PatientScan::error() const {
  if (!finished() || !scan_->error()) {
    return std::nullopt;
  }
  return Error{scan_->error()->kind, "cannot read the run log: " + scan_->error()->message};
}

}  // namespace pluck
