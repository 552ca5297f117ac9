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
                                                     .sequence = ++sequence_,
                                                     .capture_time_us = time.count(),
                                                     .messages_per_second = 50});
    }
  }
  std::vector<std::string> find_missing_tracks() { return completeness_.find_missing_tracks(TimePoint(60s), 2s); }

  TrackCompleteness completeness_{{"lon/*"}, TimePoint()};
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

}  // namespace
}  // namespace viewcast::recording
