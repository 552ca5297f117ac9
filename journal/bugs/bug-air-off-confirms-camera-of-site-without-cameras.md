# `air off --camera N` exited with 0 while the gateway knew no camera

- **Found by:** An independent tester (a model).
- **Symptom:** At a site without poses, before any camera had connected, a mistaken index was confirmed. The intended camera
  then went on the air when it connected.
- **Cause:** The check of the index was skipped while the list of known cameras was empty.
- **Fix:** The exception is gone. The `off` still applies, and the command exits with 3, as for any other unknown index.
- **Cost:** A script that hides a camera before the site's first camera has connected needs `--absent camera-N` for exit code 0.
- **Test:** `test_air.py`, `test_a_camera_goes_off_the_air_before_it_connects`. It expected the false exit code, and now
  expects 3, the applied `off`, and 0 with `--absent`.
