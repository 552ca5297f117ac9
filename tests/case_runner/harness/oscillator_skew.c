/* Makes one process's CLOCK_MONOTONIC_RAW run OSCILLATOR_SKEW_PPM fast. Its other clocks keep the true rate, as they do
 * under a time daemon. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  static __typeof__(clock_gettime)* next;
  static double skew;
  if (!next) {
    skew = atof(getenv("OSCILLATOR_SKEW_PPM")) / 1e6;
    next = dlsym(RTLD_NEXT, "clock_gettime");
  }
  const int result = next(clock, time);
  if (clock != CLOCK_MONOTONIC_RAW) return result;
  int64_t time_ns = time->tv_sec * 1000000000LL + time->tv_nsec;
  time_ns += (int64_t)((double)time_ns * skew);
  *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  return result;
}
