#include "core/link/peer_decode_state.h"

#include <gtest/gtest.h>

#include <string>

namespace viewcast {
namespace {

constexpr TimePoint kNow{10s};
constexpr TrackId kTrack{SiteId{1}, 0};

FrameInfo make_frame(uint32_t number, bool is_keyframe = false) {
  return {.track = kTrack, .frame_number = number, .is_keyframe = is_keyframe};
}

// Queues frame i as a key frame if kinds[i] is K, and as a delta frame if it is d.
void queue_frames(PeerDecodeState& state, const std::string& kinds) {
  for (uint32_t number = 0; number < kinds.size(); ++number) {
    if (kinds[number] != ' ') state.record_queued_frame(kNow, make_frame(number, kinds[number] == 'K'));
  }
}

// An x for each undecodable frame.
std::string describe_frames(const PeerDecodeState& state, const std::string& kinds) {
  std::string text;
  for (uint32_t number = 0; number < kinds.size(); ++number) {
    text += state.is_decodable(make_frame(number, kinds[number] == 'K')) ? '.' : 'x';
  }
  return text;
}

TEST(PeerDecodeStateTest, ADroppedFrameCostsTheFramesUpToTheNextKeyFrame) {
  PeerDecodeState state;
  queue_frames(state, "KdddKddd");
  state.record_dropped_frame(make_frame(1));
  EXPECT_EQ(describe_frames(state, "KdddKddd"), "..xx....");
}

TEST(PeerDecodeStateTest, ANewSubscriberNeedsAKeyFrameUntilTheTimeout) {
  PeerDecodeState state;
  state.await_keyframe(kNow, kTrack);
  queue_frames(state, "ddddKddd");
  EXPECT_EQ(describe_frames(state, "ddddKddd"), "xxxx....");
  state.record_dropped_frame(make_frame(4, true));
  EXPECT_EQ(describe_frames(state, "ddddKddd"), "xxxx.xxx");
  state.record_queued_frame(kNow + PeerDecodeState::kBrokenChainTimeout, make_frame(8));
  EXPECT_TRUE(state.is_decodable(make_frame(8)));
}

TEST(PeerDecodeStateTest, FramesThatWereNeverQueuedMayComeFromAnotherParent) {
  PeerDecodeState state;
  queue_frames(state, "  dd  dd");
  EXPECT_EQ(describe_frames(state, "dddddddd"), "........");
}

TEST(PeerDecodeStateTest, AnotherParentMayHaveSentTheKeyFrame) {
  PeerDecodeState state;
  queue_frames(state, "Kdd");
  state.record_dropped_frame(make_frame(1));
  EXPECT_TRUE(state.awaits_keyframe(kTrack));
  state.record_queued_frame(kNow, make_frame(6));
  EXPECT_FALSE(state.awaits_keyframe(kTrack));
}

}  // namespace
}  // namespace viewcast
