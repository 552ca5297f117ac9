find_library(ISAL_LIBRARY isal REQUIRED)
viewcast_add_module(link
  DEPENDS viewcast_capacity viewcast_session viewcast_wire ${ISAL_LIBRARY}
  TEST_DEPENDS viewcast_network_model viewcast_simulated_security)
