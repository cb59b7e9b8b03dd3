#pragma once

#include "net/world.h"
#include "storage/inventory.h"

namespace pluck {

/// Keeps the scrub's place across restarts, as the name of an empty file in the folder.
///
/// It is only a hint, since a round may begin at any segment. It is kept in a process's first round alone:
/// one that lives longer has read everything.
class ScrubPlace {
 public:
  ScrubPlace(World& world, Disk& disk) : world_(world), disk_(disk) {}

  /// Takes the files that are no segments of the inventory.
  void on_listed(std::span<const Disk::File> files);
  /// The segment that an earlier process had reached, or the next one if that is gone.
  std::optional<SegmentId> find(const Inventory& inventory) const;
  /// Writes ever more seldom, and not at all in a round that is over in a moment.
  void note(const SegmentName& reached);

 private:
  void replace_with(const std::string& file);

  World& world_;
  Disk& disk_;
  std::vector<std::string> files_;
  std::optional<uint64_t> found_;  ///< A SegmentName::number.
  std::optional<Instant> began_;
  Instant next_note_{};
  bool is_writing_ = false;
};

}  // namespace pluck
