// The gaps that a node reports to the leader. The manifests have all of them.
#pragma once

#include "format/dump_messages.h"
#include "format/samples_by_link.h"

namespace pluck {

/// Adds the parts of the gaps that are wanted.
void add_gaps(ShareContents& contents, std::span<const Gap> gaps, const SamplesByLink& wanted);
/// Leaves `most` gaps, and beyond those one for each of `windows` that would otherwise seem to have none.
void shorten_gaps(ShareContents& contents, size_t most, std::span<const LinkStretch> windows);
/// Each window that has any of these samples, and no gap, gets the first of them as one.
void mark_windows(ShareContents& contents, const SamplesByLink& samples,
                  std::span<const LinkStretch> windows);
/// Takes the samples that are stored out of the gaps. A window that had a gap keeps one (R2).
void unlist_stored(ShareContents& contents, const SamplesByLink& stored,
                   std::span<const LinkStretch> windows);
/// Each window that has gaps keeps one sample of them.
void leave_only_marks(ShareContents& contents, std::span<const LinkStretch> windows);
/// Holds back the contents whose gaps would not fit. Every node prefers the same volumes, so one of them gets
/// its records, and makes room for the next.
void fit_in_one_message(std::vector<ShareReport>& reports);

}  // namespace pluck
