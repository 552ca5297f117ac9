find_package(Threads REQUIRED)
viewcast_add_module(simulator DEPENDS viewcast_checker viewcast_gateway viewcast_network_model viewcast_security
                                      viewcast_simulated_security viewcast_workload Threads::Threads)
