find_package(PkgConfig REQUIRED)
pkg_check_modules(opus REQUIRED IMPORTED_TARGET GLOBAL opus)
pkg_check_modules(alsa REQUIRED IMPORTED_TARGET GLOBAL alsa)
viewcast_add_module(audio
  DEPENDS viewcast_base viewcast_client viewcast_files viewcast_log viewcast_runtime viewcast_stream_io viewcast_wire
          PkgConfig::alsa PkgConfig::opus)
