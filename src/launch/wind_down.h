#pragma once

#include <memory>

#include "launch/host.h"
#include "launch/stored_claims.h"

namespace pluck {

/// Has the leader get the accepted triggers saved before a host's nodes end, and its rings with them. It
/// stops the run if it is to, and has the host's modules closed for as long as this object and that leader
/// last.
class WindDown {
 public:
  /// `host` must outlive it.
  WindDown(const Host& host, bool stop_run);
  ~WindDown();

  /// Fails if the leader still has unsaved triggers at the deadline. A cluster that is too broken to answer,
  /// as when its other hosts are down already, is given a few seconds, and then the result is false. It may
  /// be called again, and then asks again.
  Result<bool> await(Instant deadline);

  /// Why the last await() got no answer, if it got none.
  const std::optional<Error>& silence() const { return silence_; }
  SavedThrough saved() const;
  /// The modules of excluded links stay open. So once the readout nodes can promise nothing more, this must
  /// show that none of those links has been included again.
  Result<> check_exclusions() const;
  /// When the windows end of the dumps that it has heard of.
  Instant dumps_end() const;
  /// As describe_draining() puts it.
  std::optional<std::string> draining() const;

 private:
  class Request;

  const Host& host_;
  bool stop_run_;
  std::unique_ptr<Request> request_;
  std::optional<Error> silence_;
};

}  // namespace pluck
