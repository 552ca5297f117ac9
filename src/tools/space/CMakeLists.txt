find_package(nlohmann_json REQUIRED)

viewcast_add_module(space
  DEPENDS viewcast_base viewcast_config viewcast_files viewcast_gateway_web viewcast_http viewcast_runtime
          viewcast_security viewcast_session viewcast_tickets nlohmann_json::nlohmann_json)
