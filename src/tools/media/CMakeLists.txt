find_package(PkgConfig REQUIRED)
pkg_check_modules(avcodec REQUIRED IMPORTED_TARGET GLOBAL libavcodec libavutil)
viewcast_add_module(media DEPENDS viewcast_base PkgConfig::avcodec)
