pluck_library(log pluck_blob)
target_link_libraries(pluck_log PRIVATE $<BUILD_INTERFACE:PkgConfig::xxhash>) # Only its header is used.
