// Makes read() of a regular file that is named take.mcap fail with EIO, as a failing disk does.
//
// BAD_OFFSET is the start of an unreadable block of 4,096 bytes. The first GOOD_READ_COUNT reads of its first byte
// succeed.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kBlockSize = 4096 };

ssize_t read(int descriptor, void* buffer, size_t size) {
  static _Atomic long read_count = 0;
  struct stat file;
  struct stat take;
  if (fstat(descriptor, &file) != 0 || stat("take.mcap", &take) != 0 || file.st_dev != take.st_dev ||
      file.st_ino != take.st_ino) {
    return syscall(SYS_read, descriptor, buffer, size);
  }
  const off_t distance = atol(getenv("BAD_OFFSET")) - lseek(descriptor, 0, SEEK_CUR);
  if (distance >= 0 && distance < (off_t)size) ++read_count;
  if (read_count > atol(getenv("GOOD_READ_COUNT")) && distance > -kBlockSize && distance < (off_t)size) {
    if (distance <= 0) {
      errno = EIO;
      return -1;
    }
    size = (size_t)distance;
  }
  return syscall(SYS_read, descriptor, buffer, size);
}
