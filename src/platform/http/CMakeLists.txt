find_package(Boost 1.74 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)

viewcast_add_module(http
  DEPENDS viewcast_base viewcast_files viewcast_log viewcast_security Boost::headers OpenSSL::SSL Threads::Threads
          ZLIB::ZLIB)
