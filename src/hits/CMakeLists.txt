pluck_library(hits pluck_note pluck_net pluck_ring absl::cleanup)
find_path(HIGHWAY_INCLUDE hwy/highway.h REQUIRED)
target_include_directories(pluck_hits SYSTEM PRIVATE ${HIGHWAY_INCLUDE})
