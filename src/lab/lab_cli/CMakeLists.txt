viewcast_add_program(viewcast-lab
  DEPENDS viewcast_base viewcast_baselines viewcast_checker viewcast_cli viewcast_command_line viewcast_edge_host
          viewcast_fault_search viewcast_files viewcast_gateway_host viewcast_history viewcast_monitoring viewcast_planner viewcast_report viewcast_scenario
          viewcast_simulator viewcast_testbed viewcast_volumetric)
add_dependencies(viewcast-lab viewcast)
