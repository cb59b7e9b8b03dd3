#include "export/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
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

/// `use` gets a descriptor, and returns false with errno set if it fails.
template <class Use>
Result<> with_file(const fs::path& path, std::string_view verb, Use use) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const absl::Cleanup closer = [file] { close(file); };
  if (file < 0 || !use(file)) {
    return failure("cannot {} {}: {}", verb, path.native(), std::strerror(errno));
  }
  return {};
}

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

Result<> sync_path(const fs::path& path) {
  // Media such as discs have no sync, and say EINVAL. EROFS is ext4's word that it has given up writing.
  return with_file(path, "sync", [](int file) { return fsync(file) == 0 || errno == EINVAL; });
}

Result<> sync_folder_and_parents(const fs::path& folder) {
  PLUCK_TRY(sync_path(folder));
  // A folder that this user cannot read was not made by this user.
  for (fs::path above = fs::canonical(folder); above.has_relative_path();) {
    above = above.parent_path();
    if (access(above.c_str(), R_OK) == 0) {
      PLUCK_TRY(sync_path(above));
    }
  }
  return {};
}

void drop_from_cache(const fs::path& file) {
  std::ignore = with_file(
      file, "open", [](int descriptor) { return posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0; });
}

bool is_in_memory(const fs::path& path) {
  struct statfs facts{};
  return statfs(path.c_str(), &facts) == 0 && (facts.f_type == TMPFS_MAGIC || facts.f_type == RAMFS_MAGIC);
}

bool are_one_folder(const fs::path& first, const fs::path& second) {
  return fs::equivalent(first, second) || shows_through(first, second) || shows_through(second, first);
}

fs::path draft_of(const fs::path& file) {
  return file.native() + ".partial";
}

Result<> publish_draft(const fs::path& file) {
  if (rename(draft_of(file).c_str(), file.c_str()) != 0) {
    return failure("cannot write {}: {}", file.native(), std::strerror(errno));
  }
  return {};
}

Result<> replace_file(const fs::path& file, std::string_view text) {
  std::ofstream draft(draft_of(file));
  draft << text;
  draft.close();
  if (!draft) {
    return failure("cannot write {}: {}", file.native(), std::strerror(errno));
  }
  PLUCK_TRY(sync_path(draft_of(file)));
  PLUCK_TRY(publish_draft(file));
  return sync_path(file.parent_path());
}

}  // namespace pluck
