#pragma once

namespace pluck {

/// Tells systemd that the service has started, if it is waiting for that. See sd_notify(3).
void notify_systemd();

}  // namespace pluck
