pluck_library(format pluck_core)
# Only its headers are used.
find_path(HIGHWAY_INCLUDE hwy/highway.h REQUIRED)
target_include_directories(pluck_format SYSTEM PRIVATE ${HIGHWAY_INCLUDE})
if(PLUCK_SANITIZE MATCHES address)
  # With these checks its thousands of inlined temporaries take minutes to compile. Bounds are still checked.
  set_source_files_properties(rice_codec.cpp PROPERTIES COMPILE_OPTIONS
    "-fno-sanitize-address-use-after-scope;-fno-sanitize=null,alignment,pointer-overflow,object-size")
endif()
