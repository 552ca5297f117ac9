# One serial test, so that the cases run beside each other and not beside other real-time tests.
add_test(NAME KnownIssues COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_cases.py
                                  --build-directory ${PROJECT_BINARY_DIR})
set_tests_properties(KnownIssues PROPERTIES LABELS "known_issues;external" RUN_SERIAL ON TIMEOUT 3600)
add_test(NAME KnownIssues.runner COMMAND /usr/bin/python3 -B -m unittest test_runner
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(KnownIssues.runner PROPERTIES LABELS "known_issues;external" TIMEOUT 900)
