# Lowest first. A module may include only modules of its own group and of earlier ones.
set(VIEWCAST_GROUPS core platform sdk daemon tools lab)

# Fails the build of `target` if a file of the current directory includes a module that is not among the targets ARGN.
function(viewcast_check_includes target)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS *.cpp *.h)
  set(script ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/check_includes.cmake)
  add_custom_command(OUTPUT includes.stamp DEPENDS ${files} ${script} VERBATIM COMMENT "Checking the includes of ${target}"
    COMMAND ${CMAKE_COMMAND} -DMODULE_DIRECTORY=${CMAKE_CURRENT_SOURCE_DIR} "-DGROUPS=${VIEWCAST_GROUPS}"
            "-DDEPENDENCIES=${ARGN}" -P ${script}
    COMMAND ${CMAKE_COMMAND} -E touch includes.stamp)
  add_custom_target(${target}_includes DEPENDS includes.stamp)
  add_dependencies(${target} ${target}_includes)
endfunction()

# Sanitizer builds precompile the most used headers, which saves about a second for each source. Other builds do not,
# so they still fail on a missing #include.
function(viewcast_add_precompiled_headers)
  set(headers algorithm array chrono cmath deque filesystem functional map memory optional random ranges set span string
              thread unordered_map variant vector flatbuffers/flatbuffers.h fmt/format.h)
  list(TRANSFORM headers REPLACE ".+" "<\\0>")
  file(CONFIGURE OUTPUT empty.cpp CONTENT "")
  add_library(module_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cpp)
  target_precompile_headers(module_headers PRIVATE ${headers})
  target_link_libraries(module_headers PRIVATE fmt::fmt)
  if(VIEWCAST_BUILD_TESTS)
    add_executable(test_headers ${PROJECT_BINARY_DIR}/empty.cpp)
    target_precompile_headers(test_headers PRIVATE ${headers} <gmock/gmock.h>)
    target_link_libraries(test_headers PRIVATE fmt::fmt GTest::gmock_main)
  endif()
endfunction()

function(viewcast_reuse_precompiled_headers target header_target)
  if(VIEWCAST_SANITIZERS)
    target_precompile_headers(${target} REUSE_FROM ${header_target})
  endif()
endfunction()

# viewcast_add_module(NAME [DEPENDS target...] [TEST_DEPENDS target...] [WINDOWS_SOURCES file...])
#
# Builds every source under the current directory, src/GROUP/NAME, into the static library viewcast_NAME, and every
# source under tests/GROUP/NAME into the test executable NAME_tests. DEPENDS names every module that it includes.
# Only Windows builds *_windows.cpp. A module that is partly for Linux lists its portable files in WINDOWS_SOURCES.
function(viewcast_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS;WINDOWS_SOURCES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  if(NOT WIN32)
    list(FILTER sources EXCLUDE REGEX "_windows[.]cpp$")
  elseif(module_WINDOWS_SOURCES)
    list(FILTER sources INCLUDE REGEX "_windows[.]cpp$")
    list(APPEND sources ${module_WINDOWS_SOURCES})
  endif()
  add_library(viewcast_${name} STATIC ${sources})
  target_include_directories(viewcast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(viewcast_${name} PUBLIC ${module_DEPENDS})
  viewcast_reuse_precompiled_headers(viewcast_${name} module_headers)
  viewcast_check_includes(viewcast_${name} ${module_DEPENDS})
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  viewcast_add_tests(${directory} viewcast_${name} ${module_TEST_DEPENDS})
endfunction()

# viewcast_add_program(NAME DEPENDS target...)
#
# Builds every source of the current directory into the executable NAME.
function(viewcast_add_program name)
  cmake_parse_arguments(PARSE_ARGV 1 program "" "" "DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${program_DEPENDS})
  viewcast_check_includes(${name} ${program_DEPENDS})
endfunction()

# viewcast_add_tests(DIRECTORY target...)
function(viewcast_add_tests directory)
  cmake_path(GET directory FILENAME name)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${directory}/*.cpp)
  if(VIEWCAST_BUILD_TESTS AND test_sources)
    add_executable(${name}_tests ${test_sources})
    target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${name}_tests PRIVATE VIEWCAST_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                                     VIEWCAST_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")
    # The tests spend their time in the optimized libraries, and compile much faster with little optimization.
    target_compile_options(${name}_tests PRIVATE -Og)
    target_link_libraries(${name}_tests PRIVATE ${ARGN} viewcast_files GTest::gmock_main)
    viewcast_reuse_precompiled_headers(${name}_tests test_headers)
    gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                         PROPERTIES LABELS ${name} TIMEOUT 900)
  endif()
endfunction()
