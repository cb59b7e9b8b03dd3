set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME pluck)
set(CPACK_PACKAGE_CONTACT "Pluck maintainers <maintainers@pluck.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "selective-readout event builder for a wire detector")
set(CPACK_PACKAGE_DESCRIPTION "Pluck turns each trigger decision into one exact, saved record. This package
has the program, its systemd units, and the client libraries for C++ and Python.")
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} Pluck ALL / ${PROJECT_BINARY_DIR} Pluck system /)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_STRIP_FILES ON)

get_target_property(python pluck_python PYTHON_VERSION)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4), python3, python${python}, python3-numpy")
# What find_package(Pluck) looks for.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "libabsl-dev, libboost1.81-dev, libexpected-dev, libfmt-dev, libisal-dev, \
libspdlog-dev, libssl-dev, pkgconf")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "cmake, g++, prometheus")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

include(CPack)
