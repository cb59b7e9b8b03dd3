// Where a source of samples outside Pluck starts: it takes the rings of one readout node.
#pragma once

#include <memory>

#include "ring/ring_files.h"
#include "ring/ring_writer.h"

namespace pluck {

/// One process at a time has a readout node's rings, until it destroys this or dies. The readout node may
/// start before or after it, and the rings keep what an earlier source wrote.
///
/// A thread of its own lets go of the rings after `pluck down`, and moves the writers to the new ones after
/// `pluck up`. It says on standard error when samples reach no readout node, and when they do again.
class LinkRings {
 public:
  struct Options {
    /// How often the source writes, so that the readout node knows when to look again.
    Duration pace = 1ms;
    /// The threads that touch the rings' memory, which takes some seconds for each gigabyte on one.
    unsigned fault_in_threads = 1;
  };

  /// It fails if the readout node is running with another configuration, such as one from another folder.
  static Result<LinkRings> open(const Config& config, uint32_t readout, const Options& options);
  LinkRings(LinkRings&& other) noexcept;
  LinkRings& operator=(LinkRings&& other) noexcept;
  ~LinkRings();

  /// The readout node's links, ascending.
  std::span<const LinkId> links() const { return layout().links; }
  /// The writer of `links()[index]`. Make one for each link, and keep it no longer than this object.
  RingWriter writer(size_t index) const;

  /// Fails while samples go nowhere for a cause that waiting will not cure: the readout node has started with
  /// another configuration, or its new rings cannot be taken. It is cheap enough to call before each write.
  Result<> check() const;

  const RingLayout& layout() const;

 private:
  class Keeper;
  explicit LinkRings(std::unique_ptr<Keeper> keeper);

  std::unique_ptr<Keeper> keeper_;
};

/// The rings' file, with this process as its one writer and its memory ready for use.
Result<std::unique_ptr<SharedFile>> open_for_writing(const Config& config, uint32_t readout,
                                                     const RingLayout& layout,
                                                     const LinkRings::Options& options);

}  // namespace pluck
