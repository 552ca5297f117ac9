set(environment
  PYTHONPATH=${PROJECT_SOURCE_DIR}/tools:${PROJECT_SOURCE_DIR}/bindings/python
  LD_LIBRARY_PATH=$<TARGET_FILE_DIR:viewcast_shared>
  VIEWCAST_EXECUTABLE=$<TARGET_FILE:viewcast>)
set(suites bindings commands deployment)
if(VIEWCAST_BUILD_WEB OR NOT DEFINED VIEWCAST_BUILD_WEB)
  list(APPEND suites package)
endif()
foreach(suite IN LISTS suites)
  add_test(NAME Sdk.${suite} COMMAND /usr/bin/python3 -B -m unittest test_${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(Sdk.${suite} PROPERTIES LABELS "sdk;external" TIMEOUT 900 ENVIRONMENT "${environment}")
endforeach()
