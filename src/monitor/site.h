#pragma once

#include <boost/asio/thread_pool.hpp>

#include "monitor/client_calls.h"
#include "monitor/http_server.h"
#include "monitor/monitor.h"

namespace pluck {

/// Answers the web page's requests, on the monitor's thread.
///
/// The page's own files are the same for every cluster, and are all that is served without the token. Calls
/// that wait for the cluster run on threads of their own, which share nothing but the configuration, so
/// neither a search nor a slow stop holds up the status.
class Site {
 public:
  Site(const Config& config, const Monitor& monitor, std::string token);

  Async<HttpResponse> answer(HttpRequest request);

 private:
  /// One thread, and a bounded queue for it.
  struct Worker {
    size_t room = 0;
    asio::thread_pool thread{1};
  };

  HttpResponse show_status(bool as_metrics) const;
  HttpResponse show_history(Parameters& parameters) const;
  /// Reads take turns, so each that waited for a leader would hold up all that follow.
  Result<ClientJob> if_readable(Result<ClientJob> job) const;
  using Job = std::function<Result<nlohmann::json>()>;
  Job with_peek_client(PeekJob job);
  Async<HttpResponse> call(Worker& worker, Result<ClientJob> job);
  Async<HttpResponse> run(Worker& worker, Result<Job> job);

  const Config& config_;
  const Monitor& monitor_;
  std::string token_;
  std::unique_ptr<PeekClient> peek_client_;  ///< For the thread of `peeking_`, from its first job on.
  Worker reading_{.room = 8};
  Worker peeking_{.room = 8};
  Worker inquiring_{.room = 8};
  Worker control_{.room = 1};  ///< A command that waited its turn might take effect when nobody expects it.
};

}  // namespace pluck
