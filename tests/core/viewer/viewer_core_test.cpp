#include "core/viewer/viewer_core.h"

#include <gmock/gmock.h>

#include <map>

#include "core/wire/codec.h"
#include "core/wire/dancer_messages.h"
#include "core/wire/frame_envelope.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/view_messages.h"

namespace viewcast {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Optional;

constexpr PeerId kFirst{1};
constexpr PeerId kSecond{2};

StreamId get_stream(std::string_view name) {
  return *parse_stream_name(name);
}

class ViewerCoreTest : public testing::Test, public GatewayChannel {
 protected:
  ViewerCoreTest() {
    connect_gateway(kFirst, {.is_active = true, .term = 1});
    connect_gateway(kSecond, {});
    now_ += 50ms;
  }

  void send_state(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan value) override {
    states_[{gateway, topic}].assign(value.begin(), value.end());
  }
  void send_event(TimePoint /*now*/, PeerId gateway, Topic /*topic*/, ByteSpan event) override {
    keyframe_requests_.emplace_back(gateway, *decode_message<KeyframeRequest>(event));
  }
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override {
    return silence_times_.contains(gateway) ? silence_times_.at(gateway) : now_;
  }

  template <typename Message>
  void receive_message(PeerId gateway, Topic topic, const Message& message) {
    core_.receive_message(now_, gateway, topic, encode_message(message));
  }
  void connect_gateway(PeerId gateway, const GatewayRole& role) {
    core_.add_gateway(now_, gateway, static_cast<uint16_t>(gateway));
    receive_message(gateway, Topic::kGatewayRole, role);
    receive_message(gateway, Topic::kTimeReference, GatewayClock{.reference = {.state = ReferenceState::kTracking}});
  }
  void acknowledge_everywhere(uint64_t view_id) {
    for (const PeerId gateway : {kFirst, kSecond}) receive_message(gateway, Topic::kViewStatus, ViewStatus{view_id});
  }
  void set_ranking(const std::vector<std::string>& names) { ASSERT_EQ(core_.set_ranking(now_, names), std::nullopt); }
  void receive_frame(std::string_view stream, uint32_t sequence, bool is_keyframe, Duration age = 20ms) {
    const ReferenceStamp stamp{.capture_time = (now_ - age).time_since_epoch(), .reference_error = 5ms};
    const auto bytes = std::make_shared<ByteVector>(
        encode_frame_envelope({.sequence = sequence, .grid_state = grid_state_, .reference_stamp = stamp}));
    FrameInfo info{make_track_id(get_stream(stream), 0), sequence, now_ - age, static_cast<uint32_t>(bytes->size()),
                   is_keyframe};
    info.sender_stamp = {.clock_id = static_cast<uint32_t>(kFirst), .capture_time = info.capture_time};
    core_.receive_frame(now_, info, *bytes, bytes);
  }

  // Returns a line for each event.
  std::vector<std::string> run_for(Duration duration) {
    std::vector<std::string> lines;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      core_.advance(now_);
      while (const auto event = core_.poll_event(now_)) {
        constexpr std::array kNames{"", "sent ", "acked ", "refused ", "status ", "instant "};
        const bool is_status = event->type == ViewerEvent::Type::kStreamStatus;
        lines.push_back(kNames.at(static_cast<size_t>(event->type)) +
                        (is_status ? core_.get_stream_name(event->stream) + " " + get_reason_name(event->reason)
                                   : std::to_string(event->view_id)));
      }
    }
    return lines;
  }
  ViewRequest get_request(PeerId gateway) {
    return decode_message<ViewRequest>(states_[{gateway, Topic::kViewRequest}]).value_or(ViewRequest{});
  }

  TimePoint now_{100s};
  GridState grid_state_ = GridState::kUnaligned;
  std::map<std::pair<PeerId, Topic>, ByteVector> states_;
  std::vector<std::pair<PeerId, KeyframeRequest>> keyframe_requests_;
  std::map<PeerId, TimePoint> silence_times_;
  ViewerCore core_{{.deadline = 250ms, .accepts_partial_frames = true}, create_ranker("contribution"), *this};
};

