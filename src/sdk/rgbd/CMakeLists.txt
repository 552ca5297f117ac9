find_package(Eigen3 REQUIRED NO_MODULE)
find_package(PkgConfig REQUIRED)
pkg_check_modules(rgbd_codecs REQUIRED IMPORTED_TARGET GLOBAL libjpeg libisal)

viewcast_add_module(rgbd DEPENDS viewcast_base viewcast_wavelet Eigen3::Eigen PkgConfig::rgbd_codecs
                    TEST_DEPENDS viewcast_client)
