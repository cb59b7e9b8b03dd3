pluck_library(format pluck_core)
# Only its headers are used.
find_path(HIGHWAY_INCLUDE hwy/highway.h REQUIRED)
target_include_directories(pluck_format SYSTEM PRIVATE ${HIGHWAY_INCLUDE})
