find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED GLOBAL)
pluck_library(etcd pluck_note pluck_net OpenSSL::SSL nlohmann_json::nlohmann_json)
