# The package's copyright file. The program contains code from static and header-only libraries, whose licences ask
# that their notices go with it (Boost's does not). They are taken from the Debian packages that it is built from.
set(compiled_in
    libabsl-dev libaec-dev libcli11-dev libexpected-dev libfmt-dev libhdf5-dev libhwy-dev librandom123-dev
    libsimdjson-dev libspdlog-dev libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev pybind11-dev zlib1g-dev)

set(copyright ${CMAKE_CURRENT_BINARY_DIR}/copyright)
file(WRITE ${copyright} "Pluck's own source states no licence.

This package also contains code from the libraries below, HDF5 among them, which are linked statically or
compiled in from their headers. Each notice is that of the Debian package named above it.\n")
foreach(package IN LISTS compiled_in)
  set(notice "Its notice was not on the machine that built this package.\n")
  if(EXISTS /usr/share/doc/${package}/copyright)
    file(READ /usr/share/doc/${package}/copyright notice)
  endif()
  file(APPEND ${copyright} "\n======== ${package} ========\n\n${notice}")
endforeach()
install(FILES ${copyright} DESTINATION share/doc/pluck)
