# Makes <build>/python an importable copy of python/, with the extension module in it.
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python that the package is built for")
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
set(PYBIND11_NOPYTHON ON)
find_package(pybind11 2.10 REQUIRED)

set(package ${PROJECT_BINARY_DIR}/python/pluck)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
Python3_add_library(pluck_python MODULE WITH_SOABI ${sources})
target_link_libraries(pluck_python PRIVATE pluck_client pluck_config pluck_output absl::cleanup pybind11::headers)
target_link_options(pluck_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(pluck_python PROPERTIES
  OUTPUT_NAME _native
  LIBRARY_OUTPUT_DIRECTORY ${package}
  CXX_VISIBILITY_PRESET hidden
  PYTHON_VERSION ${Python3_VERSION_MAJOR}.${Python3_VERSION_MINOR}
)

file(GLOB python_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/python/pluck/*.py*
     ${PROJECT_SOURCE_DIR}/python/pluck/py.typed)
file(MAKE_DIRECTORY ${package})
foreach(file IN LISTS python_files)
  cmake_path(GET file FILENAME name)
  file(CREATE_LINK ${file} ${package}/${name} SYMBOLIC)
endforeach()

install(TARGETS pluck_python DESTINATION lib/python3/dist-packages/pluck)
install(FILES ${python_files} DESTINATION lib/python3/dist-packages/pluck)
