# Every build compiles the targets, so that they keep up with the product.
find_package(GTest REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fuzz_targets OBJECT ${sources})
target_link_libraries(fuzz_targets PUBLIC pluck_sim pluck_archive pluck_config pluck_etcd pluck_hits pluck_logbook pluck_output pluck_play pluck_verify GTest::gtest)

# They run only in a build that Clang instruments for libFuzzer, which `make fuzz` sets up.
if(NOT PLUCK_SANITIZE MATCHES fuzzer-no-link)
  return()
endif()
add_executable(fuzz)
target_link_libraries(fuzz PRIVATE fuzz_targets)
target_link_options(fuzz PRIVATE -fsanitize=fuzzer)

# Each target with its number of runs, which take about as long for each.
foreach(pass IN ITEMS frames:50000 handshake:50000 packets:20000 cluster:300 etcd:1000 page:50000 pack:50000
                      samples:50000 rice:3000 segment:5000 rings:10000 decision:500000 config:100000
                      manifest:20000 blob_file:1500 history:50000 note:100000 query:200000 dump:100000 hits:500)
  string(REPLACE : ";" pass ${pass})
  list(GET pass 0 target)
  list(GET pass 1 runs)
  add_test(NAME fuzz.${target}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:fuzz> ${target} -seed=1 -runs=${runs})
endforeach()
