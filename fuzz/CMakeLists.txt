# One libFuzzer executable for each NAME_fuzzer.cpp, linked with every module. docs/development.md has the commands.
option(VIEWCAST_BUILD_FUZZERS "Build the fuzz targets; needs Clang, and fuzzer-no-link in VIEWCAST_SANITIZERS" OFF)

file(GLOB module_lists ${PROJECT_SOURCE_DIR}/src/*/*/CMakeLists.txt)
list(FILTER module_lists EXCLUDE REGEX "/cli/")
list(TRANSFORM module_lists REPLACE "^.*/([^/]+)/CMakeLists.txt$" "$<TARGET_NAME_IF_EXISTS:viewcast_\\1>" OUTPUT_VARIABLE modules)

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  # Without libFuzzer the target is still compiled, so that it stays in step with the code and the linter sees it.
  if(VIEWCAST_BUILD_FUZZERS)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/bindings)
  target_link_libraries(${name} PRIVATE ${modules})
  add_dependencies(fuzzers ${name})
endforeach()
