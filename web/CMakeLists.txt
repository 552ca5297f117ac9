# Target web_assets: the pages in web/assets and the npm package in web/package of the build tree.
option(VIEWCAST_BUILD_WEB "Build the pages and the TypeScript package" ON)
if(NOT VIEWCAST_BUILD_WEB)
  add_custom_target(web_assets)
  return()
endif()

find_program(NPM_PROGRAM npm REQUIRED)
find_program(WASM_COMPILER clang++-19 REQUIRED)
set(asset_directory ${CMAKE_CURRENT_BINARY_DIR}/assets)
set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/package)

function(add_wasm_module output)
  cmake_parse_arguments(arg "" "" "SOURCES;OPTIONS" ${ARGN})
  foreach(source IN LISTS arg_SOURCES)
    file(RELATIVE_PATH object ${PROJECT_SOURCE_DIR} ${source}.o)
    string(REPLACE "/" "_" object ${object})
    set(object ${CMAKE_CURRENT_BINARY_DIR}/${object})
    add_custom_command(OUTPUT ${object} DEPENDS ${source} DEPFILE ${object}.d VERBATIM
      COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${WASM_COMPILER} --target=wasm32-wasi -std=c++20 -O2 -Wall -Wextra
              -Wno-missing-field-initializers -fno-exceptions -fno-rtti -ffp-contract=off -mbulk-memory ${arg_OPTIONS}
              -I${PROJECT_SOURCE_DIR}/src -isystem ${CMAKE_CURRENT_BINARY_DIR}/include
              -MD -MF ${object}.d -c ${source} -o ${object})
    list(APPEND objects ${object})
  endforeach()
  add_custom_command(OUTPUT ${output} DEPENDS ${objects} VERBATIM
    COMMAND ${WASM_COMPILER} --target=wasm32-wasi -mexec-model=reactor -Wl,--strip-all,--stack-first,-zstack-size=262144
            ${objects} -o ${output})
endfunction()

# The viewer's core, from the same sources as the native library.
# Of the host's headers, the WebAssembly compiler sees only FlatBuffers.
file(COPY ${FLATBUFFERS_INCLUDE_DIRECTORY}/flatbuffers DESTINATION include)
set(core_modules wire view playout viewer browser_viewer)
list(TRANSFORM core_modules REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/core/\\0/*.cpp")
file(GLOB core_sources CONFIGURE_DEPENDS ${core_modules} wasm/*.cpp)
list(APPEND core_sources ${PROJECT_SOURCE_DIR}/src/core/base/error.cpp ${PROJECT_SOURCE_DIR}/src/core/base/identifiers.cpp)
add_wasm_module(${package_directory}/viewcast_core.wasm SOURCES ${core_sources})

# The decoder of payload version 3. It is a module of its own, so that a worker can decode without a viewer.
file(GLOB payload_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/sdk/wavelet/*.cpp payload_wasm/*.cpp)
set(payload_module ${CMAKE_CURRENT_BINARY_DIR}/viewcast_payload.wasm)
add_wasm_module(${payload_module} OPTIONS -O3 -msimd128
                SOURCES ${payload_sources} ${PROJECT_SOURCE_DIR}/src/sdk/rgbd/embedded_payload.cpp)

set(npm_stamp ${CMAKE_CURRENT_SOURCE_DIR}/node_modules/.package-lock.json)
add_custom_command(OUTPUT ${npm_stamp} DEPENDS package.json package-lock.json VERBATIM
  COMMAND ${NPM_PROGRAM} ci --ignore-scripts --no-audit --no-fund --loglevel=error
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} COMMENT "Installing npm packages")

configure_file(sdk/package.json.in ${package_directory}/package.json @ONLY)
file(GLOB_RECURSE page_sources CONFIGURE_DEPENDS sdk/* pages/* examples/* tests/* bench/*)
add_custom_command(OUTPUT ${asset_directory}/viewcast_core.wasm VERBATIM
  DEPENDS ${page_sources} build.js tsconfig.json ${npm_stamp} ${package_directory}/viewcast_core.wasm ${payload_module}
  COMMAND node build.js ${CMAKE_CURRENT_BINARY_DIR}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} COMMENT "Bundling the pages")
add_custom_target(web_assets ALL DEPENDS ${asset_directory}/viewcast_core.wasm)

install(DIRECTORY ${asset_directory}/ DESTINATION share/viewcast/web)
install(DIRECTORY ${package_directory}/ DESTINATION share/viewcast/typescript)

set(node_command ${CMAKE_COMMAND} -E env NODE_PATH=${CMAKE_CURRENT_SOURCE_DIR}/node_modules
                 VIEWCAST_EXECUTABLE=$<TARGET_FILE:viewcast> VIEWCAST_SOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} node)
add_custom_target(web_bench COMMAND ${node_command} bench/sdk_bench.cjs DEPENDS viewcast-lab web_assets USES_TERMINAL)
if(VIEWCAST_BUILD_TESTS)
  file(GLOB suites CONFIGURE_DEPENDS tests/*_test.ts)
  list(TRANSFORM suites REPLACE ".*/(.+)_test.ts" "\\1")
  foreach(suite IN LISTS suites)
    add_test(NAME Browser.${suite} COMMAND ${node_command} tests/${suite}_test.cjs)
    add_test(NAME Firefox.${suite} COMMAND xvfb-run --auto-servernum ${node_command} tests/${suite}_test.cjs)
    set_tests_properties(Firefox.${suite} PROPERTIES ENVIRONMENT VIEWCAST_BROWSER=firefox)
    set_tests_properties(Browser.${suite} Firefox.${suite} PROPERTIES LABELS "web;external" RUN_SERIAL ON TIMEOUT 300)
  endforeach()
endif()
