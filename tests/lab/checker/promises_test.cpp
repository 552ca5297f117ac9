// Plants one fault of each kind in a faultless run, and expects exactly that violation. Most faults are paired with the
// nearest history that is allowed.
#include "lab/checker/recorded_run.h"

namespace viewcast::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using PromisesTest = RecordedRun;

TEST_F(PromisesTest, FaultlessRunHasNoViolation) {
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, FindsCorruptedFrame) {
  get_instant(50).frames[1].digest = 0xBAD;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.digest"));
}

TEST_F(PromisesTest, FindsDuplicatedFrame) {
  get_instant(50).frames.push_back(get_instant(50).frames[0]);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.order"));
}

TEST_F(PromisesTest, FindsLateFrameUnlessClockToleranceCoversIt) {
  scenario_.deadline_ms = 80;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  get_frame("b/0", 50).capture_time -= 1us;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.late"));
  EXPECT_THAT(check_run(scenario_, history_, {.clock_tolerance = 1us}).violations, IsEmpty());
}

TEST_F(PromisesTest, FindsDependentFrameWithoutItsPredecessor) {
  get_frame("b/2", 51).is_keyframe = false;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  remove_frames("b/2", 50, 51);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("integrity.undecodable"));
}

TEST_F(PromisesTest, FindsCapturesMoreThan33MillisecondsApart) {
  get_frame("b/1", 50).capture_time += 33ms;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  get_frame("b/1", 50).capture_time += 1us;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("synchronization.spread"));
}

TEST_F(PromisesTest, FindsSecondInstantOfOneCaptureTime) {
  remove_frames("b/2", 50, 51);
  add_event(get_delivery_time(50) + 1ms, make_instant(1, 50, {"b/2"}));
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.gap", "synchronization.order"));
}

TEST_F(PromisesTest, FindsUnrankedStream) {
  get_instant(50).frames.push_back({"b/3", 50});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.unranked"));
}

TEST_F(PromisesTest, FindsFramesOutOfRankOrder) {
  std::ranges::reverse(get_instant(50).frames);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.order"));
}

TEST_F(PromisesTest, FindsFrameOfRefusedStream) {
  refuse_stream(5s, "b/1", "bandwidth");
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.not_granted"));
}

TEST_F(PromisesTest, GrantExpiresWhenNoViewRanksTheStream) {
  change_view({"b/3"}, 101);
  scenario_.viewers[0].rankings.push_back({19.9, {"b/0"}});
  add_event(19900ms, history::ViewSent{3, {"b/0"}});
  add_event(19901ms, history::ViewAcked{3});
  get_instant(199) = make_instant(3, 199, {"b/0"});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.not_granted"));
}

TEST_F(PromisesTest, FindsMissingHigherRankUnlessRefused) {
  remove_frames("b/0", 50, 55);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.gap"));
  refuse_stream(5s, "b/0", "unreachable");
  grant_stream(5500ms, "b/0");
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, FindsASingleDroppedFrameWithoutAStatus) {
  remove_frames("b/0", 50, 51);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.gap"));
  add_event(5s, history::StreamStatus{"b/0", false, "unreachable", {"frame_missing", "b"}});
  grant_stream(5100ms, "b/0");
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, AMissingFrameDoesNotExplainASecondWithoutFrames) {
  remove_frames("b/0", 50, 62);
  add_event(5s, history::StreamStatus{"b/0", false, "unreachable", {"frame_missing", "b"}});
  grant_stream(6200ms, "b/0");
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.starved"));
}

TEST_F(PromisesTest, FindsRestartedViewerThatSendsNoViewUnlessItRanksNothing) {
  remove_instants(50, kTickCount);
  scenario_.events.push_back({5, 1, scenario::ViewerFault{.signal = scenario::Signal::kKill}});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.viewer"));
  scenario_.viewers[0].rankings.push_back({5.5, {}});
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  scenario_.viewers[0].rankings.push_back({10, {"b/0"}});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.viewer"));
}

TEST_F(PromisesTest, FindsStreamNeitherDeliveredNorRefusedForASecond) {
  remove_frames("b/2", 50, 59);
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  remove_frames("b/2", 59, 60);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.starved"));
}

TEST_F(PromisesTest, FindsHistoryThatEndsEarly) {
  remove_instants(150, kTickCount);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.starved"));
}

TEST_F(PromisesTest, PauseSuspendsTimingChecks) {
  remove_instants(50, 80);
  scenario_.events.push_back({5, 3, scenario::ViewerFault{}});
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, FindsReasonsWithoutCause) {
  remove_frames("b/2", 50, kTickCount);
  for (const char* reason : {"offline", "unsynchronized", "keyframe", "timeout", "other"})
    refuse_stream(5s, "b/2", reason);
  EXPECT_THAT(check().violation_counts,
              ElementsAre(testing::Pair("rank_order.false_reason", 1), testing::Pair("rank_order.reason", 5)));
}

