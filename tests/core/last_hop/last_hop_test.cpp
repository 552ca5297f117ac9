#include <gmock/gmock.h>

#include "core/last_hop/show.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Ge;

constexpr Duration kCountedTime = 60 * kPeriod;
constexpr int kFrameCount = 59;  // At least, in kCountedTime.
const ViewerConfig kPartialFrames{.accepts_partial_frames = true};
const SocketAddress kPrivateHost = SocketAddress::from_ipv4(0xC0A80105, 0);
// Of one viewer of the default cameras.
const BitRate kBaseRate = BitRate::from_transfer(4 * 1250, kPeriod);
const BitRate kUpperLayerRate = BitRate::from_transfer(5000, kPeriod);

TEST(LastHop, SendsAnInstantAsOneMessageAlthoughItsFramesArriveApart) {
  ShowOptions options;
  for (size_t index = 0; index < 4; ++index) options.cameras[index].delay = 20ms + (index * 47ms);
  Show show(options);
  ShowViewer& viewer = show.add_viewer();
  show.measure(12s, kCountedTime);
  for (const uint16_t index : {0, 1, 2, 3}) EXPECT_GE(viewer.counts.frames[index][1], kFrameCount);
  EXPECT_EQ(viewer.counts.message_count, 60);
  EXPECT_EQ(viewer.counts.acknowledgment_count, 30);
  // The slowest camera's frames wait for nothing.
  EXPECT_LE(viewer.counts.max_latency, options.cameras[3].delay + 5ms);
}

TEST(LastHop, HoldsNoFrameOfAViewerWithIndependentSites) {
  ShowOptions options;
  for (size_t index = 0; index < 4; ++index) options.cameras[index].delay = 20ms + (index * 10ms);
  Show show(options);
  const ShowViewer& viewer = show.add_viewer({}, {.sync_scope = SyncScope::kIndependent});
  show.measure(5s, kCountedTime);
  EXPECT_NEAR(viewer.counts.message_count, 4 * 60, 3);
}

TEST(LastHop, AViewerWithAmpleTimeAcknowledgesEveryFourthInstant) {
  ShowOptions options{.deadline = 600ms};
  for (size_t index = 0; index < 4; ++index) options.cameras[index].delay = 20ms + (index * 17ms);
  Show show(options);
  const ShowViewer& viewer = show.add_viewer();
  show.measure(5s, kCountedTime);
  EXPECT_EQ(viewer.counts.message_count, 60);
  EXPECT_EQ(viewer.counts.acknowledgment_count, 15);
  EXPECT_LE(viewer.counts.max_latency, options.cameras[3].delay + 5ms);
}

TEST(LastHop, ACameraThatStopsHoldsBackNoOtherOnesFrames) {
  Show show;
  ShowViewer& viewer = show.add_viewer();
  show.run_for(2s);
  show.options.cameras.pop_back();
  show.measure(0s, kCountedTime);
  EXPECT_GE(viewer.counts.frames[0][1], kFrameCount - 3);
}

TEST(LastHop, AnEdgesPacketsShareMessages) {
  Show show({.audio_track_count = 3, .config = {.site_name = "nyc", .is_edge = true, .max_packet_hold_time = 70ms}});
  ShowViewer& viewer = show.add_viewer();
  show.measure(2s, kCountedTime);
  EXPECT_GE(viewer.counts.audio_count, 3 * 194);
  EXPECT_EQ(viewer.counts.message_count, 60);
}

TEST(LastHop, ReportsDemandAsChangesThatSumToZero) {
  Show show({.audio_track_count = 1});
  ShowViewer& first = show.add_viewer();
  ShowViewer& second = show.add_viewer({}, {});
  second.set_ranking({1, 0});
  show.run_for(1s);
  const StreamAudience& audience = show.demand.streams.at({kSite, 1});
  EXPECT_THAT(audience.viewer_counts, Each(2));
  EXPECT_EQ(audience.weights[0], kFirstRankWeight * 3 / 2);
  EXPECT_EQ(audience.whole_frame_weight, kFirstRankWeight);
  EXPECT_EQ(show.demand.data_tracks.at(make_data_track_id("nyc", "audio0")), 2);

  first.set_ranking({3});
  show.measure(1s, kCountedTime);
  EXPECT_THAT(first.counts.frames, ElementsAre(testing::Key(3)));
  EXPECT_FALSE(show.demand.streams.contains({kSite, 2}));
  for (const PeerId session : {first.id, second.id}) show.last_hop.close_session(show.get_time(), session);
  show.viewers.clear();
  show.run_for(1ms);
  EXPECT_TRUE(show.demand.is_empty());
}

