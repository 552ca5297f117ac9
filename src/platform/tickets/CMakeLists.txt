find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(jwt REQUIRED IMPORTED_TARGET GLOBAL libjwt)

viewcast_add_module(tickets DEPENDS viewcast_base viewcast_files viewcast_security nlohmann_json::nlohmann_json PkgConfig::jwt)
