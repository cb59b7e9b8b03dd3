// A storage node's disk in memory, which outlives the node's processes and fails in the ways that disks do.
//
//   SimDisk disk(loop);
//   disk.mount(world);  // for each life of the node
//   auto machine = make_storage_node(world, disk, config, node);
//   ...
//   world.power_off();
//   disk.lose_power();
//
// An append is first written and later synced. A process that dies in between leaves unsynced bytes, which
// the next process can read and a power loss tears.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "storage/disk.h"
#include "support/sim_process.h"

namespace pluck {

struct SimDiskConditions {
  Duration delay = 300us;  ///< For each step of a request, give or take a half.
  uint64_t capacity = uint64_t{1} << 36;
  bool hung = false;        ///< Requests wait until this is over.
  bool reads_hang = false;  ///< Likewise, while writes go on.
  bool unmounted = false;   ///< Every request fails.
  bool read_only = false;
  double write_errors = 0;  ///< The chance that an append fails, in its write or in its sync.
  double read_errors = 0;
  std::optional<std::string> unreadable;  ///< The files whose names begin so.
  uint64_t longest_read = UINT64_MAX;     ///< Longer ones fail.
  uint64_t filesystem = 0;                ///< 0: one of its own.
  std::vector<Disk::Neighbour> neighbours;
  uint64_t inodes = UINT64_MAX;
  Duration allocation{};  ///< How long it takes to keep more, the next time.
};

class SimDisk final : public Disk {
 public:
  struct Contents {
    std::vector<std::byte> bytes;
    uint64_t synced = 0;  ///< A file with nothing synced may lose its name too.
  };
  using Files = std::map<std::string, Contents>;

  explicit SimDisk(SimLoop& loop) : loop_(loop), own_filesystem_(loop.random().next()) {}

  /// Requests come from this process from now on.
  void mount(SimProcess& process) { process_ = &process; }

  /// Tears what was not synced. Call it once the process is dead.
  void lose_power() {
    for (auto& [name, contents] : std::exchange(removed_, {})) {
      if (loop_.random().chance(0.5)) {
        files.emplace(name, std::move(contents));
      }
    }
    for (auto file = files.begin(); file != files.end();) {
      tear(file->second, file->second.synced);
      const bool nameless = file->second.synced == 0 && loop_.random().chance(0.5);
      file->second.synced = file->second.bytes.size();
      file = nameless ? files.erase(file) : std::next(file);
    }
  }
  void wipe() { roll_back({}); }
  /// Goes back to an earlier copy of `files`.
  void roll_back(Files earlier) {
    files = std::move(earlier);
    removed_.clear();
    kept_ = 0;
  }
  /// Flips a byte of some file, or zeroes, cuts off or deletes its tail.
  void damage() {
    SimRandom& random = loop_.random();
    Contents* file = files.empty() ? nullptr : &random.pick(files).second;
    if (file == nullptr || file->bytes.empty()) {
      return;
    }
    const auto place = file->bytes.begin() + static_cast<ptrdiff_t>(random.below(file->bytes.size()));
    if (random.chance(0.5)) {
      *place ^= std::byte{0x10};
    } else if (random.chance(0.5)) {
      std::fill(place, file->bytes.end(), std::byte{0});
    } else {
      file->bytes.erase(place, file->bytes.end());
      file->synced = std::min(file->synced, file->bytes.size());
    }
  }

  uint64_t used_bytes() const {
    uint64_t used = 0;
    for (const auto& [name, contents] : files) {
      used += contents.bytes.size();
    }
    return used;
  }

  void append(const std::string& file, uint64_t offset, std::vector<Bytes> parts, Lane lane,
              Done done) override {
    serve(done, [=, this] {
      if (Result<> written = write(file, offset, parts, lane); !written) {
        done(written);
        return;
      }
      later([=, this] { done(sync_append(file, offset, round_up(total_size(parts), block_bytes))); });
    });
  }

  void sync(const std::string& file, Done done) override {
    serve(done, [=, this] {
      if (const auto found = files.find(file); found != files.end()) {
        found->second.synced = found->second.bytes.size();
      }
      done({});
    });
  }

  void read(const std::string& file, ByteRange range, std::function<void(Result<Bytes>)> done) override {
    serve(done, [=, this] {
      if (conditions.reads_hang) {
        process_->post_after(10ms, [=, this] { read(file, range, done); });
        return;
      }
      if (loop_.random().chance(conditions.read_errors) || range.size() > conditions.longest_read ||
          (conditions.unreadable && file.starts_with(*conditions.unreadable))) {
        done(failure("cannot read {}: Input/output error", file));
        return;
      }
      const auto found = files.find(file);
      const ByteView all = found == files.end() ? ByteView{} : ByteView(found->second.bytes);
      const ByteRange there = range & ByteRange{0, all.size()};
      bytes_read += there.size();
      done(there.empty() ? Bytes{} : Bytes::copy_of(all.subspan(there.begin, there.size())));
    });
  }

  void remove(const std::string& file, Done done) override {
    serve(done, [=, this] {
      if (conditions.read_only) {
        done(failure("cannot remove {}: Read-only file system", file));
        return;
      }
      if (on_remove && files.contains(file)) {
        on_remove(file, files.at(file));
      }
      removed_.insert(files.extract(file));
      take_back_last_room();
      done({});
    });
  }