TEST(LastHop, ANewViewStartsWithTheCachedFrames) {
  Show show;
  show.run_for(1s + 25ms);
  const ShowViewer& viewer = show.add_viewer();
  show.run_for(kPeriod + 10ms);
  EXPECT_GE(viewer.counts.instant_count, 1);
}

TEST(LastHop, AnInterCodedLayerStartsAtARequestedKeyFrame) {
  Show show({.cameras = {{.layer_sizes = {5000}, .keyframe_size = 20000}}});
  show.run_for(1500ms);
  const ShowViewer& viewer = show.add_viewer();
  show.run_for(400ms);
  EXPECT_GE(viewer.counts.instant_count, 2);
  EXPECT_GE(show.keyframe_request_count, 1);
  show.keyframe_request_count = 0;
  show.measure(0s, kCountedTime);
  EXPECT_GE(viewer.counts.instant_count, kFrameCount);
  EXPECT_EQ(show.keyframe_request_count, 0);
}

// The LastHop withholds the dependent frames, so the viewer cannot tell this wait from a failed path.
TEST(LastHop, KeepsRequestingAKeyFrameAndTellsTheViewerThatItWaits) {
  Show show({.cameras = {{.layer_sizes = {5000}, .keyframe_size = 20000, .answers_requests = false}}});
  show.run_for(1400ms);  // The next periodic key frame is 1.5 s away.
  const ShowViewer& viewer = show.add_viewer();
  show.run_for(1s);
  ASSERT_EQ(viewer.counts.instant_count, 0);
  EXPECT_THAT(viewer.refusal_reasons, ElementsAre(RefusalReason::kKeyframe));
  show.options.cameras[0].answers_requests = true;
  show.run_for(300ms);
  EXPECT_GE(viewer.counts.instant_count, 1);
}

TEST(LastHop, ASilentViewerLosesItsDemandAndIsSentLittleUntilItReads) {
  LinkOptions link;
  link.get_read_time = [](Duration time) { return time > 2s && time < 12s ? 12s : time; };
  Show show;
  const ShowViewer& viewer = show.add_viewer(link);
  show.measure(1s, 9s);
  EXPECT_TRUE(show.demand.streams.empty());
  EXPECT_LT(viewer.counts.received_size, 200000);
  EXPECT_EQ(show.last_hop.get_statistics(show.get_time()).stalled_session_count, 1);
  show.measure(2s, kCountedTime);
  EXPECT_GE(viewer.counts.frames.at(3)[1], kFrameCount);
}

TEST(LastHop, HeartbeatsStopWithThoseOfUpstream) {
  Show show({.cameras = {}});
  const ShowViewer& viewer = show.add_viewer();
  show.send_input(UpstreamHeartbeat{50ms, show.get_time() + 2s});
  show.measure(1s, 1s);
  EXPECT_EQ(viewer.counts.message_count, 20);
  show.measure(0s, 1s);
  EXPECT_EQ(viewer.counts.message_count, 0);
}

