find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED GLOBAL)
pluck_library(output pluck_records nlohmann_json::nlohmann_json OpenSSL::Crypto)
