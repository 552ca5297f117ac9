viewcast_add_program(viewcast
  DEPENDS viewcast_audio viewcast_base viewcast_calibration viewcast_command_line viewcast_config viewcast_doctor viewcast_edge_host
          viewcast_gateway_host
          viewcast_http viewcast_log viewcast_monitoring viewcast_music viewcast_osc_bridge viewcast_recording viewcast_runtime viewcast_security viewcast_session viewcast_space
          viewcast_stream_io viewcast_takes viewcast_tickets viewcast_view)
# It uses only the client of the module music, so that a gateway does not load FFmpeg's libraries.
target_link_options(viewcast PRIVATE LINKER:--as-needed)
add_dependencies(viewcast viewcast-music)
# viewcast-lab has these commands too, since every process of a testbed run is one of its subcommands.
add_library(viewcast_cli INTERFACE)
target_sources(viewcast_cli INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/gateway_command.cpp ${CMAKE_CURRENT_SOURCE_DIR}/edge_command.cpp)
