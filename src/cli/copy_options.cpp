#include "cli/copy_options.h"

#include <charconv>
#include <cmath>

#include "core/wording.h"

namespace pluck {
namespace {

constexpr double min_file_bytes = 1e6;
constexpr double max_file_bytes = 1e15;

/// CLI11 knows the units, but takes only whole numbers of them.
std::optional<double> bytes_in(const std::string& size) {
  double count = 0;
  const auto [unit, error] = std::from_chars(size.data(), size.data() + size.size(), count);
  try {
    std::string one = fmt::format("1{}", unit);
    CLI::AsSizeValue(true)(one);
    return error == std::errc() ? std::optional(count * std::stod(one)) : std::nullopt;
  } catch (const CLI::ValidationError&) {
    return std::nullopt;
  }
}

}  // namespace

Result<> check_is_no_file(const std::string& name, const std::filesystem::path& folder) {
  std::error_code ignored;
  return folder.empty() || (exists(folder, ignored) && !is_directory(folder, ignored))
             ? bad_input("{}: {:?} is not a folder", name, folder.native())
             : Result<>();
}

CLI::Option* add_unvisited_folder(CLI::App& command, const std::string& name, std::filesystem::path& folder,
                                  const std::string& purpose) {
  const auto take = [&folder](const std::string& text) { folder = text; };
  return command.add_option_function<std::string>(name, take, purpose)->required()->type_name("DIR");
}

void add_folder(CLI::App& command, const std::string& name, std::filesystem::path& folder,
                const std::string& purpose) {
  add_unvisited_folder(command, name, folder, purpose)->each([name](const std::string& text) {
    if (const Result<> checked = check_is_no_file(name, text); !checked) {
      throw CLI::ValidationError(checked.error().message.substr(name.size() + 2));  // CLI11 adds the name.
    }
  });
}

uint64_t parse_file_size(const std::string& text) {
  if (const std::optional<double> bytes = bytes_in(text);
      bytes && *bytes >= min_file_bytes && *bytes <= max_file_bytes) {
    return std::llround(*bytes);
  }
  throw CLI::ValidationError(
      "--file-size", fmt::format("{:?} is not a size from 1MB to 1PB, such as 1.5GB or 512MiB", text));
}

void ProgressReport::show(std::string_view verb, uint64_t records, uint64_t bytes, std::string_view of_what) {
  const Instant now = std::chrono::steady_clock::now();
  if (now - shown_at_ < (is_terminal_ ? 200ms : 5s)) {
    return;
  }
  shown_at_ = now;
  const std::string text = fmt::format("{}: {} records, {:.0f} MB{}, {:.0f} s", verb, records,
                                       megabytes(bytes), of_what, seconds(now - began_));
  if (is_terminal_) {
    line_.show(text);
  } else {
    fmt::print(stderr, "{}\n", text);
  }
}

}  // namespace pluck
