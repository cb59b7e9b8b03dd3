#include "monitor/site.h"

#include <boost/asio/co_spawn.hpp>
#include <ranges>

#include "monitor/access.h"
#include "monitor/assets.h"
#include "monitor/metrics.h"
#include "monitor/overview.h"
#include "output/json.h"

namespace pluck {
namespace {

using Json = nlohmann::json;

constexpr Duration leader_patience = 10s;

HttpResponse json_response(const Json& json, unsigned status = 200) {
  return {status, "application/json", json_text(json)};
}

HttpResponse refusal(unsigned status, const std::string& message) {
  return json_response({{"error", message}}, status);
}

HttpResponse refusal(const Error& error) {
  return refusal(error.kind == Error::Kind::bad_input ? 400 : 409, error.message);
}

std::optional<HttpResponse> find_asset(const std::string& path) {
  static const std::map<std::filesystem::path, std::string> types{{".html", "text/html; charset=utf-8"},
                                                                  {".css", "text/css; charset=utf-8"},
                                                                  {".js", "text/javascript; charset=utf-8"},
                                                                  {".svg", "image/svg+xml"}};
  for (const WebAsset& asset : web_assets()) {
    if (fmt::format("/{}", asset.name) == (path == "/" ? "/index.html" : path)) {
      return HttpResponse{200, types.at(std::filesystem::path(asset.name).extension()),
                          std::string(asset.text)};
    }
  }
  return std::nullopt;
}

Async<HttpResponse> run_job(std::function<Result<Json>()> job) {
  const Result<Json> result = job();
  co_return result ? json_response(*result, result->contains("error") ? 409 : 200) : refusal(result.error());
}

}  // namespace

Site::Site(const Config& config, const Monitor& monitor, std::string token)
    : config_(config), monitor_(monitor), token_(std::move(token)) {}

Async<HttpResponse> Site::answer(HttpRequest request) {
  Result<Parameters> parameters = Parameters::parse(request.target, config_.links.clock_offset);
  if (!parameters) {
    co_return refusal(parameters.error());
  }
  if (std::optional<HttpResponse> asset = find_asset(parameters->path()); asset && request.method == "GET") {
    co_return std::move(*asset);
  }
  if (!is_authorized(request.authorization, token_)) {
    co_return refusal(401, "this needs the cluster's token, which `pluck monitor` prints");
  }
  const std::string route = request.method + " " + parameters->path();
  if (route == "GET /metrics" || route == "GET /api/overview") {
    co_return show_status(route == "GET /metrics");
  }
  if (route == "GET /api/history") {
    co_return show_history(*parameters);
  }
  if (route == "GET /api/runs") {
    co_return co_await call(reading_, if_readable(prepare_run_list(*parameters)));
  }
  if (route == "GET /api/records") {
    co_return co_await call(reading_, if_readable(prepare_search(*parameters)));
  }
  if (route == "GET /api/picture") {
    co_return co_await call(reading_, if_readable(prepare_picture(*parameters)));
  }
  if (route == "GET /api/peek") {
    Result<Job> job = prepare_peek(*parameters, config_.detector).map([this](PeekJob peek) {
      return with_peek_client(std::move(peek));
    });
    co_return co_await run(peeking_, std::move(job));
  }
  if (route == "GET /api/channels") {
    co_return co_await run(inquiring_, prepare_channels(*parameters, config_));
  }
  if (route == "POST /api/run") {
    co_return co_await call(control_, prepare_control(*parameters));
  }
  co_return refusal(404, "there is nothing here for this method and path");
}

HttpResponse Site::show_status(bool as_metrics) const {
  const std::optional<ClusterStatus>& status = monitor_.status();
  if (!status) {
    return refusal(503, "the monitor has only just started");
  }
  if (as_metrics) {
    return {200, "text/plain; version=0.0.4; charset=utf-8", prometheus_text(*status, config_)};
  }
  Json overview = overview_json(*status, monitor_.trends(), config_);
  overview["steady_ms"] = steady_ms();
  overview["logbook_changes"] = monitor_.logbook().changes();
  return json_response(overview);
}

HttpResponse Site::show_history(Parameters& parameters) const {
  const auto most = static_cast<size_t>(parameters.required("most", 1, max_logbook_entries));
  if (const Result<>& checked = parameters.check(); !checked) {
    return refusal(checked.error());
  }
  const std::vector<LogbookEntry> all = monitor_.logbook().entries();
  Json newest_first = Json::array();
  for (const LogbookEntry& entry : all | std::views::reverse | std::views::take(most)) {
    const std::optional<Duration> lasted = entry.lasted();
    newest_first.push_back(
        {{"kind", entry.kind},
         {"severity", entry.severity},
         {"text", entry.text},
         {"raised", fmt::to_string(nanoseconds(entry.raised))},
         {"cleared", entry.cleared ? Json(fmt::to_string(nanoseconds(*entry.cleared))) : Json()},
         {"length_s", lasted ? Json(seconds(*lasted)) : Json()},
         {"times", entry.times}});
  }
  return json_response({{"entries", std::move(newest_first)}, {"all", all.size()}});
}

Result<ClientJob> Site::if_readable(Result<ClientJob> job) const {
  const std::optional<ClusterStatus>& status = monitor_.status();
  if (job && status && !status->leader && !(status->trigger && status->trigger->unknown_end) &&
      !is_leader_unheard(*status, config_)) {
    return failure("what has been saved is not known while no trigger node leads");
  }
  return job;
}

Site::Job Site::with_peek_client(PeekJob job) {
  return [this, job = std::move(job)]() -> Result<Json> {
    if (!peek_client_) {
      Result<std::unique_ptr<PeekClient>> client = PeekClient::start(config_);
      PLUCK_TRY(client);
      peek_client_ = std::move(*client);
    }
    return job(*peek_client_);
  };
}

/// A new client each time: an idle one would leave the leader's heartbeats unread.
Async<HttpResponse> Site::call(Worker& worker, Result<ClientJob> job) {
  return run(worker, std::move(job).map([this](ClientJob each) -> Job {
    return [this, each = std::move(each)] {
      return Client::connect(config_, leader_patience).and_then([&](const auto& client) {
        return each(*client);
      });
    };
  }));
}

Async<HttpResponse> Site::run(Worker& worker, Result<Job> job) {
  if (!job) {
    co_return refusal(job.error());
  }
  if (worker.room == 0) {
    co_return refusal(503, &worker == &control_
                               ? "another command is under way; see first what that does"
                               : "the monitor is still working on earlier requests; try again shortly");
  }
  --worker.room;
  HttpResponse response =
      co_await asio::co_spawn(worker.thread, run_job(std::move(*job)), asio::use_awaitable);
  ++worker.room;
  co_return response;
}

}  // namespace pluck
