// Runs the viewcast executable. The machine may be busy, so no test asserts a quality or a timing promise.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "lab/checker/checker.h"
#include "lab/history/history_files.h"
#include "lab/scenario/scenario_builder.h"
#include "lab/scenario/scenario_file.h"
#include "lab/testbed/child_process.h"
#include "lab/testbed/run_report.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "platform/security/authority.h"
#include "support/temporary_directory.h"

namespace viewcast::testbed {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr size_t kMaxFileSize = 1 << 20;

bool wait_until(const std::function<bool()>& is_done) {
  const auto timeout_time = std::chrono::steady_clock::now() + 180s;
  while (!is_done() && std::chrono::steady_clock::now() < timeout_time) std::this_thread::sleep_for(20ms);
  return is_done();
}

int wait_for_exit(ChildProcess& process) {
  return wait_until([&] { return process.poll_exit().has_value(); }) ? *process.poll_exit() : -1;
}

class TestbedTest : public testing::Test {
 protected:
  // 4 gateways, 2 cameras and a viewer.
  static constexpr size_t kProcessCount = 7;

  TestbedTest() {
    for (scenario::Site& site : scenario_.sites) site.camera_count = 1;
    scenario_.deadline_ms = 1000;
    scenario::add_viewer(scenario_, 0, {"b/0"});
  }

  std::unique_ptr<ChildProcess> start_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), VIEWCAST_BINARY_DIRECTORY "/viewcast");
    return std::make_unique<ChildProcess>(Command{.arguments = arguments, .log_path = directory_ / "output.log"});
  }

  std::unique_ptr<ChildProcess> start_testbed(const std::string& run_name = "run",
                                              std::vector<std::string> arguments = {}) {
    const fs::path path = directory_ / (run_name + ".json");
    write_text_file(path, scenario::format_scenario(scenario_));
    arguments.insert(arguments.begin(), {"testbed", path, "--output-directory", directory_ / run_name});
    return start_command(arguments);
  }

  // The processes whose command line names a file of the deployment that starts with `prefix`.
  [[nodiscard]] std::vector<pid_t> find_processes(const std::string& prefix = "") const {
    std::vector<pid_t> pids;
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
      std::string command_line;
      std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
      if (command_line.find(directory_ / "run/deployment" / prefix) != std::string::npos)
        pids.push_back(std::stoi(entry.path().filename()));
    }
    return pids;
  }

  [[nodiscard]] std::string read_output() const { return read_file(directory_ / "output.log", kMaxFileSize); }
  [[nodiscard]] nlohmann::json read_json(const std::string& name) const {
    return nlohmann::json::parse(read_file(directory_ / name, kMaxFileSize));
  }

  void expect_genuine_frames() const {
    const checker::Report report = checker::check_run(scenario_, history::read_run_history(directory_ / "run"));
    EXPECT_GT(report.scores.view_quality, 0);
    EXPECT_FALSE(report.violation_counts.contains("integrity.digest"));
    EXPECT_FALSE(report.violation_counts.contains("integrity.order"));
  }

  scenario::Scenario scenario_ = scenario::make_mesh_scenario(2);
  TemporaryDirectory temporary_directory_;
  fs::path directory_ = temporary_directory_.get_path();
};

TEST_F(TestbedTest, DeliversFramesAndRestartsAKilledGateway) {
  scenario_.events.push_back({3, 1, scenario::GatewayFault{.site_index = 1, .gateway_index = 0}});
  ASSERT_EQ(wait_for_exit(*start_testbed()), 0) << read_output();
  expect_genuine_frames();
  const nlohmann::json gateways = read_json("run/testbed.json")["gateways"];
  EXPECT_LT(gateways["b/0"]["statistics"]["uptime_s"], gateways["b/1"]["statistics"]["uptime_s"]);
  EXPECT_GT(gateways["a/0"]["cpu_cores"], 0);
  EXPECT_GT(gateways["a/0"]["peak_memory_mb"], 1);
  EXPECT_THAT(find_processes(), testing::IsEmpty());
}

