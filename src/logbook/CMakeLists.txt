pluck_library(logbook pluck_net)
