pluck_library(client pluck_records)
