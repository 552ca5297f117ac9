#include "tools/recording/track_completeness.h"

#include <gmock/gmock.h>

namespace viewcast::recording {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Names = std::vector<std::string>;

constexpr Duration kStopTime = 10s;

class TrackCompletenessTest : public testing::Test {
 protected:
  TrackCompletenessTest() { record_idle_report(1ms); }

  void start_recording(const Names& patterns, const Names& site_names = {}) {
    completeness = TrackCompleteness(patterns, site_names, TimePoint());
    record_idle_report(1ms);
  }

  bool record_message(Duration time) {
    return completeness.record_message(
        {.track = "a/cues", .epoch = epoch, .sequence = ++sequence, .capture_time_us = time.count()});
  }

  void lose_messages(uint64_t message_count, viewcast_track_gap gap = VIEWCAST_TRACK_GAP_LOST) {
    EXPECT_FALSE(completeness.record_message(
        {.track = "a/cues", .epoch = epoch, .sequence = sequence + 1, .gap = gap, .gap_message_count = message_count}));
    sequence += message_count;
  }

  void record_idle_report(Duration time, TimePoint closed_time = kNever) {
    completeness.record_listing({.track = "a/cues",
                                 .idle_report_time_us = time.count(),
                                 .idle_report_epoch = epoch,
                                 .idle_report_sequence = sequence,
                                 .complete_time_us = time.count()},
                                closed_time);
  }

  // Lists the track as closed at `time`, and confirms that with a later idle report.
  void close_track(Duration time) {
    record_idle_report(time - 100ms, TimePoint(time));
    record_idle_report(time + 400ms, TimePoint(time + 400ms));
  }

  [[nodiscard]] TimePoint get_accounted_time() const {
    std::vector<SourceAccount> accounts;
    completeness.append_accounts(accounts);
    return accounts.at(0).last_item_time;
  }

  void record_sites(Duration start_time, Duration end_time, const Names& known_names, const Names& unreachable_names) {
    for (Duration time = start_time; time <= end_time; time += 100ms)
      completeness.record_sites(TimePoint(time), known_names, unreachable_names);
  }

  Verdict finish_recording(bool has_later_report = true) {
    completeness.stop_recording(TimePoint(kStopTime), make_site_id("a"));
    if (has_later_report) record_idle_report(kStopTime + 100ms);
    Verdict verdict;
    completeness.append_verdict(tolerances, verdict);
    return verdict;
  }

  TrackCompleteness completeness{{"a/cues"}, {}, TimePoint()};
  Tolerances tolerances;
  uint64_t epoch = 1;
  uint64_t sequence = 20;
};

TEST_F(TrackCompletenessTest, SilenceAfterALongBurstIsNoLoss) {
  for (int index = 1; index <= 80; ++index) record_message(index * 50ms);
  record_message(9s);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, ATrackThatConfirmsItsSilenceIsComplete) {
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, ElementsAre("a/cues: 0 messages, 0 lost"));
  EXPECT_THAT(verdict.failures, IsEmpty());
}

// A known issue: expect no failure once it is fixed. A gateway lists a crashed publisher's track for 2 s.
TEST_F(TrackCompletenessTest, ExpectedFailureAPublisherThatCrashedBeforeTheStartIsUnverified) {
  completeness = TrackCompleteness({"a/cues"}, {}, TimePoint(1s));
  record_idle_report(500ms);
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, ElementsAre(HasSubstr("unverified from 0.00")));
}

TEST_F(TrackCompletenessTest, AStatedLimitFindsAStalledTrack) {
  tolerances.max_silences = {{"*/cues", 2s}};
  record_message(1s);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("a/cues has no message for 9.00 s")));
}

TEST_F(TrackCompletenessTest, AShortLossFailsTheRecording) {
  record_message(1s);
  lose_messages(2);
  record_message(1100ms);
  EXPECT_THAT(finish_recording().failures,
              ElementsAre("a/cues has a gap, lost from 1.00 to 1.10 s: messages 22 to 23"));
}

TEST_F(TrackCompletenessTest, TheLossOfTheLastMessageFailsTheRecording) {
  record_message(9800ms);
  lose_messages(1);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("messages 22 to 22")));
}

TEST_F(TrackCompletenessTest, AMessageThatIsStillPendingAtTheEndIsLost) {
  record_message(1s);
  completeness.record_listing({.track = "a/cues", .pending_message_count = 3});
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures,
              ElementsAre(HasSubstr("lost from 1.00 to 10.00 s: messages 22 to 24")));
}

TEST_F(TrackCompletenessTest, APendingMessageThatArrivesAfterTheLastListingIsNotLost) {
  completeness.record_listing({.track = "a/cues", .pending_message_count = 1});
  record_message(1s);
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, ElementsAre(HasSubstr("unverified from 1.00")));
}

TEST_F(TrackCompletenessTest, APendingMessageFromBeforeTheRecordingIsNotLost) {
  completeness.record_listing({.track = "a/cues", .pending_message_count = 1});
  completeness.skip_message("a/cues");
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, ElementsAre(HasSubstr("unverified from 0.00")));
}

