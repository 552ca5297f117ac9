#include "core/viewer/data_subscriber.h"

#include <gtest/gtest.h>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

class DataSubscriberTest : public testing::Test, public GatewayChannel {
 public:
  void send_state(TimePoint /*now*/, PeerId /*gateway*/, Topic /*topic*/, ByteSpan value) override {
    request_ = decode_message<DataRequest>(value);
  }
  void send_event(TimePoint /*now*/, PeerId /*gateway*/, Topic /*topic*/, ByteSpan /*event*/) override {}
  [[nodiscard]] TimePoint get_last_receive_time(PeerId /*gateway*/) const override { return now_; }

 protected:
  static constexpr PeerId kGateway{1};

  DataSubscriberTest() {
    subscriber_.add_gateway(kGateway);
    set_patterns({"nyc/cues"});
    receive_catalog("v1", 1);
  }

  void set_patterns(const std::vector<std::string>& patterns) {
    EXPECT_FALSE(subscriber_.set_patterns(now_, patterns, DataDeliveryMode::kLive));
  }
  void receive_catalog(const std::string& format, uint32_t epoch, Duration backup_delay = {}) {
    const DataCatalog catalog{{{.descriptor = {"nyc", "cues", format, 1, 1, epoch}, .backup_delay = backup_delay}}};
    subscriber_.receive_message(now_, kGateway, Topic::kDataCatalog, encode_message(catalog));
    subscriber_.advance(now_, kGateway, 300ms);
  }
  void receive_message(uint32_t epoch, int sequence, uint8_t preceding_packet_count = 0) {
    const TimePoint time(10s + (epoch * 40ms) + (sequence * message_interval_));
    subscriber_.receive_packet(now_, kGateway,
                               {.track = make_data_track_id("nyc", "cues"),
                                .epoch = epoch,
                                .packet_number = static_cast<uint64_t>(sequence),
                                .sequence = static_cast<uint64_t>(sequence),
                                .capture_time = time,
                                .preceding_packet_count = preceding_packet_count},
                               {.capture_time = time});
  }
  DataTrackState get_state() {
    subscriber_.advance(now_, kGateway, 300ms);
    return subscriber_.get_catalog().value().routes.at(0).state;
  }
  DataTrackState receive_idle_report(uint64_t last_sequence, uint64_t last_private_sequence = 0) {
    now_ += kIdleReportInterval;
    DataPacket report = make_idle_report(last_sequence);
    report.track = make_data_track_id("nyc", "cues");
    report.epoch = 1;
    report.capture_time = now_;
    report.last_private_sequence = last_private_sequence;
    subscriber_.receive_packet(now_, kGateway, report, {.capture_time = now_});
    return get_state();
  }
  std::string poll_messages() {
    std::string text;
    while (const auto delivery = subscriber_.poll_message(now_))
      text += delivery->descriptor.format + ":" + std::to_string(delivery->message.sequence) + " ";
    return text;
  }

