find_package(nlohmann_json REQUIRED)
viewcast_add_module(scenario DEPENDS viewcast_base viewcast_history $<TARGET_NAME_IF_EXISTS:viewcast_forest> nlohmann_json::nlohmann_json)
