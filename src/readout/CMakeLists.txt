pluck_library(readout pluck_note pluck_ring pluck_net)
