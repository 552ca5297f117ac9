find_package(PkgConfig REQUIRED)
pkg_check_modules(music_libraries REQUIRED IMPORTED_TARGET GLOBAL libmpg123 ogg sndfile soxr)
find_library(UNISTRING_LIBRARY unistring REQUIRED)
viewcast_add_module(music
  DEPENDS viewcast_audio viewcast_base viewcast_client viewcast_files viewcast_log viewcast_osc viewcast_runtime
          viewcast_stream_io PkgConfig::music_libraries ${UNISTRING_LIBRARY})
