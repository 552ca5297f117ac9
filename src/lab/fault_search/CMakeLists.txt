viewcast_add_module(fault_search
  DEPENDS viewcast_privacy
          viewcast_base viewcast_checker viewcast_edge viewcast_files viewcast_gateway viewcast_history viewcast_scenario
          viewcast_simulated_security viewcast_simulator viewcast_track_workload viewcast_wire)
