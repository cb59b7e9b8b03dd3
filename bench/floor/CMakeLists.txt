foreach(part host leader)
  add_executable(bench-floor-${part} ${part}.cpp)
  target_link_libraries(bench-floor-${part} PRIVATE Threads::Threads)
endforeach()
