#include "tools/recording/track_replayer.h"

#include <gtest/gtest.h>

namespace viewcast::recording {
namespace {

TEST(TrackReplayerTest, RaisesOnlyTheDeclaredRateThatTheRecordingExceeds) {
  const TrackSummary track{
      .message_count = 6000, .byte_count = 6000, .declaration = {.bits_per_second = 64'000, .messages_per_second = 50}};
  const TrackDeclaration declaration = make_replay_declaration(track, {.duration_seconds = 100});
  EXPECT_EQ(declaration.messages_per_second, 60);
  EXPECT_EQ(declaration.bits_per_second, 64'000);
}

}  // namespace
}  // namespace viewcast::recording
