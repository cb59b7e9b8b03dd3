// What the log and the storage nodes know of one trigger.
#pragma once

#include <optional>
#include <vector>

#include "client/client.h"
#include "output/dump_report.h"

namespace pluck {

struct TriggerTrace {
  /// A page that has one of its entries.
  struct Entry {
    PageNumber page;
    Epoch epoch;
    DetectorTime written_at;
    Duration commit_took{};  ///< Zero unless it was slow.

    DetectorTime committed_at() const { return written_at + commit_took; }
  };
  struct Blob {
    enum class Holds : uint8_t { decision, record, samples, manifest };
    Holds holds = Holds::samples;
    BlobRef ref;
    std::vector<StorageId> copies;   ///< Those who have just read a good one from their disks. Two at most.
    std::vector<StorageId> unheard;  ///< If those are too few, the nodes that did not answer.
    std::vector<std::string>
        folders;  ///< Those of an archive with a good copy. No node is asked if there are any.
  };

  Record record;
  DetectorTime arrived_at;  ///< At the leader, to about 0.1 s.
  ReadoutSetup readout;     ///< Of that time.
  Entry accepted;           ///< Its page is 0 for a dump that was found without it.
  std::optional<Entry> saved;
  std::vector<WrongClock> wrong_clocks;  ///< Those of its time, if it has gaps.
  std::vector<Blob> blobs;               ///< Without the packs, if the run is released.
  std::optional<DumpReport> open_dump;   ///< If it is a dump that is not saved yet.
};

/// `record` was read with `run`.
Result<TriggerTrace> trace_trigger(Client& client, const RunInfo& run, Record record);

}  // namespace pluck
