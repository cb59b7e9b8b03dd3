pluck_library(recall pluck_archive)
