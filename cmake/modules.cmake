# viewcast_add_module(NAME [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds every source under the current directory into the static library viewcast_NAME, and every source under
# tests/NAME into the test executable NAME_tests.
function(viewcast_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(viewcast_${name} STATIC ${sources})
  target_include_directories(viewcast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(viewcast_${name} PUBLIC ${module_DEPENDS})
  viewcast_add_tests(${name} viewcast_${name} ${module_TEST_DEPENDS})
endfunction()

# viewcast_add_tests(NAME target...)
function(viewcast_add_tests name)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(VIEWCAST_BUILD_TESTS AND test_sources)
    add_executable(${name}_tests ${test_sources})
    target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${name}_tests PRIVATE VIEWCAST_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                                     VIEWCAST_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")
    target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock_main)
    gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                         PROPERTIES LABELS ${name} TIMEOUT 900)
  endif()
endfunction()
