#pragma once

#include "recall/run_volumes.h"
#include "verify/verify.h"

namespace pluck {

/// The part of `verify` for an archived run: each folder has each volume, and each of its files is, on its
/// disk, as the manifest says. It fills in only the faults and the count of files.
VerifyReport audit_volumes(const RunVolumes& volumes, VerifyPart part);

}  // namespace pluck
