"""A C program with a SIGALRM handler (SA_RESTART) calls viewcast_viewer_wait for 2 s. The signal comes after 0.1 s.

Expected (viewcast.h): VIEWCAST_NO_EVENT is returned only "after timeout_us". An early VIEWCAST_OK would also be
allowed.
"""

import subprocess

from harness.case import BUILD_DIRECTORY, IS_CONTROL, SOURCE_DIRECTORY, run_case
from harness.loopback_space import create_space, get_credential, start_gateway

PROGRAM = r"""
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
#include <viewcast/viewcast.h>
static void handle_signal(int number) { (void)number; }
int main(int argc, char** argv) {
  const char* gateway = "127.0.0.1:7400";
  const viewcast_viewer_options options = {.connection = {&gateway, 1, argv[1]}};
  viewcast_viewer* viewer;
  if (viewcast_viewer_create(&options, &viewer) != VIEWCAST_OK) return 1;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART}, NULL);
  if (argc > 2) ualarm(100000, 0);
  const int64_t start_time_us = viewcast_viewer_get_time_us(viewer);
  const int result = viewcast_viewer_wait(viewer, 2000000);
  printf("%d %ld\n", result, (long)(viewcast_viewer_get_time_us(viewer) - start_time_us) / 1000);
  viewcast_viewer_destroy(viewer);
}
"""


def check_wait():
    create_space(["nyc"])
    start_gateway("nyc", 0, "127.0.0.1:7400")
    program = "./wait"
    compiler = ["gcc", f"-I{SOURCE_DIRECTORY}/include", "-xc", "-", f"-L{BUILD_DIRECTORY}", "-lviewcast", "-o", program]
    subprocess.run(compiler, input=PROGRAM.encode(), check=True)
    arguments = [program, get_credential("nyc", "viewer-display"), *([] if IS_CONTROL else ["signal"])]
    result, elapsed_ms = map(int, subprocess.check_output(arguments, timeout=20).split())
    return result == 0 or elapsed_ms >= 1990, "result 1 after 2000 ms", f"{result} after {elapsed_ms} ms"


run_case(check_wait, expected_failure="intermittent")
