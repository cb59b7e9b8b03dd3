pluck_library(readout pluck_note pluck_dump pluck_net)
