/* A preloaded library that injects the disk fault in DISK_FAULT for each path that contains "faulty".
 *
 * "stall" blocks writes while the file "stall" exists. "file_sync" and "directory_sync" fail with EIO. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool has_fault(int descriptor, const char* fault) {
  char link_path[64];
  char path[4096] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  return strcmp(getenv("DISK_FAULT"), fault) == 0 && readlink(link_path, path, sizeof path - 1) > 0 &&
         strstr(path, "faulty") != NULL;
}

ssize_t write(int descriptor, const void* data, size_t size) {
  while (has_fault(descriptor, "stall") && access("stall", F_OK) == 0) usleep(10000);
  return syscall(SYS_write, descriptor, data, size);
}

int fsync(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 &&
      has_fault(descriptor, S_ISDIR(status.st_mode) ? "directory_sync" : "file_sync")) {
    errno = EIO;
    return -1;
  }
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  return fsync(descriptor);
}
