cmake_minimum_required(VERSION 3.25)
project(Pluck VERSION 0.2.1 LANGUAGES C CXX)

option(PLUCK_TESTS "Build the tests" ON)
option(PLUCK_WERROR "Treat warnings as errors" OFF)
set(PLUCK_SANITIZE "" CACHE STRING "Sanitizers, as given to -fsanitize=")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/library.cmake)

file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(PLUCK_TESTS)
  enable_testing()
  file(GLOB test_parts CONFIGURE_DEPENDS tests/*/CMakeLists.txt examples/ring_writer/CMakeLists.txt
       bench/CMakeLists.txt bench/floor/CMakeLists.txt)
endif()
foreach(part IN LISTS parts test_parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
add_subdirectory(packaging)
