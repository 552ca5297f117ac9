set(environment
  PYTHONPATH=${PROJECT_SOURCE_DIR}/tools:${PROJECT_SOURCE_DIR}/bindings/python:${PROJECT_SOURCE_DIR}/tests/sdk
  LD_LIBRARY_PATH=$<TARGET_FILE_DIR:viewcast_shared>
  VIEWCAST_EXECUTABLE=$<TARGET_FILE:viewcast>)
foreach(suite air_files stored_files stored_recordings stored_revocations stored_show)
  add_test(NAME Compatibility.${suite} COMMAND /usr/bin/python3 -B -m unittest test_${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(Compatibility.${suite} PROPERTIES LABELS external TIMEOUT 900 ENVIRONMENT "${environment}")
endforeach()
