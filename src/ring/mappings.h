// The shared memory that this process has mapped.
//
// Linux takes about 0.1 s a GB to drop a process's page tables, and does so before it frees its locks and its
// ports. So a node that ends of its own accord drops them first, while it is still at work.
#pragma once

#include <cstddef>
#include <span>

namespace pluck {

/// Only for a shared mapping of a file. It must be forgotten before it is unmapped or replaced.
void note_mapping(std::span<std::byte> memory);
void forget_mapping(std::span<std::byte> memory);

/// The memory stays mapped, and keeps its contents. Each page costs a fault when it is next used.
void shed_page_tables();

}  // namespace pluck
