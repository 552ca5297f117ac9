viewcast_add_module(capture
  DEPENDS viewcast_base viewcast_client viewcast_config viewcast_depth_frames viewcast_files viewcast_log
          viewcast_marker_calibration viewcast_runtime viewcast_security viewcast_stream_io viewcast_wire)
