viewcast_add_module(gateway
  DEPENDS viewcast_base viewcast_clock viewcast_data_tracks viewcast_edge_feed
          viewcast_failover viewcast_forest viewcast_forwarding viewcast_last_hop
          viewcast_gateway_context viewcast_keyframes viewcast_link viewcast_privacy viewcast_session viewcast_wire
  TEST_DEPENDS viewcast_simulated_security viewcast_simulator)
