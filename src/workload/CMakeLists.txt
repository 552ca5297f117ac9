find_package(PkgConfig REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
viewcast_add_module(workload DEPENDS viewcast_history viewcast_scenario viewcast_client
                                     PkgConfig::xxhash)
