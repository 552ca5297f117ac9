find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

viewcast_add_module(monitoring
  DEPENDS viewcast_forwarding viewcast_gateway_context
          viewcast_base viewcast_clock viewcast_config viewcast_gateway viewcast_http viewcast_log viewcast_runtime viewcast_session
          viewcast_viewer viewcast_wire nlohmann_json::nlohmann_json PkgConfig::prometheus
  TEST_DEPENDS viewcast_scenario viewcast_simulator viewcast_track_workload)
