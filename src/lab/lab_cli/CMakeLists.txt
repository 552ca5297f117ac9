viewcast_add_program(viewcast-lab
  DEPENDS viewcast_base viewcast_checker viewcast_command_line viewcast_edge_host viewcast_fault_search viewcast_files
          viewcast_gateway_host viewcast_history viewcast_monitoring viewcast_planner viewcast_report viewcast_scenario
          viewcast_simulator viewcast_testbed viewcast_volumetric)
# Every process of a testbed run is a subcommand of this executable.
target_sources(viewcast-lab PRIVATE ${PROJECT_SOURCE_DIR}/src/tools/cli/gateway_command.cpp
                                    ${PROJECT_SOURCE_DIR}/src/tools/cli/edge_command.cpp)
add_dependencies(viewcast-lab viewcast)