  void list(std::function<void(Result<std::vector<File>>)> done) override {
    serve(done, [=, this] {
      std::vector<File> listing;
      for (const auto& [name, contents] : files) {
        listing.push_back({name, contents.bytes.size()});
      }
      // The listing grows old on its way back, as a real one does.
      later([=] { done(listing); });
    });
  }

  void measure(std::function<void(Result<Space>)> done) override {
    if (to_keep_ > kept_ && conditions.allocation > 0s) {
      process_->post_after(std::exchange(conditions.allocation, 0s), [=, this] { measure(done); });
      return;
    }
    serve(done, [=, this] {
      take_back_last_room();
      if (const auto bytes = std::exchange(to_keep_, std::nullopt); bytes && !conditions.read_only) {
        kept_ = std::min(*bytes, kept_ + free_bytes());
      }
      done(Space{conditions.capacity, free_bytes(),
                 conditions.filesystem != 0 ? conditions.filesystem : own_filesystem_, free_inodes(),
                 conditions.neighbours, 0, kept_});
    });
  }
  void keep(uint64_t bytes) override { to_keep_ = bytes; }
  uint64_t last_room_bytes() const override { return whole_last_room_bytes - given_; }

  SimDiskConditions conditions;
  /// Tests may read, copy and change them at any time.
  Files files;
  uint64_t bytes_read = 0;
  std::function<void(const std::string&, const Contents&)> on_remove;

 private:
  void later(std::function<void()> work) {
    const Duration delay = loop_.random().between(conditions.delay / 2, conditions.delay * 3 / 2);
    process_->post_after(delay + (conditions.hung ? 10ms : 0ms), [this, work = std::move(work)]() mutable {
      if (conditions.hung) {
        later(std::move(work));
      } else {
        work();
      }
    });
  }

  template <class Callback>
  void serve(Callback done, std::function<void()> work) {
    later([this, done = std::move(done), work = std::move(work)] {
      if (conditions.unmounted) {
        done(failure("its disk is not mounted"));
      } else {
        work();
      }
    });
  }

  uint64_t free_bytes() const {
    const uint64_t capacity = conditions.capacity + given_;
    return capacity - std::min(capacity, used_bytes() + kept_);
  }
  uint64_t free_inodes() const {
    return conditions.inodes - std::min<uint64_t>(conditions.inodes, files.size());
  }
  void take_back_last_room() { given_ -= given_ == 0 ? 0 : std::min(given_, free_bytes()); }

  Result<> write(const std::string& file, uint64_t offset, std::span<const Bytes> parts, Lane lane) {
    const uint64_t length = round_up(total_size(parts), block_bytes);
    if (conditions.read_only) {
      return failure("cannot write {}: Read-only file system", file);
    }
    take_back_last_room();
    if (lane == Lane::freeing && length > free_bytes() + kept_ && length <= last_room_bytes()) {
      given_ += length;
    }
    if (length > free_bytes() + kept_ || (free_inodes() == 0 && !files.contains(file))) {
      return failure("cannot write {}: No space left on device", file);
    }
    if ((files.contains(file) ? files[file].bytes.size() : 0) != offset) {
      return failure("cannot write {}: something else has changed it", file);
    }
    if (const uint64_t free = free_bytes(); length > free) {
      kept_ -= length - free;
    }
    std::vector<std::byte>& bytes = files[file].bytes;
    for (const Bytes& part : parts) {
      bytes.insert(bytes.end(), part.view().begin(), part.view().end());
    }
    bytes.resize(offset + length);
    return {};
  }

  Result<> sync_append(const std::string& file, uint64_t offset, uint64_t length) {
    const auto found = files.find(file);
    if (found == files.end() || found->second.bytes.size() != offset + length) {
      return failure("cannot write {}: something else has changed it", file);
    }
    if (loop_.random().chance(conditions.write_errors)) {
      tear(found->second, offset);
      return failure("cannot sync {}: Input/output error", file);
    }
    found->second.synced = offset + length;
    if (offset == 0) {
      removed_.clear();
    }
    return {};
  }

  /// Loses some blocks after `from`, and perhaps the end.
  void tear(Contents& file, uint64_t from) {
    SimRandom& random = loop_.random();
    for (uint64_t block = from; block < file.bytes.size(); block += block_bytes) {
      if (random.chance(0.3)) {
        std::fill_n(&file.bytes[block], std::min(block_bytes, file.bytes.size() - block), std::byte{0});
      }
    }
    if (from < file.bytes.size() && random.chance(0.5)) {
      file.bytes.resize(from + random.below(file.bytes.size() - from) / 512 * 512);
    }
  }

  SimLoop& loop_;
  uint64_t own_filesystem_;
  SimProcess* process_ = nullptr;
  std::optional<uint64_t> to_keep_;
  uint64_t kept_ = 0;   ///< A `capacity` that falls, as when something else fills the disk, does not take it.
  uint64_t given_ = 0;  ///< Of the last room, which lies beyond `capacity`.
  Files removed_;       ///< Since the folder was last synced.
};

}  // namespace pluck