TEST_F(ViewerCoreTest, RequestsOnlyLayer0OfAnUnsynchronizedStream) {
  set_ranking({"nyc/0", "lon/0"});
  acknowledge_everywhere(1);
  grid_state_ = GridState::kMissed;
  uint32_t sequence = 0;
  for (const auto& [age, expected_limit] : {std::pair(45ms, size_t{1}), std::pair(20ms, size_t{kMaxLayerCount})}) {
    for (int tick = 0; tick < 10; ++tick) {
      run_for(67ms);
      receive_frame("nyc/0", ++sequence, true);
      receive_frame("lon/0", sequence, true, age);
    }
    EXPECT_THAT(get_request(kFirst).layer_limits, ElementsAre(kMaxLayerCount, expected_limit));
  }
}

TEST_F(ViewerCoreTest, ReportsTheFullQualityOfASlowerCameraUntilItsFramesAreLost) {
  set_ranking({"nyc/0"});
  acknowledge_everywhere(1);
  const auto get_quality = [this] {
    return decode_message<ViewerReport>(states_[{kFirst, Topic::kViewerReport}]).value().quality;
  };
  uint32_t sequence = 0;
  for (const Duration period : {200ms, 3000ms}) {
    const StreamStatus status{.stream = get_stream("nyc/0"),
                              .state = StreamState::kFlowing,
                              .layers = {{StreamState::kFlowing, {.period = period}}}};
    receive_message(kFirst, Topic::kViewStatus, ViewStatus{.view_id = 1, .streams = {status}});
    for (int index = 0; index < 12; ++index) {
      receive_frame("nyc/0", ++sequence, true);
      run_for(period);
    }
    EXPECT_NEAR(get_quality(), 1, 0.01);
  }
  run_for(2s);
  EXPECT_EQ(get_quality(), 0);
}

TEST_F(ViewerCoreTest, ReportsOnlyTheLostFramesOfACameraWithUnevenIntervals) {
  set_ranking({"nyc/0"});
  acknowledge_everywhere(1);
  uint32_t sequence = 0;
  // 9 fps that are rounded to ticks, and two of every four ticks.
  for (const auto& [period, intervals] :
       {std::pair(111ms, std::vector{133ms, 133ms, 67ms}), std::pair(133ms, std::vector{67ms, 200ms})}) {
    const StreamStatus status{.stream = get_stream("nyc/0"),
                              .state = StreamState::kFlowing,
                              .layers = {{StreamState::kFlowing, {.period = period}}}};
    receive_message(kFirst, Topic::kViewStatus, ViewStatus{.view_id = 1, .streams = {status}});
    for (const size_t received_count : {5, 3}) {  // Of every 5 frames.
      double quality_sum = 0;
      for (size_t index = 0; index < 120; ++index, ++sequence) {
        if (index % 5 < received_count) receive_frame("nyc/0", sequence, true);
        run_for(intervals[index % intervals.size()]);
        if (index >= 20)
          quality_sum += double{decode_message<ViewerReport>(states_[{kFirst, Topic::kViewerReport}]).value().quality};
      }
      EXPECT_NEAR(quality_sum / 100, static_cast<double>(received_count) / 5, 0.06) << period.count();
    }
  }
}

TEST_F(ViewerCoreTest, NamesItsOwnSiteWithoutAMessageFromAGateway) {
  const SiteId site = make_site_id("sfo");
  const ViewerCore core({.site = site, .site_name = "sfo"}, create_ranker("contribution"), *this);
  EXPECT_EQ(core.get_site_name(site), "sfo");
  EXPECT_THAT(core.format_refusal_detail(RefusalDetail::make_site_down(site)), HasSubstr("sfo"));
}