TEST_F(PromisesTest, CameraFaultExplainsOfflineForTwoSecondsAfterItsEnd) {
  remove_frames("b/2", 50, 69);
  scenario_.events.push_back({4, 1, scenario::CameraFault{"b/2"}});
  refuse_stream(5s, "b/2", "offline");
  grant_stream(6950ms, "b/2");
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  remove_frames("b/2", 71, kTickCount);
  refuse_stream(7100ms, "b/2", "offline");
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.false_reason"));
  refuse_stream(10001ms, "b/2", "offline");
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.false_reason", "rank_order.reason"));
}

// The gap between the partitions contains no multiple of 10 ms.
TEST_F(PromisesTest, AReasonThatWasTrueForAnyTimeInTheLastTwoSecondsIsNotFalse) {
  remove_frames("b/2", 50, kTickCount);
  refuse_stream(5s, "b/2", "bandwidth");
  scenario_.duration_s = 8;
  const scenario::Partition partition{{{{0}, {1}}}};
  const auto has_false_reason = [&] { return check().violation_counts.contains("rank_order.false_reason"); };
  scenario_.events = {{5, 1.502, partition}, {6.508, 3, partition}};
  EXPECT_FALSE(has_false_reason());
  scenario_.events = {{5, 1.502, partition}, {6.502, 3, partition}};
  EXPECT_TRUE(has_false_reason());
}

TEST_F(PromisesTest, ViewChangeMayTake500Milliseconds) {
  change_view({"b/3"}, 104);
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, FindsUnansweredViewChangeUnlessRefused) {
  change_view({"b/3"}, 105);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.unanswered"));
  add_event(10500ms, history::ViewRefused{2, "timeout"});
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, FindsLateAnswerToASpectatorsViewChange) {
  scenario_.viewers[0].site_index = add_edge_site("eu", 30);
  ASSERT_TRUE(scenario_.is_spectator(scenario_.viewers[0]));
  change_view({"b/3"}, 105);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.unanswered"));
  add_event(10501ms, history::ViewRefused{2, "timeout"});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.unanswered"));
  add_event(10500ms, history::ViewRefused{2, "timeout"});
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, StallExemptsUnansweredViewChange) {
  change_view({"b/3"}, 105);
  add_event(10400ms, history::Stall{30ms});
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, PartialInstantDoesNotAnswerViewChange) {
  change_view({"b/0", "b/3"}, 101);
  remove_frames("b/3", 101, 106);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.unanswered"));
}

TEST_F(PromisesTest, FindsInstantBeforeAcknowledgement) {
  events_.erase(events_.begin() + 1);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.not_acked"));
}

TEST_F(PromisesTest, FindsReturnToOlderView) {
  change_view({"b/0", "b/1"}, 101);
  get_instant(110).view_id = 1;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.regressed"));
}

TEST_F(PromisesTest, FindsViewIdThatDoesNotRise) {
  add_event(19990ms, history::ViewSent{0, {"b/3"}});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.view_id"));
}

class RecoveryTest : public RecordedRun {
 protected:
  // The instant of tick 50 is in flight at the crash, and the next arrives 1.07 s after it.
  void crash_gateway(const std::string& reason) {
    scenario_.events.push_back({5.01, 3, scenario::GatewayFault{}});
    remove_instants(51, 60);
    for (const std::string& stream : ranking_) {
      refuse_stream(5200ms, stream, reason);
      grant_stream(6050ms, stream);
    }
  }

  void delay_camera(double time_s, const std::string& stream, double delay_ms) {
    scenario_.events.push_back(
        {time_s, std::nullopt, scenario::SetCamera{.stream = stream, .publish_delay_ms = delay_ms}});
  }
};

TEST_F(RecoveryTest, FindsViewThatDoesNotResumeWithinASecond) {
  crash_gateway("unreachable");
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.recovery"));
}

