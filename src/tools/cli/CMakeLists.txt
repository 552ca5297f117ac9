viewcast_add_program(viewcast
  DEPENDS viewcast_audio viewcast_base viewcast_calibration viewcast_command_line viewcast_doctor viewcast_edge_host
          viewcast_gateway_host
          viewcast_http viewcast_log viewcast_monitoring viewcast_music viewcast_osc_bridge viewcast_recording viewcast_runtime viewcast_security viewcast_session viewcast_space
          viewcast_stream_io viewcast_takes viewcast_tickets viewcast_view)