TEST_F(TrackCompletenessTest, WithheldMessagesAreNamedAndAreNoLoss) {
  record_message(1s);
  lose_messages(2, VIEWCAST_TRACK_GAP_WITHHELD);
  record_message(5s);
  const Verdict verdict = finish_recording();
  EXPECT_THAT(verdict.details, Contains("  withheld from 1.00 to 5.00 s: messages 22 to 23"));
  EXPECT_THAT(verdict.failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, AMessageAfterTheStopConfirmsTheEndAndIsNotRecorded) {
  EXPECT_TRUE(record_message(1s));
  completeness.stop_recording(TimePoint(kStopTime), make_site_id("a"));
  EXPECT_TRUE(record_message(kStopTime));
  EXPECT_TRUE(completeness.expects_messages());
  EXPECT_FALSE(record_message(kStopTime + 1ms));
  EXPECT_FALSE(completeness.expects_messages());
  lose_messages(1);
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, TheEndIsUnverifiedWithoutALaterReport) {
  record_message(1s);
  record_idle_report(9s);
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures,
              ElementsAre(HasSubstr("unverified from 9.00 to 10.00 s")));
}

TEST_F(TrackCompletenessTest, TheTimeBetweenTwoPublishersIsUnverified) {
  record_message(1s);
  record_idle_report(4s);
  ++epoch;
  sequence = 0;
  record_idle_report(5s);
  EXPECT_THAT(finish_recording().failures,
              ElementsAre("a/cues has a gap, unverified from 4.00 to 5.00 s (the publisher restarted)"));
}

TEST_F(TrackCompletenessTest, AMessageOfANewEpochLeavesTheTimeBeforeItUnverified) {
  record_message(1s);
  ++epoch;
  sequence = 0;
  record_message(9s);
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("unverified from 1.00 to 9.00 s")));
}

TEST_F(TrackCompletenessTest, AClosedTrackEndsWithoutAGap) {
  record_message(1s);
  close_track(2s);
  record_sites(0s, kStopTime, {"a"}, {});
  completeness.stop_recording(TimePoint(kStopTime), make_site_id("a"));
  EXPECT_FALSE(completeness.expects_messages());
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, AClosedTrackIsUnverifiedWithoutALaterReport) {
  record_idle_report(1900ms, TimePoint(2s));
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures,
              ElementsAre(HasSubstr("unverified from 1.90 to 10.00 s")));
}

TEST_F(TrackCompletenessTest, AClosedTrackStillReportsItsLosses) {
  record_message(1s);
  lose_messages(1);
  close_track(2s);
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, ElementsAre(HasSubstr("messages 22 to 22")));
}

TEST_F(TrackCompletenessTest, ATrackThatIsClosedInItsFirstListingNeedsNoReport) {
  completeness = TrackCompleteness({"a/*"}, {}, TimePoint());
  completeness.record_listing({.track = "a/cues", .complete_time_us = INT64_MIN}, TimePoint(100ms));
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, AMessageFromBeforeTheRecordingDoesNotReopenAClosedTrack) {
  completeness = TrackCompleteness({"a/cues"}, {}, TimePoint(1s));
  for (const Duration time : {100ms, 200ms}) {
    EXPECT_TRUE(record_message(time));
    completeness.record_listing({.track = "a/cues"}, TimePoint(1s + time));
  }
  record_sites(1s, kStopTime, {"a"}, {});
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, AReopenedTrackHasNoGapAndMustConfirmItsEndAgain) {
  close_track(2s);
  ++epoch;
  sequence = 0;
  record_message(8s);
  record_idle_report(9s);
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures,
              ElementsAre(HasSubstr("a gap, unverified from 9.00 to 10.00 s")));
}

TEST_F(TrackCompletenessTest, TheSiteOfAClosedTrackMustStayReachable) {
  close_track(2s);
  record_sites(0s, 4s, {"a"}, {});
  record_sites(4100ms, kStopTime, {"a"}, {"a"});
  EXPECT_THAT(finish_recording(/*has_later_report=*/false).failures, ElementsAre(HasSubstr("site a was unreachable")));
}

// After a recorder's crash, a track's gap starts at the accounted time.
TEST_F(TrackCompletenessTest, TheAccountOfASilentOrClosedTrackAdvances) {
  record_message(1s);
  record_idle_report(4s);
  EXPECT_EQ(get_accounted_time(), TimePoint(4s));
  close_track(5s);
  record_sites(0s, 60s, {"a"}, {});
  EXPECT_EQ(get_accounted_time(), TimePoint(60s - TrackCompleteness::kMaxSiteOutage));
}

TEST_F(TrackCompletenessTest, APatternWithoutATrackFails) {
  start_recording({"*/cues", "*/music"});
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("*/music has no message")));
}

TEST_F(TrackCompletenessTest, AWildcardLacksAListedTrackThatDeliversNothing) {
  start_recording({"*/cues"});
  completeness.record_listing({.track = "b/cues"});
  completeness.record_listing({.track = "b/music"});
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("b/cues has no message")));
}

