#pragma once

#include "records/manifest_cache.h"
#include "records/record.h"

namespace pluck {

/// Cuts the excerpts of dumps into *cells*: ordinary records of a few megabytes, each of which names just its
/// own packs. They come in the order in which a SampleSink wants the samples. Only the manifests of the next
/// few are read.
class DumpCells {
 public:
  struct Cell {
    Record record;
    std::shared_ptr<const Record> whole;
    bool is_first = false;  ///< Of `whole`, as is the next.
    bool is_last = false;
    bool lacks_manifest = false;
    std::optional<Error> out_of_reach;  ///< Why it cannot be read, unless it is lost.
  };

  DumpCells(BlobSource& blobs, const Geometry& detector, uint64_t cache_bytes)
      : manifests_(blobs, cache_bytes), detector_(detector) {}

  void add(Record dump) { dumps_.push_back(std::move(dump)); }
  /// The next cell, if its manifests have arrived. Call it again after each event, until idle().
  std::optional<Cell> next();
  bool idle() const { return dumps_.empty() && !cutting_ && pending_.empty(); }

 private:
  struct Pending {
    Cell cell;
    LinkRange links;
    SampleRange samples;
    std::vector<ManifestCache::Held> manifests;  ///< The heads, and then the earlier ones that those name.
    size_t heads = 0;
    size_t arrived = 0;

    bool has_all();
  };

  void cut_next();
  Record record_of(LinkRange links, SampleRange samples) const;
  bool has_heads(Pending& pending);
  void open_earlier(Pending& pending);
  static void name_packs(Pending& pending);

  ManifestCache manifests_;
  Geometry detector_;
  std::deque<Record> dumps_;
  std::shared_ptr<const Record> cutting_;
  LinkRuns uncut_links_;    ///< Of that one, the next last.
  SampleIndex uncut_from_;  ///< On the next of those links.
  std::deque<Pending> pending_;
  size_t opened_ = 0;  ///< How many of those have asked for all their manifests.
};

}  // namespace pluck
