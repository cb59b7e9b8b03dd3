pluck_library(storage pluck_note pluck_blob absl::strings)
