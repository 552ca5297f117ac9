viewcast_add_module(osc_bridge
  DEPENDS viewcast_audio viewcast_base viewcast_client viewcast_files viewcast_log viewcast_music viewcast_osc
          viewcast_runtime viewcast_stream_io viewcast_takes)
