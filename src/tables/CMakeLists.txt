# HDF5 is linked statically: its shared library would load some thirty others into every node process.
find_path(HDF5_INCLUDE hdf5.h PATH_SUFFIXES hdf5/serial REQUIRED)
foreach(archive hdf5_serial sz aec z)
  find_library(ARCHIVE_${archive} lib${archive}.a REQUIRED)
  list(APPEND hdf5_archives ${ARCHIVE_${archive}})
endforeach()
pluck_library(tables pluck_client ${hdf5_archives} ${CMAKE_DL_LIBS})
target_include_directories(pluck_tables SYSTEM PUBLIC ${HDF5_INCLUDE})
