find_package(Eigen3 REQUIRED NO_MODULE)
find_package(PkgConfig REQUIRED)
pkg_check_modules(stb REQUIRED IMPORTED_TARGET GLOBAL stb)
viewcast_add_module(depth_frames DEPENDS viewcast_base viewcast_files viewcast_log viewcast_rgbd Eigen3::Eigen PkgConfig::stb)
