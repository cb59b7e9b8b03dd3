#include "net/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <sstream>

#include "core/private_folder.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr size_t secret_bytes = 32;

std::array<std::pair<const char*, std::string*>, 5> files_of(Credentials& credentials) {
  return {{{"secret", &credentials.secret},
           {"ca.pem", &credentials.authority.certificate},
           {"ca.key", &credentials.authority.key},
           {"client.pem", &credentials.client.certificate},
           {"client.key", &credentials.client.key}}};
}

Result<> generate_into(const fs::path& folder) {
  std::string secret(secret_bytes, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), secret_bytes) != 1) {
    return failure("cannot draw a random secret");
  }
  const Result<Identity> authority = make_authority();
  PLUCK_TRY(authority);
  const Result<Identity> client = issue_identity(*authority, {});
  PLUCK_TRY(client);
  Credentials credentials{absl::BytesToHexString(secret) + "\n", *authority, *client};
  for (const auto& [name, text] : files_of(credentials)) {
    PLUCK_TRY(write_private_file(folder / name, *text));
  }
  return {};
}

/// Syncing a file does not sync its name. A filesystem that cannot sync a folder says EINVAL.
Result<> sync_names_in(const fs::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int cause = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  ::close(descriptor);
  if (cause != 0 && cause != EINVAL) {
    return failure("cannot sync {}: {}", folder.native(), std::strerror(cause));
  }
  return {};
}

Result<> publish(const fs::path& draft, const fs::path& folder) {
  PLUCK_TRY(sync_names_in(draft));
  const bool settled = ::rename(draft.c_str(), folder.c_str()) == 0 || errno == ENOTEMPTY || errno == EEXIST;
  if (!settled) {
    return failure("cannot create {}: {}", folder.native(), std::strerror(errno));
  }
  return sync_names_in(folder.parent_path());
}

}  // namespace

fs::path credentials_dir(const Config& config) {
  return config.dir / "credentials";
}

Result<> ensure_credentials(const Config& config) {
  const fs::path folder = credentials_dir(config);
  std::error_code ignored;
  fs::create_directories(config.dir, ignored);
  PLUCK_TRY(check_not_squatted(folder).map_error([](Error error) {
    error.message += ", so the cluster's credentials are not safe there";
    return error;
  }));
  if (fs::exists(folder / "secret", ignored)) {
    return {};
  }
  std::string draft = config.dir / ".credentials-XXXXXX";
  if (::mkdtemp(draft.data()) == nullptr) {
    return failure("cannot create {}: {}", folder.native(), std::strerror(errno));
  }
  Result<> made = generate_into(draft).and_then([&] { return publish(draft, folder); });
  fs::remove_all(draft, ignored);
  return made;
}

Result<Credentials> load_credentials(const Config& config) {
  const fs::path folder = credentials_dir(config);
  Credentials credentials;
  for (const auto& [name, text] : files_of(credentials)) {
    const std::ifstream file(folder / name);
    if (!file) {
      const int error = errno;
      return failure(
          "cannot read the cluster's credentials, {}: {}. {}", (folder / name).native(), std::strerror(error),
          error == EACCES ? "Run the command as the user who owns that folder"
                          : "`pluck up` makes that folder, and every other host needs a copy of it");
    }
    std::ostringstream contents;
    contents << file.rdbuf();
    *text = contents.str();
  }
  absl::StripAsciiWhitespace(&credentials.secret);
  if (credentials.secret.size() != 2 * secret_bytes) {
    return failure("{} is damaged: it should hold {} hexadecimal digits", (folder / "secret").native(),
                   2 * secret_bytes);
  }
  return credentials;
}

Result<> write_private_file(const fs::path& path, std::string_view text) {
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (file < 0) {
    return failure("cannot create {}: {}", path.native(), std::strerror(errno));
  }
  errno = ENOSPC;  // The cause of a short write, which sets no error of its own.
  const bool written = ::write(file, text.data(), text.size()) == std::ssize(text) && ::fsync(file) == 0;
  const int cause = errno;
  ::close(file);
  if (!written) {
    return failure("cannot write {}: {}", path.native(), std::strerror(cause));
  }
  return {};
}

}  // namespace pluck
