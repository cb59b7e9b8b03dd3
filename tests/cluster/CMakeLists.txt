add_executable(piped_writer piped_writer.cpp)
target_link_libraries(piped_writer PRIVATE Pluck::ring)

add_executable(piped_status piped_status.cpp)
target_link_libraries(piped_status PRIVATE Pluck::client)
