pluck_library(link pluck_net pluck_ring)
