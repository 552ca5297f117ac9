#include "lab/report/report_page.h"

#include <gmock/gmock.h>

#include "lab/report/event_costs.h"
#include "lab/report/report_summary.h"
#include "lab/report/svg_plot.h"
#include "lab/scenario/scenario.h"

namespace viewcast::report {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(LinePlot, EndsItsAxesAtRoundNumbersAndMapsPointsOntoThem) {
  const std::string svg = draw_line_plot({.series = {{"series", {{0, 0}, {30, 0.5}, {15, 0.93}}}}});
  EXPECT_THAT(svg, HasSubstr(R"(d="M44.0,216.0h0L544.0,121.0L294.0,39.3")"));
  EXPECT_THAT(svg, HasSubstr(">0.8<"));
  EXPECT_THAT(svg, Not(HasSubstr(">1.2<")));
}

TEST(ReportPage, PlotsLatencyFromTheEarliestCaptureOfEachInstant) {
  const history::RunHistory history{.frames = {{"a/0", 100ms, 1}, {"a/1", 110ms, 2}},
                                    .viewers = {{"viewer",
                                                 {{250ms, history::Instant{1, {{"a/1", 2}, {"a/0", 1}}}},
                                                  {260ms, history::StreamStatus{"a/2", false, "offline"}}}}}};
  const std::string page = format_report_page({.duration_s = 1}, history, {});
  EXPECT_THAT(page, HasSubstr(R"(d="M294.0,121.0h0")"));  // 150 ms of 300, in the middle of the only second.
  EXPECT_THAT(page, HasSubstr(">offline<"));
}

TEST(LinePlot, DrawsNoLineThroughAGap) {
  EXPECT_THAT(draw_line_plot({.series = {{"series", {{0, 0}, {15, std::nullopt}, {30, 1}}}}}),
              HasSubstr(R"(d="M44.0,216.0h0M544.0,26.0h0")"));
}

scenario::Scenario make_scenario_with_events() {
  return {.duration_s = 12,
          .warmup_s = 2,
          .sites = {{.name = "nyc"}},
          .events = {{0, {}, scenario::RebindNat{}},
                     {4.5, 1, scenario::GatewayFault{.gateway_index = 0}},
                     {4.9, {}, scenario::CameraFault{.stream = "nyc/3"}},
                     {10, {}, scenario::SetSite{.uplink_mbps = 20}},
                     {15, {}, scenario::RebindNat{}}}};
}

TEST(EventCosts, ChargesEachGroupTheShortfallUntilItsRecovery) {
  const std::vector<double> qualities{0.2, 0.9, 0.9, 0.9, 0.9, 0.4, 0.7, 0.9, 0.1, 0.9, 0.05, 0.05};
  const std::vector<EventGroup> groups = compute_event_costs(make_scenario_with_events(), qualities);
  ASSERT_EQ(groups.size(), 3);
  EXPECT_FALSE(groups[0].cost);
  EXPECT_THAT(groups[1].descriptions,
              testing::ElementsAre("4.5 s: Gateway 0 of nyc is killed, for 1 s", "4.9 s: Camera nyc/3 is killed"));
  const EventCost crash_cost = groups[1].cost.value_or(EventCost{});
  EXPECT_NEAR(crash_cost.lost_quality, (0.5 + 0.2) / 10, 1e-9);  // The drop in second 8 follows the recovery.
  EXPECT_EQ(crash_cost.lowest_quality, 0.4);
  EXPECT_EQ(crash_cost.recovery_time_s, 3);
  EXPECT_THAT(groups[2].cost, testing::Optional(testing::Field(&EventCost::recovery_time_s, std::nullopt)));
}

TEST(EventCosts, ACrashAmongHarmlessEventsKeepsItsCostAndComesFirst) {
  scenario::Scenario scenario{.duration_s = 16, .warmup_s = 6, .sites = {{.name = "nyc"}}};
  for (int index = 1; index < 400; ++index) {
    const double time_s = index * 0.04;
    if (index == 172) scenario.events.push_back({time_s, 6, scenario::GatewayFault{.gateway_index = 0}});
    if (index == 250) scenario.events.push_back({time_s, 0.9, scenario::CameraFault{.stream = "nyc/3"}});
    if (index == 300) scenario.events.push_back({time_s, {}, scenario::RebindNat{}});
    scenario.events.push_back({time_s, {}, scenario::SetSite{.uplink_mbps = 200}});
  }
  const std::vector<double> qualities{1, 1, 1, 1, 1, 1, 1, 0.6, 0.5, 0.5, 0.3, 0.5, 0.5, 1, 1, 1};
  const EventSelection selection = select_event_groups(scenario, compute_event_costs(scenario, qualities));
  std::vector<double> costs;
  costs.reserve(selection.groups.size());
  for (const EventGroup& group : selection.groups) costs.push_back(group.cost.value_or(EventCost{}).lost_quality);
  EXPECT_THAT(costs, testing::Pointwise(testing::DoubleNear(1e-9), {0.29, 0.02, 0.0}));
  EXPECT_THAT(selection.groups.at(0).descriptions.at(0), HasSubstr("Gateway 0 of nyc is killed"));
  EXPECT_LT(format_event_table(selection).size(), 2000);
  EXPECT_THAT(format_event_table(selection),
              testing::ContainsRegex("is killed, for 6 s</div><small>Changes of settings[^<]*: [0-9]+<"));
}

TEST(EventCosts, FaultsThatOverlapInPartShareTheirCost) {
  const scenario::Scenario scenario{
      .duration_s = 12,
      .warmup_s = 2,
      .events = {{3, 4, scenario::CameraFault{.stream = "a/0"}}, {5, 4, scenario::CameraFault{.stream = "a/1"}}}};
  const auto groups =
      compute_event_costs(scenario, std::vector<double>{1, 1, 1, 0.8, 0.8, 0.6, 0.6, 0.8, 0.8, 1, 1, 1});
  ASSERT_EQ(groups.size(), 1);
  EXPECT_NEAR(groups[0].cost.value_or(EventCost{}).lost_quality, 0.16, 1e-9);
}

TEST(EventCosts, AFaultThatStartsAsAnotherEndsSharesItsCostIfTheQualityStaysLow) {
  const scenario::Scenario scenario{
      .duration_s = 12,
      .warmup_s = 2,
      .events = {{3, 2, scenario::CameraFault{.stream = "a/0"}}, {5, 4, scenario::CameraFault{.stream = "a/1"}}}};
  const auto groups =
      compute_event_costs(scenario, std::vector<double>{1, 1, 1, 0.8, 0.8, 0.8, 0.8, 0.8, 0.8, 1, 1, 1});
  ASSERT_EQ(groups.size(), 1);
  EXPECT_EQ(groups[0].descriptions.size(), 2);
  EXPECT_EQ(compute_event_costs(scenario, std::vector<double>{1, 1, 1, 0.8, 0.8, 1, 1, 1, 1, 1, 1, 1}).size(), 2);
}

TEST(EventCosts, ADropDuringABurstOfViewChangesIsOnlyAnUpperBound) {
  const scenario::Scenario scenario{.duration_s = 6, .warmup_s = 1, .events = {{3, 1, scenario::CameraFault{"a/0"}}}};
  const auto format_table = [&](const std::vector<double>& view_change_counts) {
    return format_event_table(
        {compute_event_costs(scenario, std::vector{1.0, 1.0, 1.0, 0.5, 1.0, 1.0}, view_change_counts)});
  };
  EXPECT_THAT(format_table({9, 9, 9, 40, 9, 9}), HasSubstr("at most <b>10.0"));
  EXPECT_THAT(format_table({9, 9, 9, 12, 9, 40}), HasSubstr("<td><b>10.0"));
}

TEST(ReportPage, NamesEventsAndStatesTheVerdictWithWarnings) {
  checker::Report report{.scores = {.view_quality = 0.875, .latency_ms = {.count = 1}}};
  report.scores.quality_by_second = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0.5, 0.5};
  const std::string page = format_report_page(make_scenario_with_events(), {}, report, {"The run was interrupted."});
  EXPECT_THAT(page, HasSubstr("10 s: The line of nyc changes: uplink_mbps = 20"));
  EXPECT_THAT(page, HasSubstr("All four promises held, and viewers got 87%"));
  EXPECT_THAT(page, HasSubstr("The run was interrupted."));
  report.violation_counts = {{"integrity.late", 25}, {"integrity.order", 1}};
  EXPECT_THAT(format_report_page({}, {}, report),
              testing::AllOf(HasSubstr("Violations: 26"), HasSubstr("and 5 more"), Not(HasSubstr("promises held"))));
}

TEST(ReportPage, ShowsNoFigureAndNoSuccessWithoutSamples) {
  const std::string page = format_report_page({}, {}, {});
  EXPECT_THAT(page, HasSubstr("<th>Latency</th><td><b>no samples"));
  EXPECT_THAT(page, Not(HasSubstr("0&nbsp;ms")));
  EXPECT_THAT(page, HasSubstr("no frame was delivered"));
}

TEST(ReportPage, EscapesEveryTextOfTheRunAndSurvivesAnEmptyHistory) {
  const checker::Report report{.violation_counts = {{"integrity.late", 1}},
                               .violations = {{"integrity.late", "<script>", 0s, "<script>"}},
                               .scores = {.quality_by_viewer = {{"<script>", 1}}}};
  const std::string page = format_report_page({.name = "<script>", .policy = "<script>"}, {}, report);
  EXPECT_THAT(page, HasSubstr("integrity.late"));
  EXPECT_THAT(page, Not(HasSubstr("<script")));
  EXPECT_THAT(page, Not(HasSubstr("nan")));
}

}  // namespace
}  // namespace viewcast::report