TEST(LastHopPrivacy, OnlyAnInsideSessionGetsAMarkedFrameOrAPrivateSource) {
  ShowOptions options{.audio_track_count = 1};
  options.cameras[3].is_private = true;
  Show show(options);
  ShowViewer& inside = show.add_viewer({}, kPartialFrames, {.location = SessionLocation::kInside});
  ShowViewer& outside = show.add_viewer();
  show.measure(1s, kCountedTime);
  EXPECT_GE(outside.counts.frames[2][0], kFrameCount);
  EXPECT_EQ(outside.counts.frames[3][0], 0);
  show.send_input(PrivateSources{.is_site_private = true, .camera_exceptions = {1}});
  show.measure(300ms, kCountedTime);
  EXPECT_THAT(outside.counts.frames, ElementsAre(testing::Key(1)));
  EXPECT_EQ(outside.counts.audio_count, 0);
  EXPECT_EQ(outside.get_cause(0), RefusalCause::kOffAir);
  EXPECT_GE(inside.counts.frames[3][1], kFrameCount);
  EXPECT_GE(inside.counts.audio_count, 197);
}

TEST(LastHopPrivacy, NoFurtherByteOfAQueuedFrameLeavesOnceItsSourceIsWithdrawn) {
  const StreamStatus off_air{
      .stream = {kSite, 0}, .state = StreamState::kOffline, .detail = RefusalDetail::make_off_air(kSite)};
  for (const LastHopInput& input :
       {LastHopInput(PrivateSources{.is_site_private = true}), LastHopInput(UpstreamStatuses{.streams = {off_air}})}) {
    // The link is never idle, so a frame is always in progress.
    Show show({.cameras = {{.layer_sizes = {30000}}}});
    const ShowViewer& viewer = show.add_viewer(make_link(2));
    show.run_for(3s);
    show.send_input(input);
    show.measure(0s, 500ms);
    EXPECT_LT(viewer.counts.received_size, 500);
  }
}

TEST(LastHopPrivacy, ASessionGetsOnlyItsPermittedSites) {
  Show show({.audio_track_count = 1});
  ShowViewer& viewer = show.add_viewer({}, kPartialFrames, {.permitted_sites = {make_site_id("lon")}});
  show.run_for(2s);
  EXPECT_LT(viewer.counts.received_size, 2000);
  EXPECT_EQ(viewer.get_cause(0), RefusalCause::kNotPermitted);
  EXPECT_TRUE(show.demand.streams.empty());
  EXPECT_EQ(show.demand.data_tracks.size(), 0);
}

TEST(LastHopPrivacy, AGuestGetsEveryTrackButThoseOfPages) {
  Show show({.audio_track_count = 2, .first_audio_track_name = "page-voice"});
  const ShowViewer& guest = show.add_viewer({}, kPartialFrames, {.excludes_page_tracks = true});
  const ShowViewer& studio = show.add_viewer();
  show.measure(1s, 2s);
  EXPECT_NEAR(guest.counts.audio_count, 100, 2);
  EXPECT_NEAR(studio.counts.audio_count, 200, 4);
  EXPECT_EQ(show.last_hop.list_sessions().at(0).data_tracks, std::vector{make_data_track_id("nyc", "audio1")});
}

TEST(LastHopPrivacy, AWildcardMatchesNoTrackForASessionWithoutAnyPermittedSite) {
  Show show({.audio_track_count = 1});
  // An edge gives this value to a native viewer whose credential has expired.
  const ShowViewer& viewer = show.add_viewer({}, kPartialFrames, {.permitted_sites = {SiteId::kNone}});
  show.run_for(2s);
  EXPECT_LT(viewer.counts.received_size, 2000);
  EXPECT_EQ(show.demand.data_tracks.size(), 0);
  EXPECT_EQ(show.demand.data_patterns.size(), 0);
}

