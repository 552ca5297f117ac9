find_package(CLI11 REQUIRED)

add_library(viewcast_child_processes STATIC child_processes.cpp)
target_include_directories(viewcast_child_processes PUBLIC .)
target_link_libraries(viewcast_child_processes PUBLIC viewcast_files)

option(VIEWCAST_BUILD_PEER_BENCHMARKS "Also build the benchmarks of Zenoh and NATS; see docs/benchmarks.md" OFF)
if(VIEWCAST_BUILD_PEER_BENCHMARKS)
  find_package(zenohc REQUIRED)
  add_library(viewcast_zenoh_session STATIC zenoh_session.cpp)
  target_link_libraries(viewcast_zenoh_session PUBLIC viewcast_base zenohc::lib)
endif()

file(GLOB benchmark_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(benchmark_list IN LISTS benchmark_lists)
  cmake_path(GET benchmark_list PARENT_PATH benchmark_directory)
  add_subdirectory(${benchmark_directory})
endforeach()
