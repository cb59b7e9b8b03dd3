# The C++ library for other projects: find_package(Pluck) gives Pluck::client and Pluck::ring.
include(CMakePackageConfigHelpers)

set(public_parts archive blob client config core format log logbook net recall records ring)

# Other projects include <pluck/core/config.h>, which cannot be mistaken for a header of their own.
set(include_dir ${PROJECT_BINARY_DIR}/include)
foreach(part IN LISTS public_parts)
  file(GLOB headers RELATIVE ${PROJECT_SOURCE_DIR}/src CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${part}/*.h)
  list(FILTER headers EXCLUDE REGEX _json.h$)  # They need nlohmann's library, and no other header needs them.
  file(MAKE_DIRECTORY ${include_dir}/pluck/${part})
  foreach(header IN LISTS headers)
    set(original ${PROJECT_SOURCE_DIR}/src/${header})
    set(copy ${include_dir}/pluck/${header})
    add_custom_command(OUTPUT ${copy} DEPENDS ${original} COMMENT "" VERBATIM
                       COMMAND sed -n -e [[s|^#include "|&pluck/|]] -e "w ${copy}" ${original})
    list(APPEND copies ${copy})
    install(FILES ${copy} DESTINATION include/pluck/${part})
  endforeach()
  install(TARGETS pluck_${part} EXPORT PluckTargets DESTINATION lib/pluck)
endforeach()
add_custom_target(pluck_headers ALL DEPENDS ${copies})

foreach(name client ring)
  add_library(public_${name} INTERFACE)
  add_library(Pluck::${name} ALIAS public_${name})
  add_dependencies(public_${name} pluck_headers)
  set_target_properties(public_${name} PROPERTIES EXPORT_NAME ${name})
  target_link_libraries(public_${name} INTERFACE pluck_${name} pluck_config)
  target_compile_features(public_${name} INTERFACE cxx_std_20)
  target_include_directories(public_${name} INTERFACE $<BUILD_INTERFACE:${include_dir}> $<INSTALL_INTERFACE:include>)
  install(TARGETS public_${name} EXPORT PluckTargets)
endforeach()

write_basic_package_version_file(PluckConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT PluckTargets NAMESPACE Pluck:: DESTINATION lib/cmake/Pluck)
install(FILES PluckConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/PluckConfigVersion.cmake DESTINATION lib/cmake/Pluck)
