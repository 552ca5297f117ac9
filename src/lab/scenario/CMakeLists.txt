find_package(nlohmann_json REQUIRED)
viewcast_add_module(scenario
  DEPENDS viewcast_gateway_context
          viewcast_base viewcast_baselines viewcast_edge viewcast_files viewcast_gateway viewcast_history viewcast_view viewcast_wire
          nlohmann_json::nlohmann_json)