TEST(LastHopPrivacy, APrivateAddressIsInsideOnlyWithTheRoundTripOfALanAndNoGuestsLink) {
  ShowOptions options{.cameras = {{.is_private = true}}};
  Show show(options);
  show.send_input(LocationRules{});
  const ViewerSessionConfig lan{.location = SessionLocation::kByRoundTrip, .address = kPrivateHost};
  ViewerSessionConfig guest = lan;
  guest.is_guest = true;
  ViewerSessionConfig remote = lan;
  remote.address = SocketAddress::from_ipv4(0xCB007105, 0);
  show.add_viewer({}, kPartialFrames, lan);
  show.add_viewer(make_link(1000, 6ms), kPartialFrames, lan);
  show.add_viewer({}, kPartialFrames, guest);
  show.add_viewer({}, kPartialFrames, remote);
  const auto list_inside = [&] {
    std::vector<bool> results;
    results.reserve(show.viewers.size());
    for (const auto& viewer : show.viewers) results.push_back(viewer->counts.instant_count > 0);
    return results;
  };
  show.run_for(25s);
  EXPECT_THAT(list_inside(), ElementsAre(true, false, false, false));
  EXPECT_LT(show.viewers[0]->counts.max_gap, 2 * kPeriod);
  show.send_input(LocationRules{.local_networks = {IpNetwork::from_ipv4(0xCB007100, 25)}});
  show.measure(300ms, 1s);
  EXPECT_THAT(list_inside(), ElementsAre(false, false, false, true));
}

TEST(LastHopPrivacy, PingsRenewTheEvidenceOnlyIfThePagesScriptHasBeenNear) {
  for (const bool is_near : {false, true}) {
    LinkOptions link;
    link.get_read_time = [=](Duration time) { return is_near && time < 2s ? time : time + 50ms; };
    Show show;
    show.send_input(LocationRules{});
    const PeerId id =
        show.add_viewer(link, kPartialFrames, {.location = SessionLocation::kByRoundTrip, .address = kPrivateHost}).id;
    show.run_for(1500ms);
    for (int step = 0; step < 300; ++step) {
      const std::optional<std::string> payload = show.last_hop.take_ping(show.get_time(), id);
      show.run_for(1ms);
      show.last_hop.receive_pong(show.get_time(), id, payload.value_or("guess"));
      show.run_for(99ms);
      ASSERT_EQ(show.last_hop.list_sessions().at(0).is_outside, !is_near) << step;
    }
  }
}

TEST(LastHopPrivacy, APauseThatOutlastsItsEvidenceDoesNotMakeABrowserAnOutsideOne) {
  LinkOptions link;
  link.get_read_time = [](Duration time) { return time < 2s ? time : std::max<Duration>(time, 14s); };
  Show show;
  show.send_input(LocationRules{});
  show.add_viewer(link, kPartialFrames, {.location = SessionLocation::kByRoundTrip, .address = kPrivateHost});
  for (int step = 0; step < 200; ++step) {
    show.run_for(100ms);
    ASSERT_FALSE(show.last_hop.list_sessions().at(0).is_outside) << step;
  }
}

TEST(LastHopBudget, ViewersLoseUpperLayersAndThenLowRanksTogetherWhoeverCameFirst) {
  Show show;
  for (int count = 0; count < 5; ++count) show.add_viewer();
  show.last_hop.set_budget(show.get_time(), {.egress_rate = (kBaseRate + (kUpperLayerRate * 1.2)) * 10});
  show.run_for(1s);
  for (int count = 0; count < 5; ++count) show.add_viewer();
  const ShowViewer& inside = show.add_viewer({}, kPartialFrames, {.location = SessionLocation::kInside});
  show.measure(1s, kCountedTime);
  for (const auto& viewer : std::span(show.viewers).first(10)) {
    EXPECT_GE(viewer->counts.frames[0][1], kFrameCount);
    EXPECT_THAT(viewer->counts.frames[2], ElementsAre(Ge(kFrameCount), 0, 0, 0));
    EXPECT_EQ(viewer->get_cause(2), RefusalCause::kUplinkFull);
  }
  show.last_hop.set_budget(show.get_time(), {.egress_rate = BitRate(),
                                             .base_egress_rate = kBaseRate * 5.5,
                                             .egress_refusal = RefusalDetail::make_outside_share_full(kSite, {})});
  show.measure(1s, kCountedTime);
  for (const auto& viewer : std::span(show.viewers).first(10)) {
    EXPECT_THAT(viewer->counts.frames[1], ElementsAre(Ge(kFrameCount), 0, 0, 0));
    EXPECT_EQ(viewer->get_cause(3), RefusalCause::kOutsideShareFull);
  }
  EXPECT_GE(inside.counts.frames.at(3)[1], kFrameCount);
  show.last_hop.set_budget(show.get_time(), {});
  show.measure(1s, kCountedTime);
  EXPECT_GE(show.viewers[9]->counts.frames[3][1], kFrameCount);
}

