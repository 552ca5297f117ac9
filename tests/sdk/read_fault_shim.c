/* A preloaded library that makes read number FAULT_READ_NUMBER of the file take.mcap fail with EIO, and then creates
 * the file "injected". */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int descriptor, void* buffer, size_t size) {
  static _Atomic long read_count = 0;
  struct stat statuses[2];
  if (fstat(descriptor, &statuses[0]) == 0 && stat("take.mcap", &statuses[1]) == 0 &&
      statuses[0].st_dev == statuses[1].st_dev && statuses[0].st_ino == statuses[1].st_ino &&
      ++read_count == atol(getenv("FAULT_READ_NUMBER"))) {
    close(creat("injected", 0666));
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, descriptor, buffer, size);
}
