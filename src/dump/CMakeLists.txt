pluck_library(dump pluck_blob pluck_ring)