TEST_F(TestbedTest, ASpectatorMovesToItsFallbackSiteWhenItsEdgeIsKilled) {
  scenario_.audience_deadline_ms = 1500;
  for (const char* name : {"eu", "us"}) {
    scenario_.links.push_back({{1, scenario_.sites.size()}, {.mbps = 100, .delay_ms = 10}});
    scenario_.sites.push_back({.name = name,
                               .uplink_mbps = 100,
                               .downlink_mbps = 100,
                               .gateway_count = 1,
                               .role = scenario::SiteRole::kEdge});
  }
  scenario_.links.push_back({{2, 3}, {.mbps = 100, .delay_ms = 30}});
  scenario::Viewer& spectator = scenario::add_viewer(scenario_, 2, {"a/0"});
  spectator.last_hop = {.mbps = 50, .delay_ms = 5};
  spectator.fallback_site_indexes = {3};
  scenario_.warmup_s = 3;
  scenario_.events.push_back({.time_s = 1, .action = scenario::GatewayFault{.site_index = 2, .gateway_index = 0}});
  ASSERT_EQ(wait_for_exit(*start_testbed()), 0) << read_output();
  expect_genuine_frames();
  const checker::Report report = checker::check_run(scenario_, history::read_run_history(directory_ / "run"));
  EXPECT_GT(report.audience_scores.value().view_quality, 0);
}

TEST_F(TestbedTest, RestartEmptiesTheStateDirectoryUnlessTheEventKeepsIt) {
  scenario_.duration_s = 600;
  for (int time_s = 1; time_s < scenario_.duration_s; ++time_s) {
    for (const int index : {0, 1}) {
      scenario_.events.push_back(
          {static_cast<double>(time_s), 0.1,
           scenario::GatewayFault{.site_index = 1, .gateway_index = index, .keeps_state = index == 0}});
    }
  }
  const auto launcher = start_testbed();
  const fs::path kept_path = directory_ / "run/deployment/gateway-b-0-state/marker";
  const fs::path discarded_path = directory_ / "run/deployment/gateway-b-1-state/marker";
  ASSERT_TRUE(wait_until([&] { return std::ofstream(kept_path).good(); })) << read_output();
  // Gateway 0 restarts between two restarts of gateway 1.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(wait_until([&] { return std::ofstream(discarded_path).good(); })) << read_output();
    ASSERT_TRUE(wait_until([&] { return !fs::exists(discarded_path); })) << read_output();
  }
  EXPECT_TRUE(fs::exists(kept_path));
  launcher->send_signal(SIGINT);
  wait_for_exit(*launcher);
}

TEST_F(TestbedTest, GivesProcessesTheirRigsLayersAndTimeReferences) {
  scenario_.duration_s = 4;
  scenario_.stream.layers = {{.mbps = 0.5, .utility = 0.25}, {.mbps = 1}};
  scenario_.sites[1].rig = {.sensor_fps = 30, .phase_ms = 5, .publish_delay_ms = 68};
  for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = 2;
  ASSERT_EQ(wait_for_exit(*start_testbed()), 0) << read_output();
  expect_genuine_frames();
  const checker::Scores scores = checker::check_run(scenario_, history::read_run_history(directory_ / "run")).scores;
  EXPECT_GT(scores.deadline_verified_share, 0);
  EXPECT_GT(scores.view_quality, scores.view_coverage * 0.26);
}

TEST_F(TestbedTest, ReportsAProcessThatEndsWithoutAFault) {
  scenario_.duration_s = 600;
  const auto launcher = start_testbed();
  ASSERT_TRUE(wait_until([&] { return read_output().find("s of 600") != std::string::npos; })) << read_output();
  kill(find_processes("camera-b-0").at(0), SIGKILL);
  ASSERT_TRUE(wait_until([&] { return read_output().find("camera b/0 ended with signal 9") != std::string::npos; }))
      << read_output();
  launcher->send_signal(SIGINT);
  wait_for_exit(*launcher);
  EXPECT_EQ(read_json("run/testbed.json")["failures"].size(), 1);
}

