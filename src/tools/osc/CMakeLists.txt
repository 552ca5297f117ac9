find_package(PkgConfig REQUIRED)
pkg_check_modules(liblo REQUIRED IMPORTED_TARGET GLOBAL liblo)
viewcast_add_module(osc DEPENDS viewcast_base viewcast_files viewcast_log viewcast_runtime PkgConfig::liblo)