TEST_F(TrackCompletenessTest, AnUnreachableSiteFailsOnlyAPatternThatMayMatchAnUnknownTrack) {
  for (const auto& [pattern, site_name, failure_count] :
       {std::tuple("*/cues", "b", 1U), {"a/*", "a", 1U}, {"a/*", "b", 0U}, {"a/cues", "a", 0U}}) {
    start_recording({pattern});
    record_message(1s);
    record_sites(0s, 2s, {"a", "b"}, {});
    record_sites(2s, 4100ms, {"a", "b"}, {site_name});
    EXPECT_EQ(finish_recording().failures.size(), failure_count) << pattern << " " << site_name;
  }
}

TEST_F(TrackCompletenessTest, AnOutageOfASiteIsInTheAccountsWhileItLastsAndAfterwards) {
  start_recording({"a/*"});
  const auto list_site_gaps = [this] {
    std::vector<SourceAccount> accounts;
    completeness.append_accounts(accounts);
    std::vector<std::pair<TimePoint, TimePoint>> intervals;
    for (const Gap& gap : accounts.back().gaps) intervals.emplace_back(gap.start_time, gap.end_time);
    return intervals;
  };
  record_sites(0s, 1s, {"a"}, {});
  record_sites(1100ms, 4s, {}, {});
  EXPECT_THAT(list_site_gaps(), ElementsAre(std::pair(TimePoint(1s), TimePoint(4s))));
  record_sites(4100ms, 9s, {"a"}, {});
  EXPECT_THAT(list_site_gaps(), ElementsAre(std::pair(TimePoint(1s), TimePoint(4100ms))));
}

TEST_F(TrackCompletenessTest, OnlyALongStallOfTheRecorderIsAnOutage) {
  for (const Duration stall : {TrackCompleteness::kMaxStall, TrackCompleteness::kMaxStall + 1ms}) {
    start_recording({"a/*"});
    record_sites(0s, 1s, {"a"}, {});
    record_sites(1s + stall, kStopTime, {"a"}, {});
    EXPECT_EQ(finish_recording().failures.empty(), stall == TrackCompleteness::kMaxStall);
  }
}

TEST_F(TrackCompletenessTest, AnOutageThatTheGatewayListsOnlyAfterTheStopFailsAWildcard) {
  for (const Names& unreachable_names : {Names{}, Names{"b"}}) {
    start_recording({"*/cues"});
    record_sites(0s, kStopTime, {"a", "b"}, {});
    completeness.stop_recording(TimePoint(kStopTime), make_site_id("a"));
    record_idle_report(kStopTime + 100ms);
    record_sites(kStopTime + 100ms, kStopTime + 1100ms, {"a", "b"}, {});
    EXPECT_TRUE(completeness.expects_messages());
    record_sites(kStopTime + 1200ms, kStopTime + 1500ms, {"a", "b"}, unreachable_names);
    EXPECT_FALSE(completeness.expects_messages());
    Verdict verdict;
    completeness.append_verdict(tolerances, verdict);
    EXPECT_EQ(verdict.failures.size(), unreachable_names.size());
  }
}

TEST_F(TrackCompletenessTest, AShortListingOfASilentSiteFailsAWildcard) {
  for (const Names& silent_names : {Names{}, Names{"b"}}) {
    start_recording({"*/cues"});
    record_sites(0s, 4s, {"a", "b"}, {});
    completeness.record_sites(TimePoint(4100ms), Names{"a", "b"}, Names{"b"}, silent_names);
    record_sites(4200ms, kStopTime, {"a", "b"}, {});
    EXPECT_EQ(finish_recording().failures.size(), silent_names.size());
  }
}

TEST_F(TrackCompletenessTest, ShortOutagesOfASiteAreNotAdded) {
  start_recording({"*/cues"});
  for (const Duration time : {0s, 2s, 4s}) {
    record_sites(time, time + 400ms, {"a", "b"}, {});
    record_sites(time + 500ms, time + 1900ms, {"a", "b"}, {"b"});
  }
  EXPECT_THAT(finish_recording().failures, IsEmpty());
}

TEST_F(TrackCompletenessTest, TheVerdictNamesTheSitesThatAWildcardCovers) {
  start_recording({"*/cues"});
  record_sites(0s, kStopTime, {"b", "a", "c"}, {"c"});
  EXPECT_THAT(finish_recording().details, Contains("the wildcards cover only these sites: a, b"));
}

TEST_F(TrackCompletenessTest, AListedSiteThatTheGatewayDoesNotKnowFails) {
  start_recording({"*/cues"}, {"A", "b"});
  record_sites(0s, kStopTime, {"a"}, {});
  EXPECT_THAT(finish_recording().failures, ElementsAre(HasSubstr("site b was unreachable for 10.0 s")));
}

TEST_F(TrackCompletenessTest, APeerWithoutANameFailsOnlyWithoutAListOfSites) {
  for (const Names& site_names : {Names{}, Names{"a", "b"}}) {
    start_recording({"*/cues"}, site_names);
    record_sites(0s, kStopTime, {"a", "b"}, {""});
    EXPECT_EQ(finish_recording().failures.size(), site_names.empty() ? 1 : 0);
  }
}

}  // namespace
}  // namespace viewcast::recording
