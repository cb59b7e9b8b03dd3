file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(pluck ${sources})
target_link_libraries(pluck PRIVATE
  pluck_archiver
  pluck_bench
  pluck_builder
  pluck_check
  pluck_config
  pluck_etcd
  pluck_explain
  pluck_export
  pluck_hits
  pluck_launch
  pluck_link
  pluck_monitor
  pluck_play
  pluck_readout
  pluck_self_trigger
  pluck_storage
  pluck_trigger
  pluck_verify
)
# Each start would otherwise relocate millions of the sanitizers' pointers, and the tests start it thousands of times.
if(PLUCK_SANITIZE)
  target_link_options(pluck PRIVATE -no-pie)
endif()

# The header is written at each build, and now too, since the linter reads it before anything is built.
set(version_header ${CMAKE_CURRENT_BINARY_DIR}/generated/built_version.h)
set(write_version ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR} -DVERSION=${PROJECT_VERSION}
    -DOUTPUT=${version_header} -P ${PROJECT_SOURCE_DIR}/cmake/version.cmake)
execute_process(COMMAND ${write_version} COMMAND_ERROR_IS_FATAL ANY)
add_custom_target(pluck_version COMMAND ${write_version} BYPRODUCTS ${version_header} VERBATIM)
add_dependencies(pluck pluck_version)
set_source_files_properties(version.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR}/generated)
