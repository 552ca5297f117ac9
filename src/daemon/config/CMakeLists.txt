find_package(tomlplusplus REQUIRED)
viewcast_add_module(config
  DEPENDS viewcast_gateway_context
          viewcast_base viewcast_files viewcast_gateway viewcast_runtime viewcast_time_source viewcast_view viewcast_wire
          tomlplusplus::tomlplusplus)
