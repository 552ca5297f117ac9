viewcast_add_module(doctor DEPENDS viewcast_config viewcast_runtime viewcast_security viewcast_session
                    TEST_DEPENDS viewcast_space)
