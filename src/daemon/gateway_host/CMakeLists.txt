find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
viewcast_add_module(gateway_host
  DEPENDS viewcast_data_tracks viewcast_forest viewcast_gateway_context viewcast_privacy
          viewcast_clock viewcast_base viewcast_config viewcast_files viewcast_gateway viewcast_gateway_web viewcast_http
          viewcast_link viewcast_log viewcast_runtime viewcast_security viewcast_session viewcast_time_source
          viewcast_monitoring viewcast_wire nlohmann_json::nlohmann_json PkgConfig::xxhash
  TEST_DEPENDS viewcast_simulated_security)