TEST(LastHopBudget, AnEdgeRefusesANewcomerOnceTheBaseLayersFillIt) {
  Show show({.config = {.site_name = "nyc", .is_edge = true}});
  show.last_hop.set_budget(show.get_time(), {.egress_rate = kBaseRate * 6.5});
  while (!show.last_hop.find_refusal() && show.viewers.size() < 20) {
    show.add_viewer();
    show.run_for(300ms);
  }
  EXPECT_EQ(show.viewers.size(), 6);
  EXPECT_EQ(show.last_hop.open_session(show.get_time(), PeerId{99}, {}), SessionEndReason::kEgressFull);
}

// A loop whose load is in proportion to its messages and bytes. Ten viewers of everything take all its time.
void run_with_cpu_model(Show& show, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 132ms) {
    const LastHopStatistics before = show.last_hop.get_statistics(show.get_time());
    show.run_for(132ms);
    const LastHopStatistics after = show.last_hop.get_statistics(show.get_time());
    const double load = (static_cast<double>(after.message_count - before.message_count) / 40) +
                        (static_cast<double>(after.sent_size - before.sent_size) / 1e6);
    show.last_hop.record_cpu_load(show.get_time(), std::min(load, 1.0));
  }
}

TEST(LastHopBudget, ALackOfCpuTimeShedsUpperLayersAndThenRefusesNewcomers) {
  Show show;
  for (int count = 0; count < 12; ++count) show.add_viewer();
  run_with_cpu_model(show, 12s);
  show.reset_counts();
  run_with_cpu_model(show, kCountedTime);
  for (const auto& viewer : show.viewers) {
    EXPECT_THAT(viewer->counts.frames[3], ElementsAre(Ge(kFrameCount), 0, 0, 0));
    EXPECT_EQ(viewer->get_cause(3), RefusalCause::kCpuFull);
  }
  while (!show.last_hop.find_refusal() && show.viewers.size() < 36) show.add_viewer();
  run_with_cpu_model(show, 8s);
  show.reset_counts();
  run_with_cpu_model(show, kCountedTime);
  size_t served_count = 0;
  for (size_t index = 0; index < show.viewers.size(); ++index) {
    ShowViewer& viewer = *show.viewers[index];
    served_count += viewer.counts.frames[3][0] >= kFrameCount ? 1 : 0;
    if (!viewer.error) continue;
    EXPECT_GE(index, 12);
    EXPECT_EQ(viewer.error, format_end_reason(SessionEndReason::kCpuFull));
  }
  EXPECT_GE(served_count, 12);
}

// Ending a session takes CPU time, so the loop stays saturated for some samples after enough have been ended.
TEST(LastHopBudget, ASaturatedLoopEndsFewNewcomersAndKeepsLayer0OfTheOthers) {
  Show show;
  for (int count = 0; count < 60; ++count) show.add_viewer();
  show.measure(2s, 0s);
  for (int count = 0; count < 45; ++count) {
    show.last_hop.record_cpu_load(show.get_time(), 1);
    show.run_for(100ms);
  }
  const auto is_served = [](const auto& viewer) {
    return !viewer->error && !viewer->refusal_reasons.contains(RefusalReason::kBandwidth);
  };
  EXPECT_THAT(std::ranges::count_if(show.viewers, is_served), testing::AllOf(Ge(45), testing::Lt(60)));
}

TEST(LastHopBudget, ABusyLoopRefusesNewcomersBeforeAnyViewerLosesLayer0) {
  Show show;
  for (int count = 0; count < 20; ++count) show.add_viewer();
  show.run_for(2s);
  for (int count = 0; count < 23 && !show.last_hop.find_refusal(); ++count) {
    show.last_hop.record_cpu_load(show.get_time(), 1);
    show.run_for(100ms);
  }
  EXPECT_EQ(show.last_hop.find_refusal(), SessionEndReason::kCpuFull);
  show.measure(500ms, kCountedTime);
  for (const auto& viewer : show.viewers) {
    EXPECT_GE(viewer->counts.frames[3][0], kFrameCount);
    EXPECT_THAT(viewer->refusal_reasons, testing::IsEmpty());
  }
}

