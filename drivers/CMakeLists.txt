# The sensor drivers whose SDK Debian has. `./run realsense` builds realsense/, whose SDK comes from conda-forge.
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
foreach(sensor freenect openni2)
  pkg_check_modules(${sensor} REQUIRED IMPORTED_TARGET lib${sensor})
  add_executable(viewcast-${sensor} ${sensor}_driver.cpp)
  target_link_libraries(viewcast-${sensor} PRIVATE nlohmann_json::nlohmann_json PkgConfig::${sensor})
endforeach()
