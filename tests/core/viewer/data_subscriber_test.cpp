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

  void set_patterns(const std::vector<std::string>& patterns) { EXPECT_FALSE(subscriber_.set_patterns(patterns)); }
  void receive_catalog(const std::string& format, std::optional<uint32_t> epoch, Duration backup_delay = {}) {
    const DataCatalog catalog{{{.descriptor = {"nyc", "cues", format, 1, 1, epoch}, .backup_delay = backup_delay}}};
    subscriber_.receive_state(kGateway, Topic::kDataCatalog, encode_message(catalog));
    subscriber_.advance(now_, kGateway, 300ms);
  }
  void receive_message(uint32_t epoch, int sequence, uint8_t preceding_packet_count = 0) {
    const TimePoint time(10s + (epoch * 40ms) + (sequence * 1ms));
    subscriber_.receive_packet(now_, kGateway,
                               {.track = make_data_track_id("nyc", "cues"),
                                .epoch = epoch,
                                .packet_number = static_cast<uint64_t>(sequence),
                                .sequence = static_cast<uint64_t>(sequence),
                                .capture_time = time,
                                .preceding_packet_count = preceding_packet_count},
                               {.capture_time = time});
  }
  std::string poll_messages() {
    std::string text;
    while (const auto delivery = subscriber_.poll_message(now_))
      text += delivery->descriptor.format + ":" + std::to_string(delivery->message.sequence) + " ";
    return text;
  }

  TimePoint now_{10'100ms};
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
  EXPECT_EQ(subscriber_.get_next_poll_time(), now_ + DataBuffer::kReorderTimeout);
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

TEST_F(DataSubscriberTest, TheCatalogOfAnOlderGatewayAppliesToEveryEpoch) {
  receive_catalog("v2", std::nullopt);
  receive_message(2, 1);
  EXPECT_EQ(poll_messages(), "v2:1 ");
}

TEST_F(DataSubscriberTest, ATrackIsUnreachableOnlyWhileItsMessagesKeepArrivingLate) {
  const auto poll_state = [this](int sequence, Duration age, Duration poll_delay = {}) {
    now_ = TimePoint(10'040ms + (sequence * 1ms) + age);
    receive_message(1, sequence);
    now_ += poll_delay;
    poll_messages();
    return subscriber_.get_catalog().value().routes.at(0).state;
  };
  for (const int sequence : {1000, 2000, 3000})
    EXPECT_EQ(poll_state(sequence, 10ms, 500ms), DataTrackState::kAvailable);
  EXPECT_EQ(poll_state(4000, 310ms), DataTrackState::kAvailable);
  EXPECT_EQ(poll_state(5000, 310ms), DataTrackState::kUnreachable);
  EXPECT_EQ(poll_state(6000, 290ms), DataTrackState::kAvailable);
}

// A publisher discards a message that is already late, and reports only its sequence number.
TEST_F(DataSubscriberTest, ATrackIsUnreachableWhileOnlyIdleReportsTellOfItsMessages) {
  const auto report_sequence = [this](uint64_t last_sequence) {
    now_ += kIdleReportInterval;
    DataPacket report = make_idle_report(last_sequence);
    report.track = make_data_track_id("nyc", "cues");
    report.epoch = 1;
    report.capture_time = now_;
    subscriber_.receive_packet(now_, kGateway, report, {.capture_time = now_});
    poll_messages();
    return subscriber_.get_catalog().value().routes.at(0).state;
  };
  // The messages before the subscription are no loss, and one lost message is no evidence.
  for (const uint64_t sequence : {7, 7, 7, 8, 8, 8, 8})
    EXPECT_EQ(report_sequence(sequence), DataTrackState::kAvailable);
  EXPECT_EQ(report_sequence(9), DataTrackState::kUnreachable);
  for (const int sequence : {4050, 4650, 5250, 5850}) {
    receive_message(1, sequence);
    now_ += 100ms;
    EXPECT_EQ(poll_messages(), "v1:" + std::to_string(sequence) + " ");
    EXPECT_EQ(report_sequence(sequence), DataTrackState::kAvailable);
  }
}

TEST_F(DataSubscriberTest, MessagesOfOffPeriodsDoNotMakeATrackUnreachable) {
  for (const uint64_t last_sequence : {1, 2, 3}) {
    now_ += 2 * kIdleReportInterval;
    DataPacket report = make_idle_report(last_sequence);
    report.track = make_data_track_id("nyc", "cues");
    report.epoch = 1;
    subscriber_.receive_packet(now_, kGateway, report, {.capture_time = now_});
    EXPECT_EQ(subscriber_.get_catalog().value().routes.at(0).state, DataTrackState::kAvailable);
  }
}

TEST_F(DataSubscriberTest, ReportsTheTracksThatItsActiveGatewayRefuses) {
  for (const DataTrackState state : {DataTrackState::kBandwidth, DataTrackState::kAvailable}) {
    const DataCatalog catalog{{{.descriptor = {"nyc", "cues", "v1", 1, 1, 1}, .state = state}}};
    subscriber_.receive_state(kGateway, Topic::kDataCatalog, encode_message(catalog));
    subscriber_.advance(now_, kGateway, 300ms);
    EXPECT_EQ(request_.value().refused_track_indices.size(), state == DataTrackState::kBandwidth ? 1 : 0);
  }
}

}  // namespace
}  // namespace viewcast