TEST_F(ViewerCoreTest, ReportsACameraThatItRefusesAsSlow) {
  set_ranking({"nyc/0"});
  acknowledge_everywhere(1);
  const StreamStatus status{.stream = get_stream("nyc/0"),
                            .state = StreamState::kFlowing,
                            .layers = {{StreamState::kFlowing, {.publish_delay = 270ms}}}};
  receive_message(kFirst, Topic::kViewStatus, ViewStatus{.view_id = 1, .streams = {status}});
  run_for(2s);
  const ViewerReport report = decode_message<ViewerReport>(states_[{kFirst, Topic::kViewerReport}]).value();
  ASSERT_EQ(report.unsynchronized_streams.size(), 1);
  EXPECT_EQ(report.unsynchronized_streams[0].detail.cause, RefusalCause::kSlowCamera);
}

TEST_F(ViewerCoreTest, TakesTheSyncScopeOfTheSpace) {
  set_ranking({"nyc/0", "lon/0"});
  acknowledge_everywhere(1);
  uint32_t sequence = 0;
  const auto count_delivered_frames = [&](SyncScope scope) {
    receive_message(kFirst, Topic::kSpaceTiming,
                    SpaceTiming{.deadline = 300ms, .frames_per_second = 15, .sync_scope = scope});
    run_for(60ms);
    const uint64_t previous_count = core_.get_statistics().delivered_frame_count;
    receive_frame("nyc/0", ++sequence, true, 45ms);
    receive_frame("lon/0", sequence, true, 20ms);
    run_for(7ms);
    return core_.get_statistics().delivered_frame_count - previous_count;
  };
  EXPECT_EQ(count_delivered_frames(SyncScope::kSite), 2);
  EXPECT_EQ(count_delivered_frames(SyncScope::kSpace), 1);
}

TEST_F(ViewerCoreTest, AcknowledgesAViewOnceBothGatewaysHaveIt) {
  set_ranking({"nyc/1"});
  EXPECT_THAT(run_for(5ms), ElementsAre("sent 1"));
  EXPECT_EQ(get_request(kFirst).view_id, 1);
  EXPECT_EQ(get_request(kSecond).view_id, 1);
  receive_message(kFirst, Topic::kViewStatus, ViewStatus{1});
  EXPECT_THAT(run_for(50ms), IsEmpty());
  receive_message(kSecond, Topic::kViewStatus, ViewStatus{1});
  EXPECT_THAT(run_for(1ms), ElementsAre("acked 1"));
}

TEST_F(ViewerCoreTest, AcknowledgesOnOneGatewayWhileTheOtherIsDown) {
  silence_times_[kSecond] = now_;
  set_ranking({"nyc/1"});
  receive_message(kFirst, Topic::kViewStatus, ViewStatus{1});
  EXPECT_THAT(run_for(130ms), ElementsAre("sent 1", "acked 1"));
  set_ranking({"nyc/2"});
  receive_message(kFirst, Topic::kViewStatus, ViewStatus{2});
  EXPECT_THAT(run_for(1ms), ElementsAre("sent 2", "acked 2"));
}

TEST_F(ViewerCoreTest, RefusesAViewInTimeWithEveryGatewayDead) {
  silence_times_ = {{kFirst, now_}, {kSecond, now_}};
  set_ranking({"nyc/1"});
  EXPECT_THAT(run_for(490ms), ElementsAre("sent 1", "refused 1"));
  EXPECT_THAT(run_for(490ms), ElementsAre("status nyc/1 unreachable"));
}

TEST_F(ViewerCoreTest, ADeferredHandshakeIsALackOfCapacity) {
  silence_times_ = {{kFirst, now_}, {kSecond, now_}};
  run_for(1100ms);
  core_.set_handshake_deferred(true);
  set_ranking({"nyc/1"});
  EXPECT_THAT(run_for(490ms), testing::Contains("status nyc/1 bandwidth"));
}

