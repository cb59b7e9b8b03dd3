pluck_library(config pluck_format pluck_net absl::strings)
# toml++ is compiled into section.cpp, so that nodes load one shared library less.
target_compile_definitions(pluck_config PRIVATE TOML_HEADER_ONLY=0 TOML_EXCEPTIONS=0 TOML_ENABLE_FORMATTERS=0
                                                TOML_MAX_NESTED_VALUES=6)
