find_package(nlohmann_json REQUIRED)

viewcast_add_module(space DEPENDS viewcast_security nlohmann_json::nlohmann_json)
