// The files in shared memory that hold each readout node's rings and claims.
//
// A file's name has its layout's identity, so a changed geometry or seed means another file, and old samples
// are never served. Whoever comes first creates the file, full of zeros, which is all the set-up that it
// needs.
//
// A file may lose its name while it is in use, as when systemd-logind clears /dev/shm at a logout. Its users
// then leave signposts beside where it was: links to their own descriptors in /proc. A restarted process
// follows one, and finds all the samples. The rings' writer is also the hold areas' second user.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "ring/current_rings.h"

namespace pluck {

/// The shared memory that a readout node and its link process reserve: rings, claims and hold areas.
uint64_t ring_memory_bytes(const Config& config, uint32_t readout);

/// Whether an unbroken claim could outpace a copy into hold areas that the process has never touched.
bool outruns_cold_memory(const RingLayout& layout);

/// Whether a live link process has called SharedFile::announce_writing() on this readout node's rings.
bool link_is_writing(const Config& config, uint32_t readout);

/// How often a file's users should see to it that they can be found, and have not been left behind.
inline constexpr Duration ring_check_interval = 100ms;

/// Tries again for a few seconds, since the holder may be dying. False if it has not succeeded by then.
bool wait_for_lock(absl::FunctionRef<bool()> try_to_take);

/// Whether there are rings for a new process to find.
bool rings_exist(const Config& config, uint32_t readout, const RingLayout& layout);
/// Fails if the readout node runs on this machine, but reads other rings than this configuration leads to.
Result<> check_reader(const Config& config, uint32_t readout, const RingLayout& layout);
/// Fails if the readout node has left claims in another file than it would open now. See SharedFile::open().
Result<> check_no_other_claims(const Config& config, uint32_t readout, std::string_view cluster);

/// A mapped file. Opening one removes those of other configurations that no process has open, unless there
/// are claims. It also
/// reserves its memory, since touching a hole of a full filesystem would end the process with SIGBUS.
class SharedFile {
 public:
  static Result<std::unique_ptr<SharedFile>> open(const Config& config, uint32_t readout,
                                                  const RingLayout& layout);
  /// The samples of the hold areas are left to reserve_all(), which takes seconds for tens of gigabytes.
  /// `cluster` is anything that tells this cluster from an earlier one in the same folder, whose claims would
  /// have epochs that make this one's look outdated.
  static Result<std::unique_ptr<SharedFile>> open(const Config& config, uint32_t readout,
                                                  const HoldLayout& layout, std::string_view cluster);
  /// The rings, for keep_if_claimed() alone. It creates, maps and locks nothing. Null if there are none.
  static std::unique_ptr<SharedFile> find(const Config& config, uint32_t readout, const RingLayout& layout);
  /// The same, but mapped so that they can only be read. Null until a writer or readout node has set them up.
  static std::unique_ptr<SharedFile> map_to_read(const Config& config, uint32_t readout,
                                                 const RingLayout& layout);
  SharedFile(const SharedFile&) = delete;
  SharedFile& operator=(const SharedFile&) = delete;
  ~SharedFile();

  Memory memory() const { return memory_; }

  /// Whether a new process would find this file.
  bool is_current() const;
  /// Leaves a signpost if the file has lost its name, and returns false if another file has taken its place.
  bool keep_current() const;
  /// For the rings' writer: the same, and also for the hold areas of the readout node that ran last.
  bool keep_with_holds();
  /// The same while those have claims. Otherwise it leaves no signpost, and is like is_current().
  bool keep_if_claimed(const HoldLayout& layout);
  /// Hands those hold areas to the writers, once they are ready for use. Call it as often as the above.
  void offer_holds(const RingLayout& rings, CurrentHolds& holds);
  /// Whether another process has it open.
  bool is_shared() const;
  /// Lets go of the file. Its addresses stay valid, but are then this process's own.
  void release();

  /// Makes this known as the rings that a readout node reads, for as long as it is open.
  Result<> announce_reading(const Node& readout);
  bool is_read_by(const Node& readout) const;

  /// Makes this the file's one writer for as long as it is open. Waits a few seconds for a dying one.
  Result<> become_writer();
  Result<> announce_writing();
  Result<> reserve_all() const { return reserve_first(memory_.size()); }
  /// Has the kernel provide and map every page now, which is far too slow to do while data flows.
  Result<> fault_in(unsigned threads) const;

 private:
  explicit SharedFile(std::filesystem::path path) : path_(std::move(path)) {}
  static Result<std::unique_ptr<SharedFile>> open(const std::filesystem::path& path, const HoldLayout& holds,
                                                  uint64_t size, uint64_t reserved);
  Result<> open_and_mark(const HoldLayout& holds);
  Result<> reserve_first(uint64_t bytes) const;
  Result<> map(uint64_t size, bool may_write = true);
  bool is_reserved() const;
  bool has_identity(Checksum wanted) const;
  bool populate(size_t at) const;
  bool has_name() const;
  void follow_holds();
  void drop_holds();

  std::filesystem::path path_;
  int descriptor_ = -1;
  Memory memory_;
  size_t populated_ = 0;               ///< By offer_holds().
  std::shared_ptr<SharedFile> holds_;  ///< Open, but not marked as in use.
};

}  // namespace pluck
