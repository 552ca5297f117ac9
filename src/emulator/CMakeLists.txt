find_package(Threads REQUIRED)
viewcast_add_module(emulator DEPENDS viewcast_network_model viewcast_runtime Threads::Threads)
