viewcast_add_module(edge_host
  DEPENDS viewcast_base viewcast_config viewcast_edge viewcast_files viewcast_gateway_web viewcast_http viewcast_last_hop
          viewcast_log viewcast_monitoring viewcast_runtime viewcast_security viewcast_session viewcast_tickets
          viewcast_viewer_hub viewcast_wire)
