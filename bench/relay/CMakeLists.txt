add_library(viewcast_relay_job STATIC relay_job.cpp)
target_link_libraries(viewcast_relay_job PUBLIC viewcast_child_processes viewcast_runtime PRIVATE CLI11::CLI11)

add_executable(relay_viewcast relay_viewcast.cpp)
target_link_libraries(relay_viewcast PRIVATE viewcast_relay_job viewcast_link viewcast_security)

if(VIEWCAST_BUILD_PEER_BENCHMARKS)
  find_library(NATS_LIBRARY nats REQUIRED)
  add_executable(relay_nats relay_nats.cpp)
  target_link_libraries(relay_nats PRIVATE viewcast_relay_job ${NATS_LIBRARY})

  add_executable(relay_zenoh relay_zenoh.cpp)
  target_link_libraries(relay_zenoh PRIVATE viewcast_relay_job viewcast_zenoh_session)
endif()
