add_executable(piped_writer piped_writer.cpp)
target_link_libraries(piped_writer PRIVATE Pluck::ring)
