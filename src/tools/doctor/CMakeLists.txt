viewcast_add_module(doctor
  DEPENDS viewcast_base viewcast_config viewcast_files viewcast_gateway_host viewcast_monitoring viewcast_runtime
          viewcast_security viewcast_session viewcast_wire viewcast_gateway_web
  TEST_DEPENDS viewcast_space)
