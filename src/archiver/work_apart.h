// A command's work in the archive's folders, done by a worker process so that the command can always end.
#pragma once

#include <functional>
#include <optional>

#include "core/bytes.h"
#include "core/units.h"

namespace pluck {

struct WorkApart {
  using Tell = std::function<void(const Bytes& news)>;

  /// It runs in a copy of this process, which must have no other threads.
  std::function<Result<Bytes>(const Tell&)> work;
  /// For so long the worker may neither tell anything nor move a byte in a folder.
  Duration patience{};
  /// Gets the latest of what it has told, a few times a second.
  Tell on_news = [](const Bytes&) {};
  /// Gets what it has written to its standard error.
  std::function<void(std::string_view)> on_output = [](std::string_view) {};

  Result<Bytes> run() const;
};

}  // namespace pluck
