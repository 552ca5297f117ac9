#include "tools/recording/track_replayer.h"

#include <gtest/gtest.h>

namespace viewcast::recording {
namespace {

TEST(TrackReplayerTest, RaisesOnlyTheDeclaredRateThatTheRecordingExceeds) {
  TrackSummary track;
  for (uint64_t index = 0; index < 6000; ++index) track.add_message({"", 64'000, 50}, index * 16'666'667, 1);
  const TrackDeclaration declaration = make_replay_declaration(track);
  EXPECT_EQ(declaration.messages_per_second, 60);
  EXPECT_EQ(declaration.bits_per_second, 64'000);
}

TEST(TrackReplayerTest, DeclaresTheRatesOfTheBusiestPart) {
  TrackSummary track;
  for (uint64_t index = 0; index < 500; ++index) track.add_message({"", 1000, 50}, index * 10'000'000, 4);
  track.add_message({"", 1000, 50}, 100'000'000'000, 4);
  const TrackDeclaration declaration = make_replay_declaration(track);
  EXPECT_EQ(declaration.messages_per_second, 100);
  EXPECT_EQ(declaration.bits_per_second, 3200);
}

}  // namespace
}  // namespace viewcast::recording
