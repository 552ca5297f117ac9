#include "platform/runtime/cpu_quota.h"

#include <sched.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <vector>

#include "platform/files/file_descriptor.h"

namespace viewcast {
namespace {

struct CpuQuota {
  Duration cpu_time{};
  Duration period{};
};

std::vector<CpuQuota> read_cpu_quotas(const std::filesystem::path& membership_file,
                                      const std::filesystem::path& root_directory) {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::ifstream membership(membership_file);
  std::string line;
  while (std::getline(membership, line) && !line.starts_with(kUnifiedPrefix)) {
  }
  if (!membership) return {};
  std::vector<CpuQuota> quotas;
  for (std::filesystem::path group = line.substr(kUnifiedPrefix.size());; group = group.parent_path()) {
    // The file has the quota, which is "max" without a limit, and the period.
    std::ifstream limit(root_directory / group / "cpu.max");
    if (int64_t quota_us = 0, period_us = 0; limit >> quota_us >> period_us)
      quotas.push_back({quota_us * 1us, period_us * 1us});
    if (!group.has_relative_path()) return quotas;
  }
}

}  // namespace

Duration read_cpu_quota_period(const std::filesystem::path& membership_file,
                               const std::filesystem::path& root_directory) {
  Duration period{};
  for (const CpuQuota& quota : read_cpu_quotas(membership_file, root_directory))
    period = std::max(period, quota.period);
  return period;
}

double read_usable_core_count(const std::filesystem::path& membership_file,
                              const std::filesystem::path& root_directory) {
  cpu_set_t cores;
  check_system_call(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  auto core_count = static_cast<double>(CPU_COUNT(&cores));
  for (const CpuQuota& quota : read_cpu_quotas(membership_file, root_directory))
    core_count = std::min(core_count, to_seconds(quota.cpu_time) / to_seconds(quota.period));
  return core_count;
}

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::duration_cast<Duration>(std::chrono::seconds(time.tv_sec) +
                                              std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace viewcast
