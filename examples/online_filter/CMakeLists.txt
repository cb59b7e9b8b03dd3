cmake_minimum_required(VERSION 3.25)
project(OnlineFilter LANGUAGES CXX)

find_package(Pluck 0.2 REQUIRED)

add_executable(online_filter online_filter.cpp)
target_link_libraries(online_filter PRIVATE Pluck::client)
