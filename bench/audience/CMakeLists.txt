find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

add_executable(audience_source audience_source.cpp)
target_link_libraries(audience_source PRIVATE viewcast::viewcast CLI11::CLI11 viewcast_base PkgConfig::xxhash)

add_library(viewcast_audience_client STATIC client_loop.cpp websocket_client.cpp)
target_link_libraries(viewcast_audience_client PUBLIC viewcast_base viewcast_files viewcast_runtime viewcast_security OpenSSL::SSL
                                                      nlohmann_json::nlohmann_json CLI11::CLI11)

add_executable(audience_load audience_load.cpp history_writer.cpp promise_checker.cpp spectator.cpp)
target_link_libraries(audience_load PRIVATE viewcast_audience_client viewcast_browser_viewer viewcast_http PkgConfig::xxhash)

add_executable(audience_peer_load peer_load.cpp)
target_link_libraries(audience_peer_load PRIVATE viewcast_audience_client)
