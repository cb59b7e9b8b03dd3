pluck_library(note pluck_net absl::cleanup)
