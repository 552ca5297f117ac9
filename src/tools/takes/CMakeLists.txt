viewcast_add_module(takes
  DEPENDS viewcast_base viewcast_client viewcast_files viewcast_log viewcast_osc viewcast_recording viewcast_runtime
          viewcast_security viewcast_stream_io viewcast_wire)
