pluck_library(verify pluck_client)