TEST_F(RecoveryTest, IsNotRequiredWhenRefusedForBandwidth) {
  crash_gateway("bandwidth");
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

// View 1 is acknowledged and replaced by view 2, whose streams are refused from 4 s until after the crash.
class ReplacedViewRecoveryTest : public RecoveryTest {
 protected:
  ReplacedViewRecoveryTest() {
    scenario_.events.push_back({5.01, 3, scenario::GatewayFault{}});
    scenario_.viewers[0].rankings.push_back({3, new_ranking_});
    remove_instants(1, kTickCount);
    add_event(3s, history::ViewSent{2, new_ranking_});
    for (const std::string& stream : new_ranking_) refuse_stream(4s, stream, "unreachable");
  }

  const std::vector<std::string> new_ranking_{"a/0", "a/1"};
};

TEST_F(ReplacedViewRecoveryTest, IsRequiredOnceAViewerHasHadAnInstant) {
  EXPECT_THAT(get_violation_kinds(), testing::Contains("view_change.recovery"));
}

TEST_F(ReplacedViewRecoveryTest, IsNotRequiredBeforeTheFirstInstantOnlyIfEveryStreamIsRefused) {
  remove_instants(0, 1);
  EXPECT_THAT(get_violation_kinds(), testing::Not(testing::Contains("view_change.recovery")));
  grant_stream(4500ms, "a/1");
  EXPECT_THAT(get_violation_kinds(), testing::Contains("view_change.recovery"));
}

TEST_F(RecoveryTest, IsRequiredIfTheCamerasPublishLateOnlyAtItsStartOrAfterItsLimit) {
  crash_gateway("unreachable");
  for (const std::string& stream : ranking_) delay_camera(5.1, stream, 400);
  for (const std::string& stream : ranking_) delay_camera(5.2, stream, 0);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.recovery"));
  scenario_.events.resize(1);
  for (const std::string& stream : ranking_) delay_camera(6.02, stream, 400);
  for (const std::string& stream : ranking_) delay_camera(7, stream, 0);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.recovery"));
}

TEST_F(RecoveryTest, IsNotRequiredOfAnUnservedViewWhoseCamerasAllPublishTooLateForTheirPath) {
  crash_gateway("unreachable");
  remove_instants(47, 51);
  delay_camera(5.1, "b/0", 271);
  delay_camera(5.1, "b/1", 271);
  delay_camera(5.1, "b/2", 270);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.recovery"));
  delay_camera(5.2, "b/2", 271);
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

// Without time sources, the round trip of 60 ms exceeds what the cameras leave of the deadline. The path alone does
// not.
class UnprovableRecoveryTest : public RecoveryTest {
 protected:
  UnprovableRecoveryTest() {
    for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms.reset();
    for (const std::string& stream : ranking_) delay_camera(5, stream, 240);
  }
};

TEST_F(UnprovableRecoveryTest, IsRequiredOnlyOfAViewThatWasServed) {
  crash_gateway("unreachable");
  EXPECT_THAT(get_violation_kinds(), testing::Contains("view_change.recovery"));
  remove_instants(47, 51);
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(UnprovableRecoveryTest, IsRequiredUnlessTheReasonIsUnreachable) {
  crash_gateway("keyframe");
  remove_instants(47, 51);
  EXPECT_THAT(get_violation_kinds(), testing::Contains("view_change.recovery"));
}

TEST_F(RecoveryTest, IsRequiredDuringEveryEventThatIsNoOutage) {
  using namespace scenario;
  crash_gateway("unreachable");
  for (const Action& action :
       std::vector<Action>{SetLink{{0, 1}, make_link_change(&LinkSettings::loss_percent, 20)},
                           SetLink{{0, 1}, make_link_change(&LinkSettings::mtu, 1280)},
                           SetLink{{0, 1}, make_link_change(&LinkSettings::delay_ms, 295)}, SetLastHop{}, RebindNat{},
                           TcpTransfer{}, CrossTraffic{}, PartitionGateways{}, SetCamera{.stream = "a/0", .fps = 5}}) {
    scenario_.events.resize(1);
    scenario_.events.push_back({5.1, 3, action});
    EXPECT_THAT(get_violation_kinds(), testing::Contains("view_change.recovery")) << action.index();
  }
}

TEST_F(RecoveryTest, IsRequiredFromTheEndOfTheSiblingsPause) {
  crash_gateway("unreachable");
  scenario_.events = {{3, 2.02, scenario::GatewayFault{0, 0, scenario::Signal::kStop}},
                      {4.9, 3, scenario::GatewayFault{0, 1}}};
  EXPECT_THAT(get_violation_kinds(), ElementsAre("view_change.recovery"));
  scenario_.events[0].duration_s = 2.1;
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(RecoveryTest, IsNotRequiredDuringAnotherFault) {
  crash_gateway("unreachable");
  scenario_.events.push_back({5.5, 0.2, scenario::Partition{}});
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
}

TEST_F(PromisesTest, FindsCameraThatSkipsFrames) {
  std::erase_if(history_.frames,
                [](const history::CapturedFrame& frame) { return frame.stream == "a/1" && frame.digest % 10 == 0; });
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.camera"));
}

TEST_F(PromisesTest, FindsCameraThatSendsSmallFrames) {
  scenario_.stream.mbps *= 1.1;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.camera"));
}

TEST_F(PromisesTest, FindsCameraThatSendsOnlyKeyFrames) {
  scenario_.stream.keyframe_interval = 30;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.camera"));
}

TEST_F(PromisesTest, FindsViewerThatOmitsARanking) {
  scenario_.viewers[0].rankings.push_back({10, {"b/3"}});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.viewer"));
}

TEST_F(PromisesTest, FindsViewerThatRepeatsARequest) {
  add_event(19990ms, history::ViewSent{2, ranking_});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.viewer"));
}

TEST_F(PromisesTest, FindsViewerWithoutHistory) {
  scenario::add_viewer(scenario_, 1, {"a/0"});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("load.viewer"));
}

}  // namespace
}  // namespace viewcast::checker
