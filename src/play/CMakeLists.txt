find_package(simdjson REQUIRED)
pluck_library(play pluck_client pluck_output simdjson::simdjson)