TEST_F(ViewerCoreTest, AStandbyStatesThatItsSiblingDefersTheHandshake) {
  core_.remove_gateway(now_, kFirst);
  receive_message(kSecond, Topic::kGatewayRole, ClientGatewayRole{.is_sibling_deferring = true});
  set_ranking({"nyc/1"});
  EXPECT_THAT(run_for(5s), AllOf(Contains("status nyc/1 bandwidth"), Not(Contains("status nyc/1 unreachable"))));
  silence_times_[kSecond] = now_;
  EXPECT_THAT(run_for(2s), Contains("status nyc/1 unreachable"));
}

TEST_F(ViewerCoreTest, TheActiveGatewaysRefusalStandsWhileAStandbyAnswers) {
  core_.remove_gateway(now_, kFirst);
  core_.set_server_refusal(ServerRefusal{true, RefusalDetail::make_cpu_full(make_site_id("nyc"))});
  set_ranking({"nyc/1"});
  EXPECT_THAT(run_for(2900ms), AllOf(Contains("status nyc/1 bandwidth"), Not(Contains("status nyc/1 unreachable"))));
}

TEST_F(ViewerCoreTest, AServerThatRefusesTheViewerIsNotDownUntilItsRefusalExpires) {
  silence_times_ = {{kFirst, now_}, {kSecond, now_}};
  run_for(1100ms);
  core_.set_server_refusal(ServerRefusal{true, RefusalDetail::make_cpu_full(make_site_id("nyc"))});
  set_ranking({"nyc/1"});
  const auto events = run_for(2900ms);
  EXPECT_THAT(events, testing::Contains("status nyc/1 bandwidth"));
  EXPECT_THAT(events, testing::Not(testing::Contains("status nyc/1 unreachable")));
  core_.set_server_refusal(std::nullopt);
  EXPECT_THAT(run_for(2s), testing::Contains("status nyc/1 unreachable"));
}

TEST_F(ViewerCoreTest, IgnoresAnAcknowledgementOfAViewThatWasNeverSent) {
  set_ranking({"nyc/1"});
  acknowledge_everywhere(7);
  EXPECT_THAT(run_for(200ms), ElementsAre("sent 1"));
}

TEST_F(ViewerCoreTest, SendsItsViewToARestartedGateway) {
  set_ranking({"nyc/1"});
  run_for(1ms);
  core_.remove_gateway(now_, kSecond);
  connect_gateway(PeerId{3}, {});
  run_for(1ms);
  EXPECT_THAT(get_request(PeerId{3}).ranking, ElementsAre(get_stream("nyc/1")));
}

TEST_F(ViewerCoreTest, FollowsTheHighestTermUnlessThatGatewayIsSilent) {
  receive_message(kSecond, Topic::kGatewayRole, GatewayRole{.is_active = true, .term = 2});
  run_for(1ms);
  EXPECT_EQ(core_.get_active_gateway(), kSecond);
  silence_times_[kSecond] = now_;
  run_for(2 * kSplitBrainHeartbeatInterval);
  EXPECT_EQ(core_.get_active_gateway(), kSecond);
  run_for(100ms);
  EXPECT_EQ(core_.get_active_gateway(), kFirst);
}

TEST_F(ViewerCoreTest, DoesNotWaitForTheAcknowledgementOfASupersededGateway) {
  silence_times_[kFirst] = now_;
  receive_message(kSecond, Topic::kGatewayRole, GatewayRole{.is_active = true, .term = 2});
  set_ranking({"nyc/1"});
  receive_message(kSecond, Topic::kViewStatus, ViewStatus{1});
  EXPECT_THAT(run_for(1ms), ElementsAre("sent 1", "acked 1"));
}

TEST_F(ViewerCoreTest, HasAMessageToSendOnlyAfterTheInstantThatEndsAViewChange) {
  set_ranking({"nyc/1"});
  acknowledge_everywhere(1);
  for (uint32_t sequence = 1; sequence <= 2; ++sequence) {
    receive_frame("nyc/1", sequence, true);
    core_.advance(now_);
    while (core_.poll_event(now_)) {
    }
    EXPECT_EQ(core_.get_statistics().instant_count, sequence);
    EXPECT_EQ(core_.has_message_to_send(), sequence == 1);
    now_ += 67ms;
  }
}

