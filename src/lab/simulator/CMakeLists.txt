find_package(Threads REQUIRED)
viewcast_add_module(simulator
  DEPENDS viewcast_data_tracks viewcast_gateway_context
          viewcast_base viewcast_checker viewcast_client viewcast_clock viewcast_edge viewcast_files viewcast_gateway
          viewcast_history viewcast_network_model viewcast_runtime viewcast_scenario viewcast_security viewcast_session
          viewcast_simulated_security viewcast_wire viewcast_workload Threads::Threads)
