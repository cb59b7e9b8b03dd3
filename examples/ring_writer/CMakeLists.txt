cmake_minimum_required(VERSION 3.25)
project(RingWriter LANGUAGES CXX)

# Pluck's own tests include this folder, and then have its libraries already.
if(PROJECT_IS_TOP_LEVEL)
  find_package(Pluck 0.2 REQUIRED)
endif()

add_executable(ring_writer ring_writer.cpp)
target_link_libraries(ring_writer PRIVATE Pluck::ring)