TEST_F(ViewerCoreTest, TakesRefusalsOnlyFromTheActiveGateway) {
  set_ranking({"nyc/1", "nyc/2"});
  const ViewStatus status{1, {{get_stream("nyc/1"), StreamState::kOffline}}};
  receive_message(kSecond, Topic::kViewStatus, status);
  EXPECT_THAT(run_for(5ms), Not(Contains(HasSubstr("status"))));
  receive_message(kFirst, Topic::kViewStatus, status);
  EXPECT_THAT(run_for(5ms), Contains("status nyc/1 offline"));
}

TEST_F(ViewerCoreTest, RetainsThePreviousViewUntilTheNewOneTakesEffect) {
  set_ranking({"nyc/1"});
  acknowledge_everywhere(1);
  receive_frame("nyc/1", 1, true);
  EXPECT_THAT(run_for(67ms), ElementsAre("sent 1", "acked 1", "status nyc/1 none", "instant 1"));
  set_ranking({"lon/1"});
  acknowledge_everywhere(2);
  run_for(1ms);
  EXPECT_THAT(get_request(kFirst).retained, ElementsAre(get_stream("nyc/1")));
  receive_frame("lon/1", 1, true);
  EXPECT_THAT(run_for(2ms), Contains("instant 2"));
  EXPECT_THAT(get_request(kFirst).retained, IsEmpty());
}

TEST_F(ViewerCoreTest, RequestsAKeyFrameUntilOneArrives) {
  set_ranking({"nyc/1"});
  acknowledge_everywhere(1);
  receive_frame("nyc/1", 5, false);
  run_for(150ms);
  ASSERT_EQ(keyframe_requests_.size(), 2);
  EXPECT_EQ(keyframe_requests_.back().first, kFirst);
  EXPECT_THAT(keyframe_requests_.back().second.newest_frame_number, Optional(5));
  receive_frame("nyc/1", 7, true);
  EXPECT_THAT(run_for(250ms), Contains("instant 1"));
  EXPECT_EQ(keyframe_requests_.size(), 2);
}

TEST_F(ViewerCoreTest, RequestsKeyFramesOnlyWhileTheApplicationPollsOftenEnough) {
  set_ranking({"nyc/1"});
  acknowledge_everywhere(1);
  uint32_t sequence = 0;
  const auto count_requests = [&](Duration duration, Duration poll_interval) {
    keyframe_requests_.clear();
    size_t answered_count = 0;
    for (Duration elapsed = 1ms; elapsed <= duration; elapsed += 1ms, now_ += 1ms) {
      if (elapsed % 67ms == 0ms) {
        const size_t request_count = keyframe_requests_.size();
        receive_frame("nyc/1", ++sequence, std::exchange(answered_count, request_count) < request_count);
      }
      core_.advance(now_);
      const bool is_due = core_.get_next_poll_time(now_) <= now_;
      while (is_due && elapsed % poll_interval == 0ms && core_.poll_event(now_)) {
      }
    }
    return keyframe_requests_.size();
  };
  for (const Duration poll_interval : {Duration(1h), Duration(500ms)}) {
    count_requests(2s, poll_interval);
    EXPECT_EQ(count_requests(5s, poll_interval), 0);
    EXPECT_GT(count_requests(poll_interval == 1h ? 100ms : 600ms, 1ms), 0);
    count_requests(1s, 1ms);
  }
}

