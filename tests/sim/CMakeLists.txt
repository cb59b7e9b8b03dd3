find_package(CLI11 REQUIRED)
find_package(GTest REQUIRED)

pluck_library(sim pluck_archiver pluck_builder pluck_client pluck_hits pluck_link pluck_readout
              pluck_self_trigger pluck_storage pluck_trigger)
target_include_directories(pluck_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_source_files_properties(formats.cpp PROPERTIES COMPILE_DEFINITIONS
                            PLUCK_GOLDEN_FILES="${PROJECT_SOURCE_DIR}/tests/golden/files")

add_executable(simulate main/simulate.cpp)
target_link_libraries(simulate PRIVATE pluck_sim CLI11::CLI11)

file(GLOB scenarios CONFIGURE_DEPENDS scenarios/*.cpp)
add_executable(test_sim ${scenarios})
target_link_libraries(test_sim PRIVATE pluck_sim GTest::gmock GTest::gtest_main)

add_test(NAME mutator COMMAND /usr/bin/python3 -m pytest -q ${CMAKE_CURRENT_SOURCE_DIR}/mutator)

set(shard_seeds 125)
if(PLUCK_SANITIZE)
  set(shard_seeds 5)
  set(only_first_seed GTEST_FILTER=*/1)
endif()
pluck_sharded_test(sim.scenarios test_sim 6 ${only_first_seed})
foreach(shard RANGE 15)
  math(EXPR first "1 + ${shard} * ${shard_seeds}")
  add_test(NAME sim.seeds_from_${first} COMMAND simulate ${first} --count ${shard_seeds})
endforeach()
