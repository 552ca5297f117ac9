find_package(PkgConfig REQUIRED)
pkg_check_modules(music_libraries REQUIRED IMPORTED_TARGET GLOBAL libavformat libswresample soxr)
if(VIEWCAST_BUILD_TESTS)
  pkg_check_modules(sndfile REQUIRED IMPORTED_TARGET GLOBAL sndfile)
endif()
find_library(UNISTRING_LIBRARY unistring REQUIRED)
viewcast_add_module(music
  DEPENDS viewcast_audio viewcast_base viewcast_client viewcast_files viewcast_log viewcast_media viewcast_osc viewcast_runtime
          viewcast_stream_io PkgConfig::music_libraries ${UNISTRING_LIBRARY}
  TEST_DEPENDS PkgConfig::sndfile)
