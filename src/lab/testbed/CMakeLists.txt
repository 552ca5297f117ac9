viewcast_add_module(testbed
  DEPENDS viewcast_time_source viewcast_base viewcast_checker viewcast_config viewcast_edge viewcast_emulator viewcast_files viewcast_history viewcast_log
          viewcast_runtime viewcast_scenario viewcast_security viewcast_view viewcast_volumetric viewcast_wire viewcast_workload)
add_custom_command(OUTPUT demo_scenario.inc
  COMMAND ${CMAKE_COMMAND} -E echo_append "R\"json(" > demo_scenario.inc
  COMMAND ${CMAKE_COMMAND} -E cat ${PROJECT_SOURCE_DIR}/scenarios/studio_day.json >> demo_scenario.inc
  COMMAND ${CMAKE_COMMAND} -E echo ")json\"" >> demo_scenario.inc
  DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/studio_day.json VERBATIM)
target_sources(viewcast_testbed PRIVATE demo_scenario.inc)
target_include_directories(viewcast_testbed PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
if(TARGET testbed_tests)
  add_dependencies(testbed_tests viewcast-lab)
endif()
