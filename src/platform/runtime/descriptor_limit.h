#pragma once

#include <sys/resource.h>

#include <cstddef>

#include "platform/files/file_descriptor.h"

namespace viewcast {

// Raises the process's limit of open files to its hard limit. The usual soft limit of 1,024 is too low for a server.
// Returns the new limit.
inline size_t raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  return limit.rlim_cur;
}

}  // namespace viewcast
