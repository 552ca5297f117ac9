#include "lab/fault_search/fault_search.h"

#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "lab/fault_search/child_process.h"
#include "lab/fault_search/lasting_faults.h"
#include "lab/fault_search/path_check.h"
#include "lab/fault_search/schedule_generator.h"
#include "lab/fault_search/soak.h"
#include "lab/fault_search/track_schedule.h"
#include "lab/scenario/scenario_builder.h"
#include "lab/scenario/scenario_file.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

// Passes, unless a test adds a fault that never heals.
Scenario make_passing_schedule() {
  Scenario schedule = scenario::make_mesh_scenario(2);
  schedule.duration_s = 12;
  schedule.stream.mbps = 0.3;
  add_viewer(schedule, 1, {"a/0"}).rankings.push_back({9, {}});
  schedule.events = {{0.5, 1, scenario::GatewayFault{.site_index = 0}}};
  return schedule;
}

TEST(ScheduleGenerator, SchedulesAreValidScenariosAndCoverEveryKindOfEvent) {
  std::set<size_t> action_indexes;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    const std::string text = format_scenario(generate_schedule(seed));
    std::vector<std::string> warnings;
    const Scenario schedule = scenario::parse_scenario(text, "schedule", warnings);
    ASSERT_EQ(nlohmann::json::parse(format_scenario(schedule)), nlohmann::json::parse(text));
    for (const scenario::Event& event : schedule.events) {
      action_indexes.insert(event.action.index());
      ASSERT_LE(event.time_s + event.duration_s.value_or(0), schedule.duration_s - 9.999);
    }
  }
  EXPECT_EQ(action_indexes.size(), std::variant_size_v<scenario::Action>);
}

TEST(ScheduleGenerator, AudienceSchedulesAreValidScenariosWithEdgeFaults) {
  size_t edge_fault_count = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const std::string text = format_scenario(generate_audience_schedule(seed));
    std::vector<std::string> warnings;
    const Scenario schedule = scenario::parse_scenario(text, "schedule", warnings);
    ASSERT_EQ(nlohmann::json::parse(format_scenario(schedule)), nlohmann::json::parse(text));
    ASSERT_THAT(warnings, testing::IsEmpty());
    edge_fault_count += std::ranges::count_if(schedule.events, [&](const scenario::Event& event) {
      const std::optional<size_t> site_index = event.find_failed_gateway_site();
      return site_index && schedule.sites[*site_index].is_edge();
    });
  }
  EXPECT_GT(edge_fault_count, 50);
}

TEST(ScheduleCheck, TheFirstAudienceSchedulesPass) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const Verdict verdict = check_schedule(generate_audience_schedule(seed));
    EXPECT_EQ(verdict.failure_kind, "") << "seed " << seed << ": " << verdict.detail;
  }
}

TEST(ScheduleCheck, TheFirstTrackSchedulesPassAfterTheyAreStored) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    std::vector<std::string> warnings;
    const Verdict verdict =
        check_schedule(scenario::parse_scenario(format_scenario(generate_track_schedule(seed)), "schedule", warnings));
    EXPECT_EQ(verdict.failure_kind, "") << "seed " << seed << ": " << verdict.detail;
  }
}

TEST(ScheduleGenerator, LastingSchedulesAreValidScenariosAndCoverEachSizeThreshold) {
  size_t pair_cut_count = 0;
  size_t large_space_count = 0;
  size_t dial_out_space_count = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const std::string text = format_scenario(generate_lasting_schedule(seed));
    std::vector<std::string> warnings;
    const Scenario schedule = scenario::parse_scenario(text, "schedule", warnings);
    ASSERT_EQ(nlohmann::json::parse(format_scenario(schedule)), nlohmann::json::parse(text));
    ASSERT_TRUE(is_lasting_schedule(schedule));
    if (has_endless_event<scenario::CutGateway>(schedule, [](const auto& cut) { return cut.peer_gateway.has_value(); }))
      ++pair_cut_count;
    if (std::ranges::count(schedule.sites, true, &scenario::Site::is_behind_nat) > 28) {
      ++dial_out_space_count;
    } else if (schedule.sites.size() >= 18) {
      ++large_space_count;
    }
  }
  EXPECT_GT(pair_cut_count, 0);
  EXPECT_GT(large_space_count, 0);
  EXPECT_GT(dial_out_space_count, 0);
}

