find_package(nlohmann_json REQUIRED)
pluck_library(archive pluck_records)
target_link_libraries(pluck_archive PRIVATE $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>)