ShowOptions make_edge_options(size_t max_session_count) {
  return {.deadline = 600ms, .config = {.site_name = "nyc", .is_edge = true, .max_session_count = max_session_count}};
}

ShowViewer& add_standby(Show& show) {
  ShowViewer& viewer = show.add_viewer(make_link(100, 20ms));
  viewer.is_standby = true;
  return viewer;
}

TEST(LastHopStandby, CostsAMessageInTwoSecondsAndGetsFramesOneRoundTripAfterItsActivation) {
  Show show(make_edge_options(8));
  ShowViewer& viewer = add_standby(show);
  show.measure(1s, 60s);
  EXPECT_LE(viewer.counts.message_count, 31);
  EXPECT_EQ(show.last_hop.get_statistics(show.get_time()).session_count, 0);
  EXPECT_TRUE(show.demand.is_empty());
  viewer.activate_socket();
  show.run_for(250ms);
  EXPECT_GT(viewer.counts.instant_count, 0);
  show.measure(1s, 66 * 30ms);
  EXPECT_EQ(viewer.counts.frames[3][1], 30);
  EXPECT_EQ(show.last_hop.get_statistics(show.get_time()).session_count, 1);
  EXPECT_EQ(viewer.error, std::nullopt);
}

TEST(LastHopStandby, TakesNoViewersSlotAndIsToldWhyIfNoneIsLeftAtItsActivation) {
  Show show(make_edge_options(1));
  ShowViewer& standby = add_standby(show);
  show.run_for(1s);
  const ShowViewer& viewer = show.add_viewer();
  show.run_for(5s);
  EXPECT_EQ(standby.error, std::nullopt);
  standby.activate_socket();
  show.run_for(100ms);
  EXPECT_EQ(standby.error, format_end_reason(SessionEndReason::kSessionLimit));
  EXPECT_EQ(standby.counts.instant_count, 0);
  EXPECT_GT(viewer.counts.instant_count, 60);
}

TEST(LastHopStandby, AnEdgeEndsThoseBeyondItsLimitAndTellsTheOthersThatItDrains) {
  Show show(make_edge_options(2));
  for (int index = 0; index < 5; ++index) {
    add_standby(show);
    show.run_for(300ms);
  }
  show.run_for(3s);
  size_t kept_count = 0;
  for (const auto& viewer : show.viewers) {
    if (viewer->error) continue;
    ++kept_count;
    show.last_hop.drain_session(show.get_time(), viewer->id);
    show.run_for(30ms);
    EXPECT_TRUE(viewer->is_asked_to_move);
  }
  EXPECT_EQ(kept_count, 2);
}

TEST(LastHopStandby, EndsAfter30SecondsWithoutAnOpeningOrAnAcknowledgment) {
  ByteVector opening;
  append_record(opening, RecordType::kVersions, kStreamVersions);
  append_record(opening, RecordType::kAcknowledgment, encode_message(StreamAcknowledgment{}));
  for (const ByteVector& message : {ByteVector(), opening}) {
    LastHop last_hop(make_edge_options(8).config);
    const PeerId session{1};
    ASSERT_EQ(last_hop.open_session(TimePoint(), session, {}), std::nullopt);
    last_hop.receive_message(TimePoint(), session, message);
    TimePoint now;
    for (; now < TimePoint(60s) && !last_hop.is_ended(session); now += 10ms) {
      last_hop.advance(now);
      if (last_hop.take_ready_sessions().empty()) continue;
      while (last_hop.take_message(now, session)) continue;
    }
    EXPECT_GE(now, TimePoint(30s)) << message.size();
    EXPECT_LT(now, TimePoint(33s)) << message.size();
  }
}

