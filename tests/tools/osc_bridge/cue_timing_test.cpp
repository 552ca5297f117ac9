#include <gmock/gmock.h>

#include "tools/osc_bridge/cue_input.h"
#include "tools/osc_bridge/cue_output.h"

namespace viewcast::osc {
namespace {

using testing::ElementsAre;

constexpr Duration kOffset = 1'800'000'000s;

// The input of one bridge, and the output of another.
class CueTimingTest : public testing::Test {
 protected:
  void send_cue(Duration now, Duration space_offset, std::string_view address) {
    input_.add_packet(now, space_offset, encode_message(address, {}));
    const auto publish_cue = [&](ByteSpan payload, Duration /*capture_time*/, bool /*is_private*/) {
      output_.add_cue(now + kOffset, {.payload = payload.data(), .payload_size = payload.size()});
      return true;
    };
    input_.publish_cues(now, space_offset, {publish_cue, [](Duration) { return InputPrivacy::kPublic; }});
  }

  std::vector<std::string> addresses_;
  CueInput input_{300ms};
  CueOutput output_{[this](ByteSpan bytes) { addresses_.emplace_back(split_packet(bytes).at(0).get_address()); }};
};

TEST_F(CueTimingTest, DelayedCuesKeepTheirOrderWhenTheClockOfTheSpaceStepsBack) {
  send_cue(0ms, kOffset + 10ms, "/a");
  send_cue(5ms, kOffset - 10ms, "/b");
  send_cue(10ms, kOffset - 10ms, "/c");
  output_.send_due_messages(kOffset + 310ms);
  EXPECT_THAT(addresses_, ElementsAre("/a", "/b", "/c"));
}

TEST_F(CueTimingTest, AClockThatWasAnHourFastHoldsUpNoLaterCue) {
  send_cue(0ms, kOffset + 1h, "/a");
  send_cue(5ms, kOffset, "/b");
  output_.send_due_messages(kOffset + 305ms);
  EXPECT_THAT(addresses_, ElementsAre("/b"));
}

TEST_F(CueTimingTest, ACueThatIsTooOldToStateItsTimeKeepsThePrivacyOfItsArrival) {
  for (const Duration arrival_time : {1s, 2s}) input_.add_packet(arrival_time, kOffset, encode_message("/a", {}));
  std::vector<std::pair<Duration, bool>> cues;
  const auto publish_cue = [&](ByteSpan /*payload*/, Duration capture_time, bool is_private) {
    cues.emplace_back(capture_time, is_private);
    return true;
  };
  input_.publish_cues(2h, kOffset, {publish_cue, [](Duration) { return InputPrivacy::kUndecided; }, 1h});
  const auto poll_privacy = [](Duration time) { return time < 2s ? InputPrivacy::kPrivate : InputPrivacy::kPublic; };
  input_.publish_cues(2h, kOffset, {publish_cue, poll_privacy, 1h});
  EXPECT_THAT(cues, ElementsAre(testing::Pair(1h, true), testing::Pair(1h, false)));
}

TEST_F(CueTimingTest, StoredCuesThatAreNotYetDueAreRestored) {
  send_cue(0ms, kOffset, "/a");
  send_cue(100ms, kOffset, "/b");
  send_cue(110ms, kOffset, "/viewcast/take/start");
  send_cue(120ms, kOffset, "/viewcast/take/stop");
  TimedCues cues = parse_timed_cues(format_timed_cues({output_.list_scheduled_cues(), input_.get_scheduled_takes()}));
  EXPECT_EQ(cues.remove_due_cues(kOffset + 350ms), 1);
  EXPECT_EQ(cues.messages, (ScheduledMessages{{kOffset + 400ms, encode_message("/b", {})}}));
  EXPECT_EQ(cues.takes, (ScheduledTakes{{kOffset + 410ms, {"", InputPrivacy::kPublic}},
                                        {kOffset + 420ms, {std::nullopt, InputPrivacy::kPublic}}}));
}

}  // namespace
}  // namespace viewcast::osc
