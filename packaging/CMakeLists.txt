# What `cmake --install` and the Debian package hold. src/python installs the Python package.
include(library.cmake)

add_custom_target(installed)
add_dependencies(installed pluck pluck_python pluck_headers)

install(TARGETS pluck DESTINATION bin)
install(DIRECTORY ../docs ../examples ../journal ../prometheus DESTINATION share/doc/pluck)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/pluck OPTIONAL)

# These have absolute paths, so only the Debian package has them.
install(FILES pluck.toml DESTINATION /etc/pluck COMPONENT system EXCLUDE_FROM_ALL)
install(DIRECTORY systemd/ DESTINATION /lib/systemd/system COMPONENT system EXCLUDE_FROM_ALL)
install(FILES 30-pluck.conf DESTINATION /usr/lib/sysctl.d COMPONENT system EXCLUDE_FROM_ALL)
install(FILES tmpfiles/pluck.conf DESTINATION /usr/lib/tmpfiles.d COMPONENT system EXCLUDE_FROM_ALL)

include(copyright.cmake)
include(debian.cmake)