TEST(LastHopSession, TellsTheViewerToMoveAndWhyItEnds) {
  Show show;
  const ShowViewer& viewer = show.add_viewer();
  show.run_for(1s);
  show.last_hop.drain_session(show.get_time(), viewer.id);
  show.measure(10ms, kCountedTime);
  EXPECT_TRUE(viewer.is_asked_to_move);
  EXPECT_GE(viewer.counts.instant_count, kFrameCount);
  show.last_hop.end_session(show.get_time(), viewer.id, SessionEndReason::kAccessEnded);
  show.measure(0s, 1s);
  EXPECT_TRUE(show.last_hop.is_ended(viewer.id));
  EXPECT_EQ(viewer.error, format_end_reason(SessionEndReason::kAccessEnded));
  EXPECT_LT(viewer.counts.received_size, 100);
}

TEST(LastHopSession, EndsOnAMalformedMessageButNotOnAnUnknownType) {
  const auto is_ended_by = [](const ByteVector& message) {
    Show show;
    const PeerId id = show.add_viewer().id;
    show.run_for(100ms);
    show.last_hop.receive_message(show.get_time(), id, message);
    show.run_for(100ms);
    return show.last_hop.is_ended(id);
  };
  ByteVector long_request;
  append_topic_record(long_request, RecordType::kState, Topic::kViewRequest,
                      encode_message(ViewRequest{.ranking = std::vector<StreamId>(kMaxRankingLength + 1)}));
  ByteVector guessed_acknowledgment;
  append_record(guessed_acknowledgment, RecordType::kAcknowledgment,
                encode_message(StreamAcknowledgment{TimePoint(1235s), 1}));
  ByteVector malformed_event;
  append_topic_record(malformed_event, RecordType::kEvent, Topic::kViewRequest, ByteVector(2000));
  EXPECT_FALSE(is_ended_by({200, 0}));
  for (const ByteVector& message : {ByteVector{2, 9}, {2, 0}, long_request, guessed_acknowledgment, malformed_event})
    EXPECT_TRUE(is_ended_by(message));
}

TEST(LastHopSession, AViewerOfAnEarlierVersionReadsTheServersVersionFirst) {
  LastHop last_hop({.site_name = "nyc"});
  ASSERT_EQ(last_hop.open_session({}, PeerId{1}, {}), std::nullopt);
  last_hop.receive_message({}, PeerId{1}, ByteVector{1, 2, 2, 2});
  const ByteSpan head = last_hop.take_message({}, PeerId{1}).value().parts[0];
  EXPECT_THAT(ByteVector(head.begin(), head.begin() + 4), ElementsAre(1, 2, 3, 3));
  EXPECT_TRUE(last_hop.is_ended(PeerId{1}));
  EXPECT_EQ(last_hop.get_statistics({}).version_mismatch_count, 1);
  EXPECT_EQ(check_stream_versions(ByteVector{9, 3, 77}, "a", "b"), std::nullopt);
  EXPECT_EQ(check_stream_versions(ByteVector{9, 8}, "a", "b"),
            "a has version 9 of the browser protocol, and b has version 3; upgrade b");
  EXPECT_EQ(check_stream_versions({}, "a", "b"),
            "a has version 1 of the browser protocol, and b has version 3; upgrade a");
}

// Capture times look older by the link's delay, so the new link's frames look later than they are.
TEST(LastHopMove, InstantsStayInOrderWhenAViewerMovesToANearerEdgeAndChangesItsView) {
  Show show({.cameras = {{.delay = 20ms}, {.delay = 300ms}}, .deadline = 600ms});
  ShowViewer& viewer = show.add_viewer(make_link(100, 150ms));
  viewer.set_ranking({0});
  show.run_for(3s);
  show.reset_counts();
  viewer.reconnect(show.last_hop, PeerId{2}, make_link(100, 1ms));
  viewer.set_ranking({1});
  show.run_for(1s);
  EXPECT_EQ(viewer.counts.out_of_order_count, 0);
  EXPECT_GE(viewer.counts.frames[1][0], 12);
}

}  // namespace
}  // namespace viewcast
