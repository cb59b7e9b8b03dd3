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
  pluck_launch
  pluck_link
  pluck_monitor
  pluck_play
  pluck_readout
  pluck_storage
  pluck_trigger
  pluck_verify
)
set_source_files_properties(command_line.cpp PROPERTIES COMPILE_DEFINITIONS PLUCK_VERSION="${PROJECT_VERSION}")
