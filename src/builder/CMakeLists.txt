pluck_library(builder pluck_note pluck_blob pluck_ring)
