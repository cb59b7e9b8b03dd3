#pragma once

#include <vector>

#include "core/config.h"
#include "core/range.h"
#include "format/blob.h"

namespace pluck {

/// A volume goes to about one host for each so many bytes, since tapes do badly with small files.
inline constexpr uint64_t bytes_for_a_host = 1'000'000'000;
/// What has to be done again if a host fails. It fits one file.
inline constexpr uint64_t max_share_bytes = 3'900'000'000;
/// So that a share fits a message.
inline constexpr size_t max_share_packs = 1U << 18;

struct DealtShare {
  uint32_t archiver = 0;
  std::vector<BlobRef> packs;  ///< In the order given. A copy on that host is named first.
};

/// Puts each pack in one share of an archiver that is `fit`, if possible one whose host has a copy. Which
/// packs share a file does not depend on who is fit, so a volume that is written again has the same files.
std::vector<DealtShare> deal_packs(const Config& config, const RangeSet<uint32_t>& fit,
                                   std::span<const BlobRef> packs);

}  // namespace pluck
