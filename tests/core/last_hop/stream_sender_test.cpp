// What a LastHop writes to a stream session, record by record.
#include <gmock/gmock.h>

#include "core/last_hop/show.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PeerId kSession{1};

// The test is the viewer, and acknowledges each message after 1 ms. The Show only supplies the upstream state.
class StreamSenderTest : public testing::Test {
 protected:
  StreamSenderTest() {
    EXPECT_EQ(last_hop_.open_session(now_, kSession, {}), std::nullopt);
    send_record(RecordType::kVersions, kStreamVersions);
  }

  void send_record(RecordType type, ByteSpan content) {
    ByteVector message;
    append_record(message, type, content);
    last_hop_.receive_message(now_, kSession, message);
  }

  void send_acknowledgment(uint32_t token) {
    send_record(RecordType::kAcknowledgment, encode_message(StreamAcknowledgment{now_, token}));
  }

  void send_ranking(const std::vector<StreamId>& ranking) {
    ByteVector message;
    append_topic_record(message, RecordType::kState, Topic::kViewRequest,
                        encode_message(ViewRequest{.view_id = 1, .ranking = ranking, .accepts_partial_frames = true}));
    last_hop_.receive_message(now_, kSession, message);
  }

  void start_view() {
    send_acknowledgment(0);
    send_ranking({{kSite, 2}, {kSite, 1}});
    EXPECT_THAT(take_frames(), IsEmpty());
  }

  // Each of the frame's bytes is `label`.
  void publish_frame(uint8_t label, TrackId track, uint32_t frame_number, uint32_t size, Duration age = 0s) {
    const FrameInfo info{.track = track,
                         .frame_number = frame_number,
                         .capture_time = now_ - age,
                         .size = size,
                         .is_keyframe = true,
                         .sender_stamp = {kClockId, now_ - age}};
    last_hop_.receive_input(now_, make_shared_frame(info, ByteVector(size, label)));
  }

  // Returns the labels of the frames that start in the next 250 ms.
  std::vector<int> take_frames() {
    std::vector<int> labels;
    for (const TimePoint end_time = now_ + 250ms; now_ < end_time;) {
      last_hop_.advance(now_);
      last_hop_.take_ready_sessions();
      ByteVector bytes;
      while (const auto message = last_hop_.take_message(now_, kSession)) {
        for (const ByteSpan part : message->parts) bytes.insert(bytes.end(), part.begin(), part.end());
      }
      now_ += 1ms;
      ByteSpan rest = bytes;
      while (const auto record = take_record(rest)) {
        record_types_.push_back(record->type);
        if (record->type == RecordType::kFrame || record->type == RecordType::kFirstPart)
          labels.push_back(record->content.back());
        if (record->type != RecordType::kHeader || !sends_acknowledgments_) continue;
        if (const uint32_t token = parse_stream_header(record->content).value().token) send_acknowledgment(token);
      }
    }
    return labels;
  }

  Show show_;
  LastHop& last_hop_ = show_.last_hop;
  TimePoint now_ = show_.get_time();
  bool sends_acknowledgments_ = true;
  std::vector<RecordType> record_types_;
};

TEST_F(StreamSenderTest, SendsInRankOrderAndEachStreamInCaptureOrder) {
  start_view();
  publish_frame(1, {kSite, 1, 0}, 1, 10, 1ms);
  publish_frame(2, {kSite, 2, 0}, 1, 10, 1ms);
  publish_frame(3, {kSite, 2, 0}, 2, 10);
  EXPECT_THAT(take_frames(), ElementsAre(2, 3, 1));
}

TEST_F(StreamSenderTest, PacesLayerZeroOfEveryStreamBeforeAnUpperLayer) {
  start_view();
  constexpr uint32_t kSize = 600'000;  // Any two frames exceed the largest unpaced message.
  publish_frame(1, {kSite, 1, 0}, 1, kSize);
  publish_frame(2, {kSite, 1, 1}, 1, kSize);
  publish_frame(3, {kSite, 2, 0}, 1, kSize);
  publish_frame(4, {kSite, 2, 1}, 1, kSize);
  EXPECT_THAT(take_frames(), ElementsAre(3, 1, 4, 2));
}

TEST_F(StreamSenderTest, DropsAndCountsAFrameAtItsDeadline) {
  start_view();
  publish_frame(1, {kSite, 2, 0}, 1, 10, show_.options.deadline - 1ms);
  publish_frame(2, {kSite, 2, 0}, 2, 10, show_.options.deadline - 2ms);
  now_ += 1ms;
  EXPECT_THAT(take_frames(), ElementsAre(2));
  EXPECT_EQ(last_hop_.get_statistics(now_).dropped_frame_count, 1);
}

TEST_F(StreamSenderTest, SendsTheHelloButNoFrameBeforeItKnowsTheViewersClock) {
  sends_acknowledgments_ = false;
  EXPECT_THAT(take_frames(), IsEmpty());
  EXPECT_THAT(record_types_, testing::Contains(RecordType::kHello));
  send_ranking({{kSite, 2}});
  publish_frame(1, {kSite, 2, 0}, 1, 10);
  EXPECT_THAT(take_frames(), IsEmpty());
  EXPECT_TRUE(last_hop_.is_ended(kSession));
}

}  // namespace
}  // namespace viewcast
