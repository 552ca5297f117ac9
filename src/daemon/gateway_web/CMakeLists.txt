find_package(nlohmann_json REQUIRED)

viewcast_add_module(gateway_web
  DEPENDS viewcast_base viewcast_config viewcast_data_tracks viewcast_gateway viewcast_gateway_context viewcast_http viewcast_last_hop
          viewcast_log viewcast_monitoring viewcast_runtime viewcast_security viewcast_session viewcast_viewer_hub
          viewcast_privacy nlohmann_json::nlohmann_json
  TEST_DEPENDS viewcast_browser_viewer)
