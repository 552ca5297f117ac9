viewcast_add_module(edge
  DEPENDS viewcast_base viewcast_clock viewcast_edge_feed viewcast_last_hop viewcast_link viewcast_session
          viewcast_viewer viewcast_wire
  TEST_DEPENDS viewcast_simulated_security viewcast_simulator viewcast_track_workload)
