# A simulated next release: a second build of the files that exchange control messages, as a shared library. It has
# this directory's codec, a higher version, a capability and two more topics.
set(source_directory ${PROJECT_SOURCE_DIR}/src)
set(edited_directory ${CMAKE_CURRENT_BINARY_DIR}/edited)
set(source_patterns core/data_tracks core/failover core/forest core/forwarding core/gateway core/gateway_context
    core/keyframes core/privacy core/viewer sdk/client)
list(TRANSFORM source_patterns REPLACE ".+" "${source_directory}/\\0/*.cpp")
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_patterns})
foreach(source IN LISTS sources)
  file(STRINGS ${source} codec_calls REGEX "(encode|decode|parse)_message|send_state")
  if(NOT codec_calls)
    list(REMOVE_ITEM sources ${source})
  endif()
endforeach()

# Copies the source file `path` to edited_directory, with old_text replaced by new_text.
function(edit_source path old_text new_text)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source_directory}/${path})
  file(READ ${source_directory}/${path} text)
  string(REPLACE "${old_text}" "${new_text}" edited_text "${text}")
  if(edited_text STREQUAL text)
    set(edited_text "#error \"${path} lacks '${old_text}': update ${CMAKE_CURRENT_LIST_FILE}\"")
  endif()
  file(CONFIGURE OUTPUT ${edited_directory}/${path} CONTENT "${edited_text}" @ONLY)
endfunction()

edit_source(core/session/protocol_version.h ";\n  uint64_t capabilities = 0;  //"
            " + 1;\n  uint64_t capabilities = 64;  //")
edit_source(core/gateway/gateway.cpp "lifecycle_.send_role(now, peer);" "lifecycle_.send_role(now, peer);
    transport_.set_state(now, peer, Topic{254}, ByteVector(2000, 1), true);
    transport_.send_event(now, peer, Topic{255}, ByteVector(20, 1));")
list(REMOVE_ITEM sources ${source_directory}/core/gateway/gateway.cpp)

add_library(next_version SHARED ${sources} ${edited_directory}/core/gateway/gateway.cpp next_version.cpp
            ${source_directory}/core/link/transport.cpp ${source_directory}/lab/simulator/program.cpp)
set_target_properties(next_version PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(next_version BEFORE PRIVATE . ${edited_directory})
target_compile_options(next_version PRIVATE -O1)
target_compile_definitions(next_version PRIVATE VIEWCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(next_version PRIVATE viewcast_simulator)
viewcast_add_tests(upgrade viewcast_simulator next_version)
