add_executable(sdk_bench sdk_bench.cpp)
target_link_libraries(sdk_bench PRIVATE viewcast::viewcast)
