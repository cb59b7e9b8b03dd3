find_package(prometheus-cpp CONFIG REQUIRED)
set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS url)
pluck_library(monitor pluck_note pluck_client pluck_logbook pluck_net pluck_output pluck_verify prometheus-cpp::core Boost::url absl::strings absl::time)
# GCC 12 takes Asio's allocator of coroutine frames for a mismatch, if it inlines just half of it.
set_source_files_properties(site.cpp PROPERTIES COMPILE_OPTIONS -Wno-mismatched-new-delete)

file(GLOB assets CONFIGURE_DEPENDS web/*.html web/*.css web/*.js web/*.svg)
list(FILTER assets EXCLUDE REGEX "/\\.[^/]*$")
add_custom_command(
  OUTPUT assets.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${assets}" -DOUTPUT=assets.cpp -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  DEPENDS ${assets} embed.cmake
  VERBATIM)
target_sources(pluck_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cpp)
