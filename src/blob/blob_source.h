#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/range.h"
#include "core/result.h"
#include "format/storage_messages.h"

namespace pluck {

struct Page;

/// Where readers get log pages and packs: the storage nodes, an archive's folders, or both.
///
/// Callbacks come later, never from inside the call that asked, and may make further calls.
class BlobSource {
 public:
  virtual ~BlobSource() = default;

  using GetCallback = std::function<void(Result<Bytes>)>;
  /// Bytes that the caller can check: parts of a blob, one after another, and a test that they must pass.
  struct Read {
    ByteRange range;
    std::function<bool(const Bytes&)> is_intact;

    /// The whole blob, checked against its checksum.
    static Read whole(const BlobRef& ref) {
      return {{0, ref.size},
              [sum = ref.checksum](const Bytes& bytes) { return checksum(bytes.view()) == sum; }};
    }
  };
  /// Looks for bytes that pass the test. The error is `lost` only if there certainly are none.
  virtual void get(const BlobRef& ref, Read read, GetCallback done) = 0;
  void get(const BlobRef& ref, GetCallback done) { get(ref, Read::whole(ref), std::move(done)); }

  using PageCallback = std::function<void(const BlobRef&, Result<Bytes>)>;
  /// Gets the log page that has this number, or a head if that is 0. A source of one run may give the run's
  /// last page instead, if the one that was asked for is freed and comes before or after all of the run's.
  virtual void get_page(const BlobRef& ref, PageNumber /*number*/, PageCallback done) {
    get(ref, std::bind_front(std::move(done), ref));
  }

  using FindCallback = std::function<void(Result<std::optional<LabelledBlob>>)>;
  /// Finds a log page whose name was only in a lost one.
  virtual void find_page(const PageSearch& search, FindCallback done) = 0;

  /// Gives the pages that an archive's volumes of dumps have of the records of these triggers. A page may
  /// come twice, and `done` at once.
  virtual void find_dump_pages(const RangeSet<uint64_t>& /*numbers*/,
                               const std::function<void(const Page&)>& /*take*/,
                               const std::function<void(const Result<>&)>& done) {
    done({});
  }

  struct Copies {
    std::vector<StorageId> good;
    std::vector<StorageId> unheard;    ///< If those are too few: the nodes in service that gave no answer.
    std::vector<std::string> folders;  ///< Those of an archive that have a good one.
    bool share_a_rack = false;         ///< The good ones count as two, but all lie in one rack.
  };
  /// Has the copies read from their disks, for a report.
  virtual void check_copies(const BlobRef& ref, Duration patience, std::function<void(Copies)> done) = 0;
  /// Whether two of the nodes are in different failure domains, so that their copies count as two.
  virtual bool are_apart(std::span<const StorageId> nodes) const { return nodes.size() >= 2; }
  /// Tells whether a volume of an archive lists it, so that the storage nodes need not have it. It may do so
  /// at once.
  virtual void check_archived(const BlobRef& /*ref*/, const std::function<void(bool)>& done) { done(false); }
};

}  // namespace pluck
