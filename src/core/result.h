// Errors are for the outside world; PLUCK_CHECK is for bugs, and stays on in production.
#pragma once

#include <fmt/format.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace pluck {

struct Error {
  enum class Kind : uint8_t {
    failed,     ///< The operation did not succeed. Commands exit with 1.
    bad_input,  ///< The user must change what they gave. Commands exit with 2.
    lost        ///< Every storage node has said that it has no good copy of some data. Commands exit with 1.
  };
  Kind kind = Kind::failed;
  std::string message;
};

template <class T = void>
using Result = tl::expected<T, Error>;

template <class... Args>
tl::unexpected<Error> failure(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{Error::Kind::failed, fmt::format(format, std::forward<Args>(args)...)});
}

template <class... Args>
tl::unexpected<Error> bad_input(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{Error::Kind::bad_input, fmt::format(format, std::forward<Args>(args)...)});
}

template <class... Args>
tl::unexpected<Error> loss(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{Error::Kind::lost, fmt::format(format, std::forward<Args>(args)...)});
}

template <class T>
bool is_lost(const Result<T>& result) {
  return !result && result.error().kind == Error::Kind::lost;
}

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace pluck

#define PLUCK_CHECK(condition) ((condition) ? void() : ::pluck::check_failed(#condition, __FILE__, __LINE__))

/// Returns the error of `result` from the calling function, if it has one.
#define PLUCK_TRY(result)                  \
  if (auto&& tried_ = (result); !tried_) { \
    return tl::unexpected(tried_.error()); \
  }
