find_package(Eigen3 REQUIRED NO_MODULE)
find_package(PkgConfig REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(swscale REQUIRED IMPORTED_TARGET GLOBAL libswscale)
viewcast_add_module(depth_frames
  DEPENDS viewcast_base viewcast_files viewcast_log viewcast_media viewcast_rgbd Eigen3::Eigen PkgConfig::swscale
  TEST_DEPENDS ZLIB::ZLIB)
