find_package(Eigen3 REQUIRED NO_MODULE)

viewcast_add_module(volumetric DEPENDS viewcast_base viewcast_rgbd viewcast_wire Eigen3::Eigen)
target_compile_options(viewcast_volumetric PRIVATE -fno-math-errno)
set_target_properties(viewcast_volumetric PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)  # They were compiled without that option.