TEST_F(ViewerCoreTest, LiveDancersEndWithTheGatewayThatSentThem) {
  const SpaceLayout layout{{{.site_name = "nyc", .dancer_positions = {{1, 0, 0}}}}};
  receive_message(kFirst, Topic::kSpaceLayout, layout);
  receive_message(kFirst, Topic::kDancerPositions, SpaceDancers{{{make_site_id("nyc"), {{9, 0, 0}}}}});
  run_for(1ms);
  EXPECT_EQ(core_.get_layout().sites.at(0).dancer_positions, (DancerPositions{{9, 0, 0}}));
  core_.remove_gateway(now_, kFirst);
  connect_gateway(PeerId{3}, {.is_active = true, .term = 2});
  receive_message(PeerId{3}, Topic::kSpaceLayout, layout);
  run_for(100ms);
  EXPECT_EQ(core_.get_layout().sites.at(0).dancer_positions, (DancerPositions{{1, 0, 0}}));
}

TEST_F(ViewerCoreTest, RanksAPoseAsSoonAsTheGatewaysLayoutArrives) {
  ASSERT_EQ(core_.set_viewpoint(now_, {.position = {0, 1, 5}, .fov_radians = 1.5, .max_stream_count = 2}),
            std::nullopt);
  EXPECT_THAT(run_for(1ms), IsEmpty());
  EXPECT_THAT((states_[{kFirst, Topic::kLayoutRequest}]), ElementsAre(1));
  const SiteLayout site{.site_name = "nyc", .cameras = {{.camera_index = 4, .position = {0, 1, 2}}}};
  receive_message(kFirst, Topic::kSpaceLayout, SpaceLayout{{site}});
  EXPECT_THAT(run_for(1ms), ElementsAre("sent 1"));
  EXPECT_EQ(core_.get_stream_name(get_request(kFirst).ranking.at(0)), "nyc/4");
}

TEST_F(ViewerCoreTest, NamesTheInvalidPartOfItsInputAndKeepsTheView) {
  set_ranking({"nyc/1"});
  using Names = std::vector<std::string>;
  EXPECT_THAT(core_.set_ranking(now_, Names{"nyc/2", "nyc"}), Optional(HasSubstr("ranking[1] = \"nyc\"")));
  EXPECT_THAT(core_.set_ranking(now_, Names{"nyc/2", "NYC/2"}), Optional(HasSubstr("repeated")));
  EXPECT_THAT(core_.set_ranking(now_, Names(65)), Optional(HasSubstr("limit is 64")));
  EXPECT_THAT(core_.set_viewpoint(now_, {.fov_radians = 90, .max_stream_count = 6}),
              Optional(HasSubstr("fov_radians")));
  EXPECT_THAT(core_.set_viewpoint(now_, {.orientation = {}}), Optional(HasSubstr("orientation")));
  EXPECT_THAT(core_.set_layout(now_, {{{.site_name = "a"}, {.site_name = "A"}}}), Optional(HasSubstr("repeats")));
  EXPECT_THAT(run_for(1ms), ElementsAre("sent 1"));
}

TEST_F(ViewerCoreTest, DropsAFrameCapturedBeforeItStarted) {
  set_ranking({"nyc/1"});
  acknowledge_everywhere(1);
  receive_frame("nyc/1", 1, true, 60ms);
  EXPECT_THAT(run_for(5ms), ElementsAre("sent 1", "acked 1"));
}

TEST_F(ViewerCoreTest, CountsAFrameWithoutAnEnvelope) {
  core_.receive_frame(now_, {}, ByteVector{200, 1}, nullptr);
  EXPECT_EQ(core_.get_statistics().get_drop_count(FrameDropCause::kMalformed), 1);
}

TEST_F(ViewerCoreTest, SendsItsOptionsAndLayerLimitsWithoutANewView) {
  set_ranking({"a/0", "a/1"});
  ASSERT_EQ(core_.set_layer_limit(now_, "a/1", 2), std::nullopt);
  run_for(1ms);
  EXPECT_TRUE(get_request(kFirst).accepts_partial_frames);
  EXPECT_EQ(get_request(kFirst).deadline, 250ms);
  EXPECT_THAT(get_request(kFirst).layer_limits, ElementsAre(kMaxLayerCount, 2));
  ASSERT_EQ(core_.set_layer_limit(now_, "a/1", 0), std::nullopt);
  run_for(1ms);
  EXPECT_THAT(get_request(kFirst).layer_limits, ElementsAre(kMaxLayerCount, kMaxLayerCount));
  EXPECT_EQ(get_request(kFirst).view_id, 1);
}

