find_library(ISAL_LIBRARY isal REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)
viewcast_add_module(recording
  DEPENDS viewcast_audio viewcast_base viewcast_client viewcast_config viewcast_files viewcast_log viewcast_osc viewcast_rgbd
          viewcast_security viewcast_runtime viewcast_stream_io viewcast_view viewcast_viewer viewcast_wire ${ISAL_LIBRARY} ${ZSTD_LIBRARY}
  TEST_DEPENDS viewcast_link viewcast_security)
