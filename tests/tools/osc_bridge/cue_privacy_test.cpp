#include <gmock/gmock.h>

#include "tools/osc_bridge/cue_input.h"

namespace viewcast::osc {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Duration kOffset = 1'800'000'000s;

class CuePrivacyTest : public testing::Test {
 protected:
  void add_timed_start(Duration arrival_time, Duration due_time) {
    const ByteVector message = encode_message("/viewcast/take/start", {});
    input_.add_packet(arrival_time, kOffset, encode_bundle(message, kOffset + due_time));
  }

  // Returns the capture time and the private mark of each cue that is published.
  std::vector<std::pair<Duration, bool>> publish_cues(Duration drain_time, InputPrivacy privacy) {
    std::vector<std::pair<Duration, bool>> cues;
    const auto publish_cue = [&](ByteSpan /*payload*/, Duration capture_time, bool is_private) {
      cues.emplace_back(capture_time, is_private);
      return true;
    };
    input_.publish_cues(drain_time, kOffset, {publish_cue, [privacy](Duration) { return privacy; }});
    return cues;
  }

  CueInput input_{0ms};
};

TEST_F(CuePrivacyTest, ATimedTakeCommandKeepsThePrivacyOfItsArrival) {
  add_timed_start(1s, 5s);
  publish_cues(1s, InputPrivacy::kPrivate);
  EXPECT_THAT(publish_cues(5s, InputPrivacy::kPublic), ElementsAre(Pair(5s, true)));
  add_timed_start(6s, 9s);
  publish_cues(6s, InputPrivacy::kPublic);
  EXPECT_THAT(publish_cues(9s, InputPrivacy::kPrivate), ElementsAre(Pair(9s, false)));
}

TEST_F(CuePrivacyTest, ADueTakeCommandWaitsWhileItsPrivacyIsUndecided) {
  add_timed_start(1s, 2s);
  EXPECT_THAT(publish_cues(3s, InputPrivacy::kUndecided), ElementsAre(Pair(1s, false)));
  EXPECT_THAT(publish_cues(4s, InputPrivacy::kPrivate), ElementsAre(Pair(2s, true)));
}

TEST_F(CuePrivacyTest, CuesThatAreReadAfterAPauseKeepTheirTimesAndOrder) {
  add_timed_start(1s, 3s);
  publish_cues(1s, InputPrivacy::kPublic);
  input_.add_packet(2s, kOffset, encode_message("/a", {}));
  input_.add_packet(4s, kOffset, encode_message("/viewcast/take/stop", {}));
  EXPECT_THAT(publish_cues(9s, InputPrivacy::kUndecided),
              ElementsAre(Pair(2s, false), Pair(3s, false), Pair(4s, false), Pair(4s, false)));
}

TEST_F(CuePrivacyTest, OnlyATakeCommandThatWasPublicIsPublicAfterARestart) {
  const ScheduledTakes takes{{kOffset + 1s, {.privacy = InputPrivacy::kPublic}},
                             {kOffset + 2s, {.privacy = InputPrivacy::kUndecided}},
                             {kOffset + 3s, {.privacy = InputPrivacy::kPrivate}}};
  input_.add_scheduled_takes(parse_timed_cues(format_timed_cues({.takes = takes})).takes);
  EXPECT_THAT(publish_cues(4s, InputPrivacy::kPublic), ElementsAre(Pair(1s, false), Pair(2s, true), Pair(3s, true)));
}

}  // namespace
}  // namespace viewcast::osc
