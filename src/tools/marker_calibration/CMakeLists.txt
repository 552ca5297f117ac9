find_package(PkgConfig REQUIRED)
pkg_check_modules(apriltag REQUIRED IMPORTED_TARGET GLOBAL apriltag)
find_library(apriltag_utils_library apriltag-utils REQUIRED)
find_library(hpdf_library hpdf REQUIRED)
viewcast_add_module(marker_calibration
  DEPENDS viewcast_base viewcast_depth_frames viewcast_files PkgConfig::apriltag ${apriltag_utils_library} ${hpdf_library}
  TEST_DEPENDS viewcast_rendered_rig)