TEST(ScheduleGenerator, KeepsTheSitesOfABaseAndCompressesItsViewChanges) {
  Scenario base = scenario::make_mesh_scenario(3);
  base.duration_s = 1000;
  add_viewer(base, 1, {"a/0"}).rankings.push_back({900, {"c/3"}});
  const Scenario schedule = generate_schedule(1, base);
  EXPECT_EQ(schedule.sites.back().name, "c");
  EXPECT_FALSE(schedule.events.empty());
  EXPECT_LT(schedule.viewers[0].rankings.at(1).time_s, schedule.duration_s - 9);
  EXPECT_EQ(check_schedule(schedule).failure_kind, "");
}

TEST(ScheduleCheck, FindsASubscriptionThatOutlivesTheSchedule) {
  Scenario schedule = make_passing_schedule();
  EXPECT_EQ(check_schedule(schedule).failure_kind, "");
  schedule.viewers[0].rankings.pop_back();
  EXPECT_EQ(check_schedule(schedule).failure_kind, "invariant.leaked_subscription");
}

TEST(ScheduleCheck, ALastingSiblingCutExcusesNoSubscriptionOfAnotherSite) {
  Scenario schedule = scenario::make_mesh_scenario(3);
  schedule.name = "lasting_test";
  schedule.duration_s = 12;
  schedule.stream.mbps = 0.3;
  schedule.events = {{1, {}, scenario::CutGateway{.site_index = 2, .gateway_index = 0, .peer_gateway = {{2, 1}}}}};
  add_viewer(schedule, 2, {"a/0"});
  EXPECT_EQ(check_schedule(schedule).failure_kind, "");
  add_viewer(schedule, 1, {"a/0"});
  EXPECT_EQ(check_schedule(schedule).failure_kind, "invariant.leaked_subscription");
}

TEST(ScheduleCheck, FindsTwoActiveGateways) {
  Scenario schedule = make_passing_schedule();
  schedule.events.push_back({1, {}, scenario::PartitionGateways{1}});
  EXPECT_EQ(check_schedule(schedule).failure_kind, "invariant.role_conflict");
}

TEST(ScheduleCheck, FindsQualityThatDoesNotRecoverAndShrinksToItsCause) {
  Scenario schedule = make_passing_schedule();
  schedule.events.push_back({1, {}, scenario::CameraFault{"a/0"}});
  EXPECT_EQ(check_schedule_isolated(schedule).failure_kind, "liveness.quality");
  const Scenario shrunk = shrink_schedule(schedule, "liveness.quality");
  ASSERT_EQ(shrunk.events.size(), 1);
  EXPECT_TRUE(std::holds_alternative<scenario::CameraFault>(shrunk.events[0].action));
}

// The viewer at b ranks a/0 and gets nothing. The link between a and b is cut, which leaves the path through c.
class PathCheck : public testing::Test {
 protected:
  PathCheck() {
    schedule_.name = "lasting_test";
    schedule_.duration_s = 12;
    schedule_.stream.mbps = 0.3;
    scenario::Viewer& viewer = add_viewer(schedule_, 1, {"a/0"});
    viewer.rankings.push_back({9, {}});
    history_.viewers[viewer.name] = {};
    schedule_.events = {{1, {}, scenario::Partition{{{{0}, {1}}}}}};
  }

  [[nodiscard]] bool is_stream_required(const std::vector<scenario::Action>& lasting_faults) const {
    Scenario schedule = schedule_;
    for (const scenario::Action& action : lasting_faults) schedule.events.push_back({1, {}, action});
    return find_unused_path(schedule, history_).has_value();
  }

