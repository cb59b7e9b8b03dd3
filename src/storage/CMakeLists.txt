pluck_library(storage pluck_blob absl::strings)
