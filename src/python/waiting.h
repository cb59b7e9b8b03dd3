// How calls from Python wait and fail: without the interpreter's lock, and looking for Ctrl-C now and then.
#pragma once

#include <functional>
#include <memory>
#include <stdexcept>

#include "client/source.h"

namespace pluck {

/// Becomes PluckError or BadInput in Python.
class Failure : public std::runtime_error {
 public:
  explicit Failure(const Error& error) : std::runtime_error(error.message), kind_(error.kind) {}
  Error::Kind kind() const { return kind_; }

 private:
  Error::Kind kind_;
};

template <class T>
T or_raise(Result<T> result) {
  if (!result) {
    throw Failure(result.error());
  }
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

/// What records are read from.
struct ReadTarget {
  virtual ~ReadTarget() = default;
  virtual Result<std::unique_ptr<Reader>> open() const = 0;
  /// As Source::clock_offset(). It throws what Python's signal handlers raise.
  virtual Duration clock_offset(std::optional<RunNumber> run) const = 0;
};

struct ArchiveTarget final : ReadTarget {
  explicit ArchiveTarget(ArchiveAddress where) : address(std::move(where)) {}
  Result<std::unique_ptr<Reader>> open() const override { return Archive::open(address); }
  Duration clock_offset(std::optional<RunNumber> run) const override;

  ArchiveAddress address;
};

/// A configuration, and how long to wait for a leader. Whatever refers to the former shares it.
struct Target final : ReadTarget {
  Target(Config loaded, Duration wait) : config(std::move(loaded)), patience(wait) {}
  Result<std::unique_ptr<Reader>> open() const override { return Client::connect(config, patience); }
  Duration clock_offset(std::optional<RunNumber> /*run*/) const override { return config.links.clock_offset; }

  Config config;
  Duration patience;
};
using SharedTarget = std::shared_ptr<Target>;

/// Lets other Python threads run for as long as it exists.
class Unlocked {
 public:
  Unlocked();
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;
  ~Unlocked();
};

// The rest is called without the interpreter's lock.

/// A client whose calls throw what Python's signal handlers raise.
std::unique_ptr<Client> interruptible_client(const Target& target);
std::unique_ptr<Reader> interruptible_reader(const ReadTarget& target);

/// Repeats `attempt`, which waits until a given moment at the latest, until it is true or the deadline has
/// come. It throws what Python's signal handlers raise.
bool wait_interruptibly(Instant deadline, const std::function<bool(Instant)>& attempt);

Instant deadline_after(Duration length);

}  // namespace pluck
