find_package(Boost 1.74 REQUIRED)
find_package(nlohmann_json REQUIRED)

viewcast_add_module(planner
  DEPENDS viewcast_gateway_context
          viewcast_base viewcast_checker viewcast_files viewcast_gateway viewcast_scenario viewcast_simulator
          Boost::headers nlohmann_json::nlohmann_json
  TEST_DEPENDS viewcast_monitoring)
