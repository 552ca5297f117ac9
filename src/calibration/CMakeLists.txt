find_package(Eigen3 REQUIRED NO_MODULE)
viewcast_add_module(calibration DEPENDS viewcast_scenario Eigen3::Eigen)
