#include "ring/doubtful_times.h"

namespace pluck {

/// While there is a reuse mark, links may forget any time that no trigger has claimed. The mark is read
/// first, since it is gone only after the times that it has freed are stored.
SampleSet doubtful_times(const SpentTimes& spent, SampleRange range) {
  if (spent.reuse_mark != 0) {
    return {{range}};
  }
  SampleSet doubtful;
  for (const SharedTimes* times : {&spent.by_earlier_rings, &spent.by_these_rings}) {
    if (times->touches(range)) {
      doubtful.add(times->load() & SampleSet{{range}});
    }
  }
  return doubtful;
}

}  // namespace pluck
