add_test(NAME CaseRunner.outcomes COMMAND /usr/bin/python3 -B -m unittest test_runner
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(CaseRunner.outcomes PROPERTIES LABELS external TIMEOUT 900)

# The root adds this directory last, so these lists are complete.
get_property(directories DIRECTORY ${PROJECT_SOURCE_DIR} PROPERTY SUBDIRECTORIES)
foreach(directory IN LISTS directories ITEMS ${CMAKE_CURRENT_SOURCE_DIR})
  get_property(directory_tests DIRECTORY ${directory} PROPERTY TESTS)
  list(APPEND script_tests ${directory_tests})
endforeach()
configure_file(add_cases.cmake.in add_cases.cmake @ONLY)
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/add_cases.cmake)
