#include "platform/runtime/cpu_quota.h"

#include <algorithm>
#include <fstream>

namespace viewcast {

Duration read_cpu_quota_period(const std::filesystem::path& membership_file,
                               const std::filesystem::path& root_directory) {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::ifstream membership(membership_file);
  std::string line;
  while (std::getline(membership, line) && !line.starts_with(kUnifiedPrefix)) {
  }
  if (!membership) return {};
  Duration period{};
  for (std::filesystem::path group = line.substr(kUnifiedPrefix.size());; group = group.parent_path()) {
    // The file has the quota, which is "max" without a limit, and the period.
    std::ifstream limit(root_directory / group / "cpu.max");
    if (int64_t quota_us = 0, period_us = 0; limit >> quota_us >> period_us) period = std::max(period, period_us * 1us);
    if (!group.has_relative_path()) return period;
  }
}

}  // namespace viewcast
