#include "tools/recording/pending_cues.h"

#include <gmock/gmock.h>

#include "tools/osc/osc_packet.h"

namespace viewcast::recording {
namespace {

using testing::ElementsAre;

constexpr Duration kSpaceOffset = 1'800'000'000s;

class PendingCuesTest : public testing::Test {
 protected:
  void add_packet(const ByteVector& packet, Duration capture_time, bool is_private = false) {
    viewcast_track_message message{.track = "a/cues", .payload = packet.data(), .payload_size = packet.size()};
    message.format = "osc";
    message.capture_time_us = capture_time.count();
    update_pending_cues(message, is_private, kSpaceOffset, cues);
  }

  void add_cue(std::string_view address, Duration capture_time, Duration due_time, bool is_private = false) {
    add_packet(osc::encode_bundle(osc::encode_message(address, {}), due_time + kSpaceOffset), capture_time, is_private);
  }

  [[nodiscard]] std::vector<std::string> list_addresses() const {
    std::vector<std::string> addresses;
    for (const auto& [time, cue] : cues) addresses.emplace_back(osc::split_packet(cue.bundle).at(0).get_address());
    return addresses;
  }

  PendingCues cues;
};

TEST_F(PendingCuesTest, OnlyCuesWithALaterTimeAreKeptWithTheirPrivacy) {
  add_cue("/second", 10s, 1h, /*is_private=*/true);
  add_cue("/first", 10s, 20s);
  add_cue("/past", 10s, 9s);
  add_cue("/refused", 10s, 25h);
  add_cue("/viewcast/music/play", 10s, 20s);
  add_packet(osc::encode_message("/untimed", {}), 10s);
  add_packet({'{', '}'}, 10s);
  ASSERT_THAT(list_addresses(), ElementsAre("/first", "/second"));
  EXPECT_FALSE(cues.begin()->second.is_private);
  EXPECT_TRUE(cues.rbegin()->second.is_private);
  add_cue("/third", 30s, 2h);
  EXPECT_THAT(list_addresses(), ElementsAre("/second", "/third"));
}

TEST_F(PendingCuesTest, AtTheLimitANewCueReplacesOnlyOneThatIsPast) {
  add_cue("/early", 10s, 11s);
  while (cues.size() < kMaxPendingCueCount) add_cue("/filler", 10s, 1h);
  add_cue("/dropped", 10s, 20s);
  EXPECT_EQ(list_addresses().at(1), "/filler");
  add_cue("/kept", 12s, 20s);
  EXPECT_EQ(list_addresses().front(), "/kept");
  EXPECT_EQ(cues.size(), kMaxPendingCueCount);
}

}  // namespace
}  // namespace viewcast::recording