  Scenario schedule_ = scenario::make_mesh_scenario(3);
  history::RunHistory history_;
};

TEST_F(PathCheck, PassesARunThatUsesTheRelay) {
  const Verdict verdict = check_schedule(schedule_);
  EXPECT_EQ(verdict.failure_kind, "") << verdict.detail;
}

TEST_F(PathCheck, RequiresAStreamWhileEachSiteOnItsPathHasAGateway) {
  EXPECT_TRUE(is_stream_required({}));
  EXPECT_TRUE(is_stream_required({scenario::GatewayFault{2, 0}}));
  EXPECT_TRUE(is_stream_required({scenario::CutGateway{.gateway_index = 0, .peer_gateway = {{2, 0}}}}));
  EXPECT_FALSE(is_stream_required({scenario::GatewayFault{2, 0}, scenario::CutGateway{2, 1}}));
  EXPECT_FALSE(is_stream_required({scenario::CameraFault{"a/0"}}));
}

TEST_F(PathCheck, RequiresNoStreamOnALateFullOrLossyPath) {
  using scenario::LinkSettings;
  EXPECT_FALSE(is_stream_required({scenario::SetLink{{0, 2}, {{{&LinkSettings::delay_ms, 250}}}}}));
  EXPECT_FALSE(is_stream_required({scenario::SetLink{{0, 2}, {{{&LinkSettings::mbps, 0.3}}}}}));
  EXPECT_FALSE(is_stream_required({scenario::SetLink{{0, 2}, {{{&LinkSettings::loss_percent, 5}}}}}));
  EXPECT_FALSE(is_stream_required({scenario::SetSite{2, 0.3, {}}}));
}

TEST(ChildProcess, ReportsHowAChildFailed) {
  EXPECT_EQ(wait_for_child_process(start_child_process([] {})), std::nullopt);
  EXPECT_EQ(wait_for_child_process(start_child_process([] { throw std::runtime_error("expected"); })), "exit code 1");
  EXPECT_THAT(wait_for_child_process(start_child_process([] { static_cast<void>(raise(SIGKILL)); })),
              testing::Optional(testing::HasSubstr("signal 9")));
}

TEST(FaultSearch, ChecksEachSeedOnceAndFindsNoFailure) {
  std::vector<uint64_t> seeds;
  search_faults({.first_seed = 5, .schedule_count = 7, .job_count = 2}, [&](uint64_t seed, const Verdict& verdict) {
    seeds.push_back(seed);
    EXPECT_EQ(verdict.failure_kind, "") << "seed " << seed << ": " << verdict.detail;
  });
  EXPECT_THAT(seeds, testing::UnorderedElementsAre(5, 6, 7, 8, 9, 10, 11));
}

TEST(Soak, FourMinutesOfDriftChurnAndFaultsKeepQualityAndMemory) {
  const SoakResult result = run_soak({.seed = 2, .period = 60s, .period_count = 4});
  EXPECT_EQ(result.verdict.failure_kind, "") << result.verdict.detail;
  EXPECT_THAT(result.qualities, testing::AllOf(testing::SizeIs(4), testing::Each(testing::Gt(0.5))));
}

std::vector<std::filesystem::path> list_regressions() {
  const std::filesystem::directory_iterator entries(VIEWCAST_SOURCE_DIRECTORY "/tests/lab/fault_search/regressions");
  std::vector<std::filesystem::path> paths(begin(entries), end(entries));
  std::ranges::sort(paths);
  return paths;
}

// Each file is a shrunk schedule that once failed, named for the defect.
class Regression : public testing::TestWithParam<std::filesystem::path> {};

TEST_P(Regression, Passes) {
  const Verdict verdict = check_schedule(scenario::load_scenario(GetParam()));
  EXPECT_EQ(verdict.failure_kind, "") << verdict.detail;
}

INSTANTIATE_TEST_SUITE_P(Schedules, Regression, testing::ValuesIn(list_regressions()),
                         [](const auto& entry) { return entry.param.stem().string(); });

}  // namespace
}  // namespace viewcast::fault_search