  TimePoint now_{10'100ms};
  Duration message_interval_ = 1ms;
  std::optional<DataRequest> request_;
  DataSubscriber subscriber_{make_site_id("nyc"), *this};
};

TEST_F(DataSubscriberTest, ACopyIsNotDeliveredAgainAfterResubscribing) {
  receive_message(1, 1);
  EXPECT_EQ(poll_messages(), "v1:1 ");
  set_patterns({});
  receive_message(1, 2);
  EXPECT_EQ(poll_messages(), "");
  set_patterns({"*/cues"});
  receive_message(1, 1);
  receive_message(1, 2);
  EXPECT_EQ(poll_messages(), "v1:2 ");
}

TEST_F(DataSubscriberTest, AwaitsAMessageThatAFasterRouteHasOvertaken) {
  receive_message(1, 1);
  EXPECT_EQ(poll_messages(), "v1:1 ");
  receive_message(1, 50);
  now_ += 45ms;
  EXPECT_EQ(poll_messages(), "");
  receive_message(1, 49);
  now_ += 35ms;
  EXPECT_EQ(poll_messages(), "v1:49 v1:50 ");
}

TEST_F(DataSubscriberTest, ARenderLoopGetsAMessageThatAwaitsASlowBackupRoute) {
  receive_catalog("v1", 1, 260ms);
  receive_message(1, 1);
  ASSERT_EQ(poll_messages(), "v1:1 ");
  for (int period_ms = 5; period_ms <= 50; ++period_ms) {
    const int sequence = 1000 * period_ms;
    const TimePoint capture_time(10'040ms + (sequence * 1ms));
    now_ = capture_time + 20ms;
    receive_message(1, sequence);
    std::string messages;
    for (; now_ < capture_time + 500ms; now_ += period_ms * 1ms) messages += poll_messages();
    EXPECT_EQ(messages, "v1:" + std::to_string(sequence) + " ");
  }
}

TEST_F(DataSubscriberTest, DoesNotAwaitTheBackupRouteAfterALossOnTheLastHop) {
  receive_catalog("v1", 1, 260ms);
  receive_message(1, 1);
  receive_message(1, 5, /*preceding_packet_count=*/3);
  ASSERT_EQ(poll_messages(), "v1:1 ");
  EXPECT_EQ(subscriber_.get_next_poll_time(), now_ + kDataReorderTimeout);
}

TEST_F(DataSubscriberTest, AwaitsTheBackupRouteIfTheGatewayLacksOneOfTheMissingPackets) {
  receive_catalog("v1", 1, 260ms);
  receive_message(1, 1);
  receive_message(1, 5, /*preceding_packet_count=*/2);
  now_ += 150ms;
  ASSERT_EQ(poll_messages(), "v1:1 ");
  receive_message(1, 2, /*preceding_packet_count=*/1);
  EXPECT_EQ(poll_messages(), "v1:2 v1:5 ");
}

TEST_F(DataSubscriberTest, TheWaitForAMissingMessageStartsAtItsFirstIdleReport) {
  const auto receive_report = [this](Duration capture_time, uint64_t last_sequence) {
    now_ = TimePoint(capture_time);
    DataPacket report = make_idle_report(last_sequence);
    report.track = make_data_track_id("nyc", "cues");
    report.epoch = 1;
    report.capture_time = now_;
    subscriber_.receive_packet(now_, kGateway, report, {.capture_time = now_});
  };
  receive_catalog("v1", 1, 200ms);
  receive_message(1, 1);
  ASSERT_EQ(poll_messages(), "v1:1 ");
  receive_report(10'540ms, 999);
  receive_report(11'040ms, 999);
  receive_message(1, 1000);
  EXPECT_EQ(poll_messages(), "v1:1000 ");

  // Message 1999 follows the reports, so its copy may still arrive.
  receive_report(11'540ms, 1998);
  receive_report(12'040ms, 1998);
  receive_message(1, 2000);
  now_ += 200ms;
  EXPECT_EQ(poll_messages(), "");
  receive_message(1, 1999);
  EXPECT_EQ(poll_messages(), "v1:1999 v1:2000 ");
}

TEST_F(DataSubscriberTest, AGapAfterASlowMessageDoesNotStopAFastTrack) {
  subscriber_.advance(now_, kGateway, 3s);
  now_ += 2500ms;
  receive_message(1, 1);
  EXPECT_EQ(poll_messages(), "v1:1 ");
  int message_count = 0;
  for (int sequence = 2600; sequence < 6600; ++sequence) {
    now_ = TimePoint(10'050ms + (sequence * 1ms));
    receive_message(1, sequence);
    while (subscriber_.poll_message(now_)) ++message_count;
  }
  EXPECT_EQ(message_count, 4000);
}

TEST_F(DataSubscriberTest, EachMessageHasTheFormatOfItsOwnPublisher) {
  receive_message(1, 1);
  receive_message(2, 1);
  EXPECT_EQ(poll_messages(), "v1:1 ");
  receive_message(1, 2);
  receive_catalog("v2", 2);
  EXPECT_EQ(poll_messages(), "v1:2 v2:1 ");
}

TEST_F(DataSubscriberTest, ATrackIsUnreachableOnlyWhileItsMessagesKeepArrivingLate) {
  message_interval_ = 1s;
  const auto poll_state = [this](int sequence, Duration age, Duration poll_delay = {}) {
    now_ = TimePoint(10'040ms + (sequence * message_interval_) + age);
    receive_message(1, sequence);
    now_ += poll_delay;
    poll_messages();
    return get_state();
  };
  for (const int sequence : {1, 2, 3}) EXPECT_EQ(poll_state(sequence, 10ms, 500ms), DataTrackState::kLossy);
  EXPECT_EQ(poll_state(4, 310ms), DataTrackState::kLossy);
  EXPECT_EQ(poll_state(5, 310ms), DataTrackState::kUnreachable);
  for (const int sequence : {6, 7}) EXPECT_EQ(poll_state(sequence, 290ms), DataTrackState::kLossy);
  EXPECT_EQ(poll_state(8, 290ms), DataTrackState::kAvailable);
  EXPECT_EQ(poll_state(9, 290ms, 20ms), DataTrackState::kLossy);
}

// A publisher does not send a message that is already late, and reports only its sequence number.
TEST_F(DataSubscriberTest, ATrackIsUnreachableWhileOnlyIdleReportsTellOfItsMessages) {
  // The messages before the subscription are no loss.
  for (int index = 0; index < 3; ++index) EXPECT_EQ(receive_idle_report(7), DataTrackState::kAvailable);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(receive_idle_report(8), DataTrackState::kLossy);
  EXPECT_EQ(receive_idle_report(8), DataTrackState::kAvailable);
  EXPECT_EQ(receive_idle_report(9), DataTrackState::kUnreachable);
  message_interval_ = 700ms;
  for (const int sequence : {10, 11, 12, 13}) {
    now_ = TimePoint(10'100ms + (sequence * message_interval_));
    receive_message(1, sequence);
    EXPECT_EQ(poll_messages(), "v1:" + std::to_string(sequence) + " ");
    EXPECT_EQ(receive_idle_report(sequence), DataTrackState::kAvailable);
  }
}

// Each off period falls between two consecutive reports.
TEST_F(DataSubscriberTest, MessagesOfOffPeriodsAreNoLoss) {
  for (const uint64_t sequence : {1, 2, 3, 4, 5})
    EXPECT_EQ(receive_idle_report(sequence, sequence), DataTrackState::kAvailable);
}

TEST_F(DataSubscriberTest, MessagesOfOutagesDoNotMakeATrackUnreachable) {
  EXPECT_EQ(receive_idle_report(0), DataTrackState::kAvailable);
  for (const uint64_t sequence : {1, 2, 3}) {
    now_ += kIdleReportInterval;
    EXPECT_EQ(receive_idle_report(sequence), DataTrackState::kLossy);
  }
}

TEST_F(DataSubscriberTest, ReportsTheTracksThatItsActiveGatewayRefuses) {
  for (const DataTrackState state : {DataTrackState::kBandwidth, DataTrackState::kAvailable}) {
    const DataCatalog catalog{{{.descriptor = {"nyc", "cues", "v1", 1, 1, 1}, .state = state}}};
    subscriber_.receive_message(now_, kGateway, Topic::kDataCatalog, encode_message(catalog));
    subscriber_.advance(now_, kGateway, 300ms);
    EXPECT_EQ(request_.value().refused_track_indices.size(), state == DataTrackState::kBandwidth ? 1 : 0);
  }
}

}  // namespace
}  // namespace viewcast