TEST_F(TestbedTest, RecordsTheDurationOfAnInterruptedRunAndRemovesAStaleReport) {
  scenario_.duration_s = 600;
  create_directories(directory_ / "run");
  write_text_file(directory_ / "run/report.html", "stale");
  const auto launcher = start_testbed();
  // The second line of progress is printed after 5 s.
  ASSERT_TRUE(wait_until([&] {
    const std::string output = read_output();
    return output.find("s of 600") != output.rfind("s of 600");
  })) << read_output();
  launcher->send_signal(SIGINT);
  wait_for_exit(*launcher);
  EXPECT_FALSE(exists(directory_ / "run/report.html"));
  const double duration_s = scenario::load_scenario(directory_ / "run/scenario.json").duration_s;
  EXPECT_GE(duration_s, 4.8);
  EXPECT_LT(duration_s, 300);
  EXPECT_TRUE(std::ranges::any_of(read_run_warnings(directory_ / "run"), [](const std::string& warning) {
    return warning.starts_with("The run was interrupted");
  }));
}

class LauncherSignalTest : public TestbedTest, public testing::WithParamInterface<int> {};

TEST_P(LauncherSignalTest, LeavesNoProcessBehindAlsoIfOneIsPaused) {
  scenario_.duration_s = 600;
  scenario_.events.push_back({0, 500, scenario::GatewayFault{.gateway_index = 0, .signal = scenario::Signal::kStop}});
  const auto launcher = start_testbed();
  ASSERT_TRUE(wait_until([&] { return read_output().find("paused gateway a/0") != std::string::npos; }))
      << read_output();
  EXPECT_TRUE(wait_until([&] { return find_processes().size() == kProcessCount; }));
  launcher->send_signal(GetParam());
  EXPECT_NE(wait_for_exit(*launcher), 0);
  EXPECT_TRUE(wait_until([&] { return find_processes().empty(); }));
}

INSTANTIATE_TEST_SUITE_P(InterruptAndKill, LauncherSignalTest, testing::Values(SIGINT, SIGKILL));

TEST_F(TestbedTest, MergesARunOnThreeMachines) {
  write_text_file(directory_ / "authority.pem", Authority::create_space("test").format_pem());
  // Loopback addresses of this process alone stand in for the machines.
  const auto format_host = [](int machine) {
    return fmt::format("127.{}.{}.{}", (machine * 64) + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  };
  const std::string hosts = fmt::format("a={},b={}", format_host(1), format_host(3));
  const std::string start_time = std::to_string(std::time(nullptr) + 15);
  std::vector<std::unique_ptr<ChildProcess>> launchers;
  for (const char* selectors : {"a/0,a/1", "a/clients", "b"}) {
    launchers.push_back(start_testbed(fmt::format("machine{}", launchers.size()),
                                      {"--hosts", hosts, "--only", selectors, "--start-time", start_time, "--authority",
                                       directory_ / "authority.pem"}));
  }
  for (const auto& launcher : launchers) ASSERT_EQ(wait_for_exit(*launcher), 0) << read_output();
  ASSERT_EQ(wait_for_exit(*start_command({"merge", directory_ / "machine0", directory_ / "machine1",
                                          directory_ / "machine2", "--output-directory", directory_ / "run"})),
            0)
      << read_output();
  expect_genuine_frames();
  EXPECT_GT(read_json("run/testbed.json")["clock_tolerance_ms"], 0);
}

TEST_F(TestbedTest, NamesAnUnknownSiteInTheMachineOptions) {
  EXPECT_EQ(WEXITSTATUS(wait_for_exit(*start_testbed("run", {"--hosts", "a=127.0.0.1,x=127.0.0.1", "--only", "a",
                                                             "--start-time", "0", "--authority", "none"}))),
            2);
  EXPECT_THAT(read_output(), HasSubstr("--hosts is \"x\", but the scenario has no site \"x\""));
}

}  // namespace
}  // namespace viewcast::testbed
