if(VIEWCAST_BUILD_PEER_BENCHMARKS)
  add_executable(zenoh_scenario zenoh_scenario.cpp ip_emulator.cpp)
  target_link_libraries(zenoh_scenario PRIVATE viewcast_child_processes viewcast_zenoh_session viewcast_network_model
                                               viewcast_runtime CLI11::CLI11)
endif()
