#include "export/files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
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

void drop_from_cache(const fs::path& file) {
  std::ignore = with_file(
      file, "open", [](int descriptor) { return posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0; });
}

bool is_in_memory(const fs::path& path) {
  struct statfs facts{};
  return statfs(path.c_str(), &facts) == 0 && (facts.f_type == TMPFS_MAGIC || facts.f_type == RAMFS_MAGIC);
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

}  // namespace pluck
