find_package(OpenSSL 3.0 REQUIRED)

viewcast_add_module(security
  DEPENDS viewcast_base viewcast_files viewcast_session OpenSSL::SSL
  TEST_DEPENDS viewcast_simulated_security
  WINDOWS_SOURCES aes_gcm.cpp certificate.cpp credential.cpp gcm_packet_cipher.cpp openssl_guard.cpp
                  revocation_list.cpp tls_security_provider.cpp client_security.cpp client_revocation_store.cpp)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(viewcast_security PRIVATE ${IPSEC_MB_LIBRARY})
  target_compile_definitions(viewcast_security PRIVATE VIEWCAST_HAS_IPSEC_MB)
endif()
