find_package(CLI11 REQUIRED)
add_executable(bench-building building.cpp dropping_builder.cpp)
target_link_libraries(bench-building PRIVATE pluck_builder pluck_config pluck_launch pluck_link pluck_readout
                      CLI11::CLI11)
add_executable(bench-sequencing sequencing.cpp)
target_link_libraries(bench-sequencing PRIVATE pluck_bench pluck_trigger CLI11::CLI11)
add_executable(bench-codec codec.cpp)
target_link_libraries(bench-codec PRIVATE pluck_format CLI11::CLI11)
add_executable(bench-waits waits.cpp)
target_include_directories(bench-waits PRIVATE ${PROJECT_SOURCE_DIR}/tests)
# Its own stand-ins for the codec come first.
target_link_options(bench-waits PRIVATE LINKER:--allow-multiple-definition)
target_link_libraries(bench-waits PRIVATE pluck_bench pluck_builder pluck_trigger CLI11::CLI11)
