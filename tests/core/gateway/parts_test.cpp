// The gateway's parts that need no network.
#include <gtest/gtest.h>

#include "core/forwarding/site_demand.h"
#include "core/forwarding/track_monitor.h"
#include "core/gateway_context/site_directory.h"
#include "core/wire/view_messages.h"

namespace viewcast {
namespace {

constexpr StreamId kFirstStream{SiteId{1}, 0};
constexpr StreamId kSecondStream{SiteId{1}, 1};

TEST(SiteDemandTest, OneViewerCannotBidMoreThanARanking) {
  EXPECT_TRUE(is_valid_request({.expected = {{kFirstStream, 0.75F}, {kSecondStream, 0.75F}}}));
  EXPECT_FALSE(is_valid_request({.expected = {{kFirstStream, 1}, {kSecondStream, 0.75F}}}));
  EXPECT_FALSE(is_valid_request({.expected = {{kFirstStream, 0.75F}, {kFirstStream, 0.75F}}}));
  EXPECT_FALSE(is_valid_request({.predicted = {{kFirstStream, 1}, {kFirstStream, 1}}}));
  EXPECT_FALSE(is_valid_request({.retained = {kFirstStream, kFirstStream}}));
  ViewRequest request;  // The mean of four disjoint rankings of the greatest length.
  for (uint16_t index = 0; index < kMaxExpectedCount; ++index) {
    request.expected.push_back({{kFirstStream.site, index}, get_rank_weight(index / 4) / 4});
  }
  EXPECT_TRUE(is_valid_request(request));
  request.expected.back().weight = 0.1F;
  EXPECT_FALSE(is_valid_request(request));
}

class TrackMonitorTest : public testing::Test {
 protected:
  // Frame numbers wrap after index 2.
  bool complete_frame(uint32_t index, bool is_keyframe = false) {
    const FrameInfo info{make_track_id(kFirstStream, 0), UINT32_MAX - 2 + index, TimePoint(index * 67ms), 1000,
                         is_keyframe};
    monitor.record_started_frame(info);
    return monitor.record_completed_frame(info.capture_time, info);
  }

  TrackMonitor monitor;
};

TEST_F(TrackMonitorTest, FramesBeforeTheFirstKeyframeAreNotDecodable) {
  EXPECT_FALSE(complete_frame(0));
  EXPECT_TRUE(complete_frame(1, true));
  for (uint32_t index = 2; index < 200; ++index) EXPECT_TRUE(complete_frame(index));
}

TEST_F(TrackMonitorTest, RepairedFrameIsNoLoss) {
  complete_frame(0, true);
  for (const uint32_t index : {2, 1, 3, 4}) EXPECT_TRUE(complete_frame(index));
}

TEST_F(TrackMonitorTest, LostFrameBreaksTheStreamUntilAKeyframe) {
  complete_frame(0, true);
  complete_frame(2);
  for (uint32_t index = 3; index < 100; ++index) EXPECT_FALSE(complete_frame(index));
  complete_frame(100, true);
  EXPECT_TRUE(complete_frame(101));
}

ByteVector make_record(const std::string& site_name, uint32_t version, size_t camera_count = 0) {
  return encode_message(SiteRecord{
      .version = version, .layout = {.site_name = site_name, .cameras = std::vector<CameraLayout>(camera_count)}});
}

TEST(SiteDirectoryTest, MergeOrderDoesNotMatter) {
  const std::vector records = {make_record("b", 1, 1), make_record("b", 2, 2), make_record("b", 2, 3)};
  SiteDirectory forward({.layout = {.site_name = "a"}});
  SiteDirectory backward({.layout = {.site_name = "a"}});
  for (size_t index = 0; index < records.size(); ++index) {
    forward.merge_record(records[index]);
    backward.merge_record(records[records.size() - 1 - index]);
  }
  EXPECT_EQ(forward.get_digest().hash, backward.get_digest().hash);
  EXPECT_EQ(forward.get_entries().at(make_site_id("b")).record.version, 2);
}

TEST(SiteDirectoryTest, RecordOfALaterVersionIsRelayedWhole) {
  ByteVector record = make_record("b", 1);
  record.push_back(42);
  SiteDirectory directory({.layout = {.site_name = "a"}});
  EXPECT_TRUE(directory.merge_record(record));
  EXPECT_EQ(std::ranges::count(directory.answer_request({}).records, record), 1);
}

TEST(SiteDirectoryTest, SiteOutbidsAForeignRecordAboutItself) {
  SiteDirectory directory({.layout = {.site_name = "a", .cameras = {{}}}});
  directory.merge_record(make_record("a", 9, 5));
  EXPECT_EQ(directory.get_own_record().version, 10);
  EXPECT_EQ(directory.get_own_record().layout.cameras.size(), 1);
}

TEST(SiteDirectoryTest, RecordBeyondALimitIsRefused) {
  SiteDirectory directory({.layout = {.site_name = "a"}});
  EXPECT_FALSE(directory.merge_record(make_record("<b>", 1)));
  EXPECT_FALSE(directory.merge_record(make_record("b", 1, kMaxCamerasPerSite + 1)));
  EXPECT_EQ(directory.get_entries().size(), 1);
}

TEST(SiteDirectoryTest, LargeDirectoryIsTransferredInSeveralResponses) {
  SiteDirectory source({.layout = {.site_name = "a"}});
  for (int index = 0; index < 100; ++index) source.merge_record(make_record(std::to_string(index), 1, 200));
  SiteDirectory destination({.layout = {.site_name = "a"}});
  int response_count = 0;
  for (bool is_complete = false; !is_complete; ++response_count) {
    const DirectoryResponse response = source.answer_request({.stamps = destination.get_stamps()});
    for (const ByteVector& record : response.records) destination.merge_record(record);
    is_complete = response.is_complete;
  }
  EXPECT_EQ(response_count, 3);
  EXPECT_EQ(destination.get_digest().hash, source.get_digest().hash);
}

}  // namespace
}  // namespace viewcast
