#pragma once

#include <optional>
#include <set>

#include "net/world.h"
#include "storage/disk.h"

namespace pluck {

/// Passes requests on to a disk, and notices when it is out: not mounted, or with a read that hangs.
class DiskWatch final : public Disk {
 public:
  DiskWatch(World& world, Disk& disk) : world_(world), disk_(disk) {}

  /// Why the disk is out, if it is.
  std::optional<std::string> outage() const;

  void append(const std::string& file, uint64_t offset, std::vector<Bytes> parts, Lane lane,
              Done done) override {
    disk_.append(file, offset, std::move(parts), lane, std::move(done));
  }
  void sync(const std::string& file, Done done) override { disk_.sync(file, std::move(done)); }
  bool is_forbidden(const std::string& file) const override { return disk_.is_forbidden(file); }
  bool is_cramped() const override { return disk_.is_cramped(); }
  uint64_t last_room_bytes() const override { return disk_.last_room_bytes(); }
  bool reclaim_tail(const std::string& file, uint64_t size) override {
    return disk_.reclaim_tail(file, size);
  }
  void remove(const std::string& file, Done done) override { disk_.remove(file, std::move(done)); }
  void list(std::function<void(Result<std::vector<File>>)> done) override { disk_.list(std::move(done)); }
  void keep(uint64_t bytes) override { disk_.keep(bytes); }
  void read(const std::string& file, ByteRange range, std::function<void(Result<Bytes>)> done) override;
  void measure(std::function<void(Result<Space>)> done) override;

 private:
  World& world_;
  Disk& disk_;
  std::set<uint64_t> reads_;  ///< Those that are under way, numbered in order.
  uint64_t next_read_ = 0;
  /// Since when the oldest has been the oldest, so that a long queue which moves is no hang.
  Instant oldest_since_{};
  std::optional<std::string> unreachable_;
};

}  // namespace pluck
