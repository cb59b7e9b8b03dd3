#pragma once

#include <memory>

#include "launch/host.h"

namespace pluck {

/// Gets the accepted triggers saved before a host's nodes end, and its rings with them. It stops the run, or
/// leaves it open and has the host's modules closed for as long as this object lives.
class WindDown {
 public:
  /// `host` must outlive it.
  WindDown(const Host& host, bool stop_run);
  ~WindDown();

  /// Fails if `limit` runs out while triggers would be left unsaved. A cluster that is too broken to answer,
  /// as when its other hosts are down already, is waited for only if this host has samples of such triggers.
  /// False if it has not answered.
  Result<bool> await(Duration limit);

 private:
  class Request;

  const Host& host_;
  bool stop_run_;
  std::unique_ptr<Request> request_;
};

}  // namespace pluck
