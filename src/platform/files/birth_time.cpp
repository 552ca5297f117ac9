#include "platform/files/birth_time.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace viewcast {

int64_t read_birth_time_ns(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0) return 0;
  return (status.stx_btime.tv_sec * 1'000'000'000) + status.stx_btime.tv_nsec;
}

}  // namespace viewcast
