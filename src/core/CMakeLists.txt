pluck_library(core Boost::headers absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
              absl::strings fmt::fmt spdlog::spdlog tl::expected PkgConfig::isal Threads::Threads)
