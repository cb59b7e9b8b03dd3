#pragma once

#include <span>

#include "core/bytes.h"

namespace pluck {

/// Writes the parts at `offset`, a multiple of block_bytes, and zeros up to the end of the block. Returns an
/// errno, or 0.
///
/// O_DIRECT takes only whole blocks from memory that is aligned to them. Where a part lies in memory as it
/// will in the file, its whole blocks go to the device from there. All else is copied first.
int write_in_blocks(int fd, std::span<const Bytes> parts, uint64_t offset);

}  // namespace pluck
