pluck_library(trigger pluck_client pluck_note pluck_log pluck_logbook pluck_etcd PkgConfig::xxhash)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp */*/*.cpp)
target_sources(pluck_trigger PRIVATE ${parts})
