// A cgroup's CPU quota. Once it is used up, the kernel stops every thread of the process until the quota's next period.
#pragma once

#include <filesystem>

#include "core/base/units.h"

namespace viewcast {

// The longest period of the quotas of this process's cgroup (version 2) and its ancestors, or 0 without any.
Duration read_cpu_quota_period(const std::filesystem::path& membership_file = "/proc/self/cgroup",
                               const std::filesystem::path& root_directory = "/sys/fs/cgroup");
// The CPU time that this process may take, in cores: the size of its affinity mask, or the least of those quotas.
double read_usable_core_count(const std::filesystem::path& membership_file = "/proc/self/cgroup",
                              const std::filesystem::path& root_directory = "/sys/fs/cgroup");
// The CPU time that the calling thread has taken.
Duration read_thread_cpu_time();

}  // namespace viewcast
