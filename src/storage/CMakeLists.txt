pluck_library(storage pluck_note pluck_blob pluck_config absl::strings)
