# A script that each build runs. It writes the header OUTPUT, which names VERSION and the commit of SOURCE.
cmake_minimum_required(VERSION 3.25)

# `git archive` puts the commit into this file.
file(READ "${SOURCE}/cmake/commit.txt" commit)
if(EXISTS "${SOURCE}/.git")
  execute_process(COMMAND git describe --always --abbrev=40 --dirty=-modified --exclude=*
                  WORKING_DIRECTORY "${SOURCE}" OUTPUT_VARIABLE commit ERROR_QUIET)
endif()
if(commit MATCHES "^([0-9a-f]+)(-modified)?")
  string(SUBSTRING "${CMAKE_MATCH_1}" 0 8 commit)
  string(APPEND commit "${CMAKE_MATCH_2}")
else()
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT "${OUTPUT}" CONTENT "#define PLUCK_VERSION \"@VERSION@ (commit @commit@)\"\n" @ONLY)
