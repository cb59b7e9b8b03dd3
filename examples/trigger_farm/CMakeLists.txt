cmake_minimum_required(VERSION 3.25)
project(TriggerFarm LANGUAGES CXX)

find_package(Pluck 0.2 REQUIRED)

add_executable(trigger_farm trigger_farm.cpp)
target_link_libraries(trigger_farm PRIVATE Pluck::client)
