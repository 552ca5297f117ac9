#include "platform/runtime/cpu_quota.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace viewcast {
namespace {

TEST(CpuQuota, TheQuotaOfTheOwnGroupOrOfAnyAncestorCounts) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const auto read_period = [&] { return read_cpu_quota_period(root / "cgroup", root); };
  EXPECT_EQ(read_period(), 0ms);
  std::filesystem::create_directories(root / "system.slice/viewcast.service");
  std::ofstream(root / "cgroup") << "1:name=systemd:/other\n0::/system.slice/viewcast.service\n";
  std::ofstream(root / "system.slice/viewcast.service/cpu.max") << "max 100000\n";
  EXPECT_EQ(read_period(), 0ms);
  std::ofstream(root / "system.slice/viewcast.service/cpu.max") << "5000 20000\n";
  EXPECT_EQ(read_period(), 20ms);
  std::ofstream(root / "system.slice/cpu.max") << "30000 50000\n";
  EXPECT_EQ(read_period(), 50ms);
  EXPECT_EQ(read_usable_core_count(root / "cgroup", root), 0.25);
  // A container sees its own group as the root.
  std::ofstream(root / "cgroup") << "0::/\n";
  std::ofstream(root / "cpu.max") << "50000 100000\n";
  EXPECT_EQ(read_period(), 100ms);
}

}  // namespace
}  // namespace viewcast
