set(abi_version 1)  # Appended fields and new functions do not change it; see caller_abi.h.
set(export_list ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The shared library `target` exports the C API of `module`, and no other symbol.
function(add_api_library target module output_name export_name)
  add_library(${target} SHARED $<TARGET_OBJECTS:${module}>)
  target_link_libraries(${target} PRIVATE ${module})
  target_link_options(${target} PRIVATE "LINKER:--version-script=${export_list}" "LINKER:--gc-sections")
  target_include_directories(${target} INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  set_target_properties(${target} PROPERTIES
    OUTPUT_NAME ${output_name}
    EXPORT_NAME ${export_name}
    VERSION ${abi_version}.${PROJECT_VERSION}
    SOVERSION ${abi_version}
    LINKER_LANGUAGE CXX
    LINK_DEPENDS ${export_list}
    ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  if(WIN32)
    set_target_properties(${target} PROPERTIES PREFIX "" IMPORT_PREFIX "" IMPORT_SUFFIX .lib)
  else()
    # A name lookup may outlive its handle, so dlclose must not unmap the code.
    target_link_options(${target} PRIVATE "LINKER:-z,nodelete")
    # A host that has loaded libunwind, as GStreamer does, crashes in an exception of the shared C++ runtime.
    if(NOT VIEWCAST_SANITIZERS)
      target_link_options(${target} PRIVATE -static-libgcc -static-libstdc++)
    endif()
  endif()
endfunction()

add_api_library(viewcast_shared viewcast_client viewcast viewcast)
# A library of its own, so that libviewcast needs no image codec.
add_api_library(viewcast_rgbd_shared viewcast_rgbd viewcast-rgbd rgbd)
add_library(viewcast::rgbd ALIAS viewcast_rgbd_shared)

# Lets find_package(viewcast) use the build tree, with -Dviewcast_DIR=BUILD/export.
export(TARGETS viewcast_shared viewcast_rgbd_shared NAMESPACE viewcast::
       FILE ${PROJECT_BINARY_DIR}/export/viewcast-config.cmake)
