// The page's requests that need the cluster. Each is checked at once, and gives a job for a worker thread.
//
// Detector times are strings in the answers, because a browser would round them to doubles.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "client/client.h"
#include "client/peek_client.h"
#include "monitor/parameters.h"

namespace pluck {

using ClientJob = std::function<Result<nlohmann::json>(Client&)>;

Result<ClientJob> prepare_search(Parameters& parameters);
Result<ClientJob> prepare_run_list(Parameters& parameters);
Result<ClientJob> prepare_picture(Parameters& parameters);
/// A picture of the newest samples of a module or a link.
using PeekJob = std::function<Result<nlohmann::json>(PeekClient&)>;
Result<PeekJob> prepare_peek(Parameters& parameters, const Geometry& detector);
/// The figures of each channel of a module or a link. `config` must outlive the job.
Result<std::function<Result<nlohmann::json>()>> prepare_channels(Parameters& parameters,
                                                                 const Config& config);
/// The monitor's own clock, which the overview tells the page.
int64_t steady_ms();
/// It names the run that it means, so a page that is out of date cannot stop another one. It also says when
/// it was given, by steady_ms(), so that it cannot act when nobody expects it any more.
Result<ClientJob> prepare_control(Parameters& parameters);

}  // namespace pluck