TEST_F(ViewerCoreTest, AppliesALayerLimitToAStreamThatIsLeavingTheView) {
  uint32_t sequence = 0;
  const auto count_delivered_layers = [&] {
    run_for(67ms);
    const ReferenceStamp stamp{.capture_time = (now_ - 20ms).time_since_epoch(), .reference_error = 10'400us};
    const auto bytes = std::make_shared<ByteVector>(
        encode_frame_envelope({.sequence = ++sequence, .layer_count = 2, .reference_stamp = stamp}));
    for (const uint8_t layer : {0, 1}) {
      FrameInfo info{make_track_id(get_stream("a/0"), layer), sequence, now_ - 20ms,
                     static_cast<uint32_t>(bytes->size()), true};
      info.sender_stamp = {.clock_id = static_cast<uint32_t>(kFirst), .capture_time = info.capture_time};
      core_.receive_frame(now_, info, *bytes, bytes);
    }
    for (const TimePoint end = now_ + 250ms; now_ < end; now_ += 1ms) {
      while (const auto event = core_.poll_event(now_)) {
        if (!event->frames.empty()) return event->frames.front().get_layer_count();
      }
    }
    return size_t{0};
  };
  set_ranking({"a/0"});
  acknowledge_everywhere(1);
  EXPECT_EQ(count_delivered_layers(), 2);
  set_ranking({"a/1"});
  acknowledge_everywhere(2);
  EXPECT_EQ(count_delivered_layers(), 2);
  ASSERT_EQ(core_.set_layer_limit(now_, "a/0", 1), std::nullopt);
  EXPECT_EQ(count_delivered_layers(), 1);
}

TEST_F(ViewerCoreTest, RejectsAnInvalidLayerLimit) {
  EXPECT_THAT(core_.set_layer_limit(now_, "a", 1), Optional(HasSubstr("SITE/INDEX")));
  EXPECT_THAT(core_.set_layer_limit(now_, "a/0", 5), Optional(HasSubstr("max_layer_count = 5")));
  ViewerCore whole_frame_core({}, create_ranker(""), *this);
  EXPECT_THAT(whole_frame_core.set_layer_limit(now_, "a/0", 1), Optional(HasSubstr("partial frames")));
}

TEST_F(ViewerCoreTest, NamesTheSitesOfARefusalFromTheRankingAndTheStatus) {
  set_ranking({"nyc/0"});
  receive_message(kFirst, Topic::kViewStatus, ViewStatus{.view_id = 1, .site_names = {"lon"}});
  EXPECT_EQ(core_.format_refusal_detail(RefusalDetail::make_link_full(make_site_id("nyc"), make_site_id("lon"), {})),
            "the link from nyc to lon does not admit the requested rate");
  EXPECT_EQ(core_.format_refusal_detail({}), "");
}

TEST_F(ViewerCoreTest, NamesAStreamAsTheRankingSpellsIt) {
  set_ranking({"NYC/0", "Nyc/1"});
  receive_message(kFirst, Topic::kViewStatus, ViewStatus{.view_id = 1, .site_names = {"nyc"}});
  ASSERT_EQ(core_.set_layout(now_, {{{.site_name = "nyc"}}}), std::nullopt);
  set_ranking({"Nyc/1", "nyC/2"});
  for (const char* name : {"NYC/0", "Nyc/1", "nyC/2"}) EXPECT_EQ(core_.get_stream_name(get_stream(name)), name);
  ASSERT_EQ(core_.set_viewpoint(now_, {.fov_radians = 1, .max_stream_count = 1}), std::nullopt);
  EXPECT_EQ(core_.get_stream_name(get_stream("Nyc/1")), "nyc/1");
}

}  // namespace
}  // namespace viewcast
