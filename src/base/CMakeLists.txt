find_package(nlohmann_json REQUIRED)
viewcast_add_module(base DEPENDS fmt::fmt nlohmann_json::nlohmann_json)
