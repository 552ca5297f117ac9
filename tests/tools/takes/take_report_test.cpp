// The verdicts on a take's reports and on the recorders' answers, case by case.
#include <gmock/gmock.h>

#include "tools/takes/space_monitor.h"
#include "tools/takes/space_verdict.h"

namespace viewcast::takes {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr TimePoint kStartTime(1000s);

// Of a take of 10 s. Its times count from the start cue.
PartReport make_part(const std::string& site_name, Duration join_time = 0s, Duration first_frame_time = 0s) {
  return {.take_name = "run",
          .site_name = site_name,
          .start_time = kStartTime,
          .join_time = kStartTime + join_time,
          .stop_time = kStartTime + 10s,
          .end_time = kStartTime + 10s,
          .site_names = {site_name},
          .sources = {{.name = site_name + "/0",
                       .item_count = 100,
                       .last_item_time = kStartTime + 10s,
                       .first_item_time = kStartTime + first_frame_time}}};
}

std::vector<std::string> list_gaps(std::vector<PartReport> parts, Duration last_item_time = 0s) {
  for (PartReport& part : parts) part = parse_part_report(format_part_report(part), "part");
  const TakeReport report = make_take_report(parts, kStartTime, kStartTime + last_item_time);
  std::vector<std::string> texts;
  texts.reserve(report.gaps.size());
  for (const TakeGap& gap : report.gaps) texts.push_back(report.format_gap(gap));
  return texts;
}

TEST(TakeReportTest, ALateCueIsAGapUnlessTheCacheSuppliesTheFrames) {
  EXPECT_THAT(list_gaps({make_part("lon", 1400ms, 1100ms)}),
              ElementsAre("lon/0: unverified from 0.00 to 1.10 s (the recorder started late)"));
  EXPECT_EQ(describe_part_problem(make_part("lon", 1400ms, 1100ms)), "gaps in lon/0");
  EXPECT_THAT(list_gaps({make_part("lon", 1400ms, 0ms)}), IsEmpty());
}

TEST(TakeReportTest, TheWaitForAKeyFrameAfterATimelyCueIsNoGap) {
  EXPECT_THAT(list_gaps({make_part("lon", 200ms, 1500ms)}), IsEmpty());
}

// A known issue: expect a gap once it is fixed.
TEST(TakeReportTest, ExpectedFailureAStreamThatBeginsUnderHalfASecondLateHasNoGap) {
  EXPECT_THAT(list_gaps({make_part("lon", 450ms, 450ms)}), IsEmpty());
}

// A known issue: expect no gap once it is fixed. The gateway's cache has supplied the frames during the restart.
TEST(TakeReportTest, ExpectedFailureARestartThatLosesNoFrameIsUnverified) {
  PartReport first = make_part("lon");
  first.stop_time.reset();
  first.end_time = first.sources[0].last_item_time = kStartTime + 5s;
  PartReport second = make_part("lon", 5200ms, 4900ms);
  second.part_number = 2;
  EXPECT_THAT(list_gaps({first, second}), ElementsAre(HasSubstr("lon: unverified from 5.00 to 5.20 s")));
}

TEST(TakeReportTest, TheStatusOfARestartedRecorderHasAGap) {
  PartReport part = make_part("lon", 6s, 6s);
  EXPECT_EQ(describe_part_problem(part), "gaps in lon");
  part.stop_time = part.end_time = std::nullopt;
  EXPECT_EQ(describe_part_problem(part), "gaps in lon");
}

TEST(TakeReportTest, AnEarlierStopIsAGapOnlyIfItWasSentOffTheAir) {
  PartReport part = make_part("lon");
  part.stop_time = part.end_time = kStartTime + 4s;
  EXPECT_THAT(list_gaps({part, make_part("nyc")}), IsEmpty());
  part.is_stop_private = true;
  EXPECT_THAT(list_gaps({part, make_part("nyc")}),
              ElementsAre("lon: unverified from 4.00 to 10.00 s (the take was stopped)"));
}

TEST(TakeReportTest, IfEverySiteStopsOffTheAirTheLastItemEndsTheTake) {
  std::vector parts{make_part("lon"), make_part("nyc")};
  parts[0].stop_time = parts[0].end_time = kStartTime + 4s;
  for (PartReport& part : parts) part.is_stop_private = true;
  EXPECT_THAT(list_gaps(parts, 3s), IsEmpty());
  EXPECT_THAT(list_gaps(parts, 10s), ElementsAre("lon: unverified from 4.00 to 10.00 s (the take was stopped)"));
}

TEST(TakeReportTest, WhatARecorderLacksAfterTheStopCueIsNoGap) {
  PartReport part = make_part("lon");
  part.end_time = kStartTime + 20s;
  part.sources[0].gaps = {{GapKind::kUnverified, kStartTime + 11s, kStartTime + 20s}};
  EXPECT_THAT(list_gaps({part}), IsEmpty());
}

TEST(TakeReportTest, ALossAmongManyWithheldGapsIsListed) {
  recording::SourceReport report("frame", kStartTime);
  for (int index = 0; index < 300; ++index) {
    const TimePoint time = kStartTime + index * 10ms;
    report.add_gap({.kind = index == 200 ? GapKind::kLost : GapKind::kWithheld, .start_time = time, .end_time = time});
  }
  PartReport part = make_part("lon");
  part.sources = {report.make_account("lon/0")};
  EXPECT_THAT(list_gaps({part}), testing::Contains("lon/0: lost from 2.00 to 2.00 s"));
  EXPECT_EQ(describe_part_problem(part), "gaps in lon/0");
}

TEST(TakeReportTest, OverlappingPartsOfASiteLeaveNoGap) {
  PartReport second = make_part("lon", 5s, 5s);
  second.part_id = 7;
  PartReport replaced = make_part("lon");
  replaced.stop_time.reset();
  replaced.end_time = kStartTime + 6s;
  EXPECT_THAT(list_gaps({second, replaced}), IsEmpty());
  second.stop_time.reset();
  second.end_time = kStartTime + 6s;
  EXPECT_THAT(list_gaps({second, make_part("lon")}), IsEmpty());
  second.join_time = second.sources[0].first_item_time = kStartTime + 7s;
  EXPECT_THAT(list_gaps({second, replaced}), testing::Contains(HasSubstr("lon: unverified from 6.00 to 7.00 s")));
}

TEST(SiteRosterTest, AnUnreachableSiteNeedsARecorderUnlessItIsKnownToOnlyWatch) {
  SiteRoster roster;
  const auto list_expected_sites = [&roster](SpaceState space) {
    roster.filter_sites(std::vector<std::string>{"lobby", "lon", "syd"}, space);
    return space.list_expected_sites();
  };
  EXPECT_THAT(list_expected_sites({.site_names = {"lon"}, .unreachable_site_names = {"syd"}}),
              ElementsAre("lon", "syd"));
  EXPECT_THAT(list_expected_sites({.unreachable_site_names = {"lobby", "lon", "syd"}}), ElementsAre("lon", "syd"));
}

TEST(SiteRosterTest, AnUnreachableSiteThatHadARecorderIsExpected) {
  SiteRoster roster;
  const std::vector<std::string> known_names{"lobby", "lon"};
  SpaceState space;
  roster.record_recorder("lon");
  roster.filter_sites(known_names, space);
  space.unreachable_site_names = {"lobby", "lon"};
  roster.filter_sites(known_names, space);
  EXPECT_THAT(space.list_expected_sites(), ElementsAre("lon"));
}

TEST(SiteRosterTest, AStoppedSiteIsExpectedUnlessItIsARelayThatNeverHadASource) {
  SiteRoster roster;
  roster.record_recorder("hub");
  const std::vector<AbsentSite> absent_sites{{.site_name = "hub", .has_stopped = true, .is_relay = true},
                                             {.site_name = "lon", .has_stopped = true},
                                             {.site_name = "relay-1", .has_stopped = true, .is_relay = true},
                                             {.site_name = "relay-2", .is_relay = true}};
  SpaceState space{.unreachable_site_names = {"relay-2"}};
  roster.filter_sites({}, space, absent_sites);
  EXPECT_THAT(space.list_expected_sites(), ElementsAre("hub", "lon"));
  EXPECT_THAT(space.stopped_site_names, ElementsAre("hub", "lon"));
}

SiteAnswer make_answer(PartPhase phase, const std::string& take_name) {
  return {.status = PartStatus{.phase = phase, .take_name = take_name, .site_names = {"lon", "nyc"}},
          .take_name = phase == PartPhase::kRecording ? std::optional(take_name) : std::nullopt,
          .has_answered = true};
}

TEST(SpaceVerdictTest, StopNeedsAPartOfTheLastTakeFromEverySiteWithASource) {
  std::map<std::string, SiteAnswer> answers{{"lobby", make_answer(PartPhase::kIdle, "")},
                                            {"lon", make_answer(PartPhase::kFinished, "2")},
                                            {"nyc", make_answer(PartPhase::kFinished, "2")}};
  EXPECT_TRUE(make_space_verdict(TakeCommand::kStop, answers).is_confirmed);
  for (const SiteAnswer& answer : {make_answer(PartPhase::kFinished, "1"), make_answer(PartPhase::kIdle, "")}) {
    answers["lon"] = answer;
    const SpaceVerdict verdict = make_space_verdict(TakeCommand::kStop, answers);
    EXPECT_FALSE(verdict.is_confirmed);
    EXPECT_THAT(verdict.lines.at(1), HasSubstr("it reports no part of 2"));
  }
  EXPECT_TRUE(make_space_verdict(TakeCommand::kStatus, answers).is_confirmed);
}

TEST(SpaceVerdictTest, StatusFailsWhileOnlySomeSitesRecord) {
  const SpaceVerdict verdict = make_space_verdict(
      TakeCommand::kStatus,
      {{"lon", make_answer(PartPhase::kFinished, "1")}, {"nyc", make_answer(PartPhase::kRecording, "1")}});
  EXPECT_FALSE(verdict.is_confirmed);
  EXPECT_THAT(verdict.lines, ElementsAre("lon: finished 1; nyc is in the take 1", "nyc: recording 1"));
}

TEST(SpaceVerdictTest, TheProblemOfAnEarlierTakeFailsEveryCommandButStart) {
  SiteAnswer answer = make_answer(PartPhase::kRecording, "2");
  answer.status.value().problem = "earlier take 1: Input/output error";
  answer.status.value().is_problem_earlier = true;
  EXPECT_TRUE(make_space_verdict(TakeCommand::kStart, {{"nyc", answer}}).is_confirmed);
  EXPECT_FALSE(make_space_verdict(TakeCommand::kStatus, {{"nyc", answer}}).is_confirmed);
}

}  // namespace
}  // namespace viewcast::takes
