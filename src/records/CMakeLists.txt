pluck_library(records pluck_log absl::time)
