add_executable(pattern_client pattern_client.cpp)
target_link_libraries(pattern_client PRIVATE viewcast::viewcast viewcast::rgbd)

add_executable(print_parity print_parity.cpp)
target_link_libraries(print_parity PRIVATE viewcast_link)

if(WIN32)
  add_executable(count_missed_polls count_missed_polls.cpp)
  target_link_libraries(count_missed_polls PRIVATE viewcast_runtime)
endif()
