find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(viewcast ${sources})
target_compile_definitions(viewcast PRIVATE VIEWCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(viewcast PRIVATE
  CLI11::CLI11

  viewcast_base
  viewcast_space
  viewcast_doctor
  viewcast_stream_io
  viewcast_calibration
  viewcast_recording

  viewcast_checker

  viewcast_gateway_host
  viewcast_monitoring
  viewcast_report

  viewcast_fault_search
  viewcast_simulator
  viewcast_testbed

  viewcast_wire
)
