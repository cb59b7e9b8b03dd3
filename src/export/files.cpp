#include "export/files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t read_bytes = 256U << 10;

class Sha256 {
 public:
  Sha256() { PLUCK_CHECK(EVP_DigestInit(context_.get(), EVP_sha256()) == 1); }

  void add(std::string_view bytes) {
    PLUCK_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  }
  std::string finish() {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    PLUCK_CHECK(EVP_DigestFinal(context_.get(), digest.data(), nullptr) == 1);
    return fmt::format("{:02x}", fmt::join(digest, ""));
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

/// Whether a new file in `folder` appears in `view`. False if none can be made.
bool shows_through(const fs::path& folder, const fs::path& view) {
  std::string probe = folder / ".pluck-probe-XXXXXX";
  const int file = mkostemp(probe.data(), O_CLOEXEC);
  if (file < 0) {
    return false;
  }
  close(file);
  const bool appears = access((view / fs::path(probe).filename()).c_str(), F_OK) == 0;
  unlink(probe.c_str());
  return appears;
}

bool is_on(const fs::path& path, std::initializer_list<uint32_t> types) {
  struct statfs facts{};
  return statfs(path.c_str(), &facts) == 0 &&
         std::ranges::count(types, static_cast<uint32_t>(facts.f_type)) > 0;
}

/// Where the file begins on its disk. Nothing if its file system does not say.
std::optional<uint64_t> place_on_disk(const fs::path& file) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> request{};
  auto* map = reinterpret_cast<fiemap*>(request.data());
  map->fm_length = FIEMAP_MAX_OFFSET;
  map->fm_flags = FIEMAP_FLAG_SYNC;
  map->fm_extent_count = 1;
  const Result<> mapped =
      with_file(file, "map", [&](int descriptor) { return ioctl(descriptor, FS_IOC_FIEMAP, map) == 0; });
  const auto* extent = reinterpret_cast<const fiemap_extent*>(request.data() + sizeof(fiemap));
  return mapped && extent->fe_physical != 0 ? std::optional<uint64_t>(extent->fe_physical) : std::nullopt;
}

}  // namespace

std::string sha256_of_text(std::string_view text) {
  Sha256 sum;
  sum.add(text);
  return sum.finish();
}

Result<std::string> sha256_of_file(const fs::path& file) {
  Sha256 sum;
  std::vector<char> buffer(read_bytes);
  PLUCK_TRY(with_file(file, "read", [&](int descriptor) {
    ssize_t got = 0;
    while ((got = read(descriptor, buffer.data(), buffer.size())) > 0) {
      sum.add({buffer.data(), static_cast<size_t>(got)});
    }
    return got == 0;
  }));
  return sum.finish();
}

Result<FileState> state_of_file(const fs::path& file) {
  struct statx facts{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_SIZE | STATX_CTIME | STATX_BTIME, &facts) != 0) {
    return failure("cannot read {}: {}", file.native(), std::strerror(errno));
  }
  const auto time_of = [](statx_timestamp time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; };
  FileState state{{makedev(facts.stx_dev_major, facts.stx_dev_minor), facts.stx_ino},
                  facts.stx_size,
                  time_of(facts.stx_ctime)};
  if ((facts.stx_mask & STATX_BTIME) != 0) {
    state.born_at = time_of(facts.stx_btime);
  }
  return state;
}

void drop_from_cache(const fs::path& file) {
  std::ignore = with_file(
      file, "open", [](int descriptor) { return posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0; });
}

bool is_in_memory(const fs::path& path) {
  return is_on(path, {TMPFS_MAGIC, RAMFS_MAGIC});
}

bool is_overlay_on_other(const fs::path& first, const fs::path& second) {
  struct statfs one{};
  struct statfs other{};
  return statfs(first.c_str(), &one) == 0 && statfs(second.c_str(), &other) == 0 &&
         (one.f_type == OVERLAYFS_SUPER_MAGIC || other.f_type == OVERLAYFS_SUPER_MAGIC) &&
         one.f_blocks == other.f_blocks && one.f_bsize == other.f_bsize;
}

bool are_one_folder(const fs::path& first, const fs::path& second) {
  return fs::equivalent(first, second) || shows_through(first, second) || shows_through(second, first);
}

bool may_be_one_folder(const fs::path& first, const fs::path& second) {
  const auto makes_up_stamps = [](const fs::path& folder) {
    return is_on(folder, {FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC});
  };
  const auto takes_files = [](const fs::path& folder) { return shows_through(folder, folder); };
  return (makes_up_stamps(first) || makes_up_stamps(second)) && !takes_files(first) && !takes_files(second);
}

bool is_overlay_of_same_bytes(const fs::path& first, const fs::path& second) {
  if (!is_on(first, {OVERLAYFS_SUPER_MAGIC}) && !is_on(second, {OVERLAYFS_SUPER_MAGIC})) {
    return false;
  }
  const std::optional<uint64_t> place = place_on_disk(first);
  return place && place == place_on_disk(second);
}

}  // namespace pluck
