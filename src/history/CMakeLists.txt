find_package(nlohmann_json REQUIRED)
viewcast_add_module(history DEPENDS viewcast_base nlohmann_json::nlohmann_json)
