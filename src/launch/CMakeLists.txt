pluck_library(launch pluck_config pluck_client pluck_etcd pluck_hits pluck_link pluck_logbook pluck_note pluck_output pluck_ring pluck_storage absl::cleanup absl::strings)
