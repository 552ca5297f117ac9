# The Python package cannot be imported with the library of 0.3.0

- **Found by:** An independent tester (a model).
- **Symptom:** `import viewcast` raised `AttributeError: undefined symbol: viewcast_viewer_request_keyframe`, although
  `_native.py` said that it loads that library.
- **Cause:** Only one of the three functions that are new in 0.4.0 was resolved at its call.
- **Fix:** `_declare_function` replaces any missing function with one that raises `viewcast.Error`, which names the
  function and the library's version.
- **Test:** `test_a_function_that_an_older_library_lacks_fails_only_when_called` in `tests/sdk/test_bindings.py`.
