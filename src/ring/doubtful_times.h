// Keeps a second pass of a clock from readers that have no leader to tell the passes apart (R2).
#pragma once

#include "ring/spent_times.h"

namespace pluck {

/// The part of the range in which a timestamp may name, or come to name, two samples. A reader other than the
/// readout node must ask after its copy. Rings that are not open may have more such times than they know of,
/// so nothing that is read from them is complete.
SampleSet doubtful_times(const SpentTimes& spent, SampleRange range);

}  // namespace pluck
