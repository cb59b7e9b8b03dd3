#include <gtest/gtest.h>

#include "config/limits.h"
#include "format/message.h"
#include "format/readout_messages.h"

namespace pluck {
namespace {

// Each gap and each window takes four bytes. The last trigger may add a window for every module.
TEST(Keep, FitsAMessageWithAllTheWindowsThatAdmissionAllows) {
  constexpr int64_t step = int64_t{1} << 26;
  Keep keep;
  for (ModuleId module; module.value < max_links; ++module) {
    std::vector<SampleRange>& ranges = keep.claims.emplace_back(ModuleRanges{module}).ranges;
    for (SampleIndex at{int64_t{1} << 50}; std::ssize(ranges) < max_claimed_windows / max_links + 2;
         at = at + 2 * step) {
      ranges.push_back({at, at + step});
    }
  }
  EXPECT_LE(encode(keep, newest_version).size(), max_body_bytes);
}

}  // namespace
}  // namespace pluck
