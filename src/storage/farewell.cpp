#include "storage/farewell.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "core/files.h"
#include "core/private_folder.h"
#include "format/envelope.h"

namespace pluck {

Farewell::Farewell(std::string_view node, EraId era, const std::filesystem::path& parent)
    : path_(parent / fmt::format("pluck-farewells-{}", geteuid()) /
            fmt::format("{:016x}-{}", era.value, node)) {}

Result<> Farewell::write(LogPlace acknowledged) const {
  PLUCK_TRY(make_private_folder(path_.parent_path()));
  PLUCK_TRY(replace_file(path_, in_envelope(acknowledged).text()));
  PLUCK_TRY(sync_path(path_.parent_path().parent_path()));
  spdlog::warn("the folders are gone; page {} is noted in {}", acknowledged.page, path_.native());
  return {};
}

std::optional<LogPlace> Farewell::read() const {
  constexpr size_t most_bytes = 512;
  const std::string text = check_private_folder(path_.parent_path())
                               .and_then([this] { return read_if_there(path_, most_bytes); })
                               .value_or("");
  return open_envelope<LogPlace>(std::as_bytes(std::span(text)));
}

}  // namespace pluck
