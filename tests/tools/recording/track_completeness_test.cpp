#include "tools/recording/track_completeness.h"

#include <gmock/gmock.h>

namespace viewcast::recording {
namespace {

using testing::ElementsAre;

class TrackCompletenessTest : public testing::Test {
 protected:
  void deliver_messages(Duration first_time, Duration last_time, Duration period = 20ms) {
    for (Duration time = first_time; time <= last_time; time += period) {
      completeness_.record_message(TimePoint(time), {.track = "lon/music",
                                                     .format = "",
                                                     .epoch = epoch_,
                                                     .sequence = ++sequence_,
                                                     .capture_time_us = time.count(),
                                                     .messages_per_second = 50});
    }
  }
  // Lists the track as available. Its idle report advances only if has_reports.
  void list_track(Duration first_time, Duration last_time, bool has_reports = true) {
    for (Duration time = first_time; time <= last_time; time += 500ms) {
      if (has_reports) {
        info_.idle_report_time_us = time.count();
        info_.idle_report_epoch = epoch_;
        info_.idle_report_sequence = sequence_;
      }
      completeness_.record_listing(TimePoint(time), info_);
      completeness_.record_availability(TimePoint(time), info_.track);
      completeness_.record_idle_report(TimePoint(time), info_);
    }
  }
  std::vector<std::string> find_missing_tracks() { return completeness_.find_missing_tracks(TimePoint(60s), 2s); }

  TrackCompleteness completeness_{{"lon/*"}, TimePoint()};
  viewcast_track_info info_{.track = "lon/music", .format = "", .idle_report_time_us = INT64_MIN};
  uint64_t epoch_ = 0;
  uint64_t sequence_ = 0;
};

TEST_F(TrackCompletenessTest, AContinuousTrackHasAGapWhereItHasNoCapture) {
  deliver_messages(0s, 3s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 57.0 s"));
  deliver_messages(13s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 10.0 s"));
}

TEST_F(TrackCompletenessTest, ATrackThatStartsLateIsCompleteOnlyForAWildcard) {
  deliver_messages(30s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre());
  completeness_ = {{"LON/music"}, TimePoint()};
  deliver_messages(30s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 29.0 s"));
}

TEST_F(TrackCompletenessTest, ASparseTrackHasAGapOnlyWithALossOrAFinalOutage) {
  deliver_messages(10s, 50s, 10s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 10.0 s"));
  for (Duration time = 50s; time <= 60s; time += 1s) completeness_.record_availability(TimePoint(time), "lon/music");
  EXPECT_THAT(find_missing_tracks(), ElementsAre());
  ++sequence_;
  deliver_messages(60s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 10.0 s"));
}

TEST_F(TrackCompletenessTest, AnIdleReportRevealsTheLossOfTheLastCues) {
  deliver_messages(0s, 0s);
  list_track(0s, 50s);
  ++sequence_;
  list_track(50500ms, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 9.5 s"));
}

TEST_F(TrackCompletenessTest, AListedTrackWhoseIdleReportsStopHasAGap) {
  deliver_messages(0s, 0s);
  list_track(0s, 57s);
  list_track(57s, 60s, /*has_reports=*/false);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 2.5 s"));
}

TEST_F(TrackCompletenessTest, AnIdleReportExcludesALossOnlyForItsOwnEpoch) {
  deliver_messages(0s, 0s);
  list_track(20s, 50s);
  EXPECT_THAT(completeness_.find_missing_tracks(TimePoint(50s), 2s), ElementsAre());
  ++epoch_;
  sequence_ = 0;
  list_track(55s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 5.0 s"));
}

TEST_F(TrackCompletenessTest, ABurstOfCuesDoesNotMakeATrackContinuous) {
  deliver_messages(0s, 3s, 250ms);
  deliver_messages(60s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre());
}

TEST_F(TrackCompletenessTest, AnOutageBeforeTheFirstCueIsAGap) {
  for (const char* pattern : {"lon/music", "lon/*"}) {
    completeness_ = {{pattern}, TimePoint()};
    sequence_ = 10;
    deliver_messages(8s, 60s, 1s);
    EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 7.0 s"));
  }
}

TEST_F(TrackCompletenessTest, AnIdleReportRevealsTheLossOfANewTracksFirstCue) {
  sequence_ = 1;
  list_track(54s, 59s);
  EXPECT_THAT(find_missing_tracks(), testing::Contains("track lon/music has no message"));
  deliver_messages(59s, 60s, 500ms);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 5.0 s"));
  EXPECT_THAT(completeness_.describe_tracks(),
              ElementsAre("lon/music: 3 messages, 0 lost, 1 published before the subscription"));
}

TEST_F(TrackCompletenessTest, ANewTracksOnlyMessageRevealsTheLossOfItsFirstCue) {
  sequence_ = 1;
  deliver_messages(50s, 50s);
  list_track(50s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 10.0 s"));
}

TEST_F(TrackCompletenessTest, CuesBeforeTheRecordingAreNoLossAfterASlowJoin) {
  sequence_ = 10;
  list_track(2s, 30s);
  deliver_messages(30s, 30s);
  list_track(30s, 60s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre());
}

TEST_F(TrackCompletenessTest, AnOutageBeforeARestartIsAGap) {
  deliver_messages(0s, 3s, 1s);
  ++epoch_;
  sequence_ = 0;
  deliver_messages(11s, 60s, 1s);
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/music has a gap of 8.0 s"));
}

TEST_F(TrackCompletenessTest, AWildcardLacksAListedTrackThatIsUnavailable) {
  deliver_messages(0s, 60s);
  for (const char* name : {"lon/unreachable", "lon/idle", "nyc/unmatched"}) {
    completeness_.record_listing(TimePoint(), {.track = name, .format = ""});
  }
  for (Duration time = 0s; time <= 60s; time += 1s) completeness_.record_availability(TimePoint(time), "lon/idle");
  EXPECT_THAT(find_missing_tracks(), ElementsAre("track lon/unreachable has no message"));
}

TEST(TrackCompletenessSiteTest, OnlyAWildcardLacksTheTracksOfAnUnreachableSite) {
  for (const auto& [pattern, is_incomplete] :
       {std::pair("*/music", true), {"NYC/*", true}, {"lon/*", false}, {"lon/music", false}}) {
    TrackCompleteness completeness({pattern}, TimePoint());
    for (const Duration time : {0s, 1s, 2s, 3s, 4s, 5s}) {
      std::vector<std::string> site_names{"nyc"};
      if (time != 2s) site_names.emplace_back("syd");
      completeness.record_unreachable_sites(TimePoint(time), site_names);
    }
    completeness.record_unreachable_sites(TimePoint(6s), {});
    const std::vector<std::string> lines = completeness.find_missing_tracks(TimePoint(6s), 2s);
    EXPECT_THAT(lines, testing::Contains(testing::StartsWith("site ")).Times(is_incomplete ? 1 : 0)) << pattern;
    if (is_incomplete) EXPECT_THAT(lines.back(), testing::StartsWith("site nyc was unreachable for 5.0 s"));
  }
}

}  // namespace
}  // namespace viewcast::recording
