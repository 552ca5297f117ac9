#include "core/wire/data_request_merger.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

using testing::ElementsAre;

class DataRequestMergerTest : public testing::Test {
 protected:
  static DataRepairRequest make_request(int requester) {
    return {.track = {make_site_id("a"), "cues"}, .return_path = {static_cast<PeerId>(requester)}};
  }

  // Returns whether the request is passed on.
  bool request_message(Duration time, int requester, MissingDataMessage message) {
    DataRepairRequest request = make_request(requester);
    request.messages = {message};
    merger_.remove_expired_requests(TimePoint(time));
    merger_.merge_request(TimePoint(time), request);
    return !request.is_answered();
  }

  std::vector<int> list_receivers(const DataRepair& repair) {
    std::vector<int> receivers;
    for (const DataRepair& copy : merger_.distribute_repair(repair))
      receivers.push_back(static_cast<int>(copy.return_path.at(0)));
    return receivers;
  }

  // The answer to requester 1, with one of the two fragments of message 7.
  static DataRepair make_fragment_repair(uint8_t index) {
    const DataRepairRequest request = make_request(1);
    return {request.return_path,
            DataPacket{.track = request.track, .sequence = 7, .fragment_index = index, .fragment_count = 2}};
  }

  DataRequestMerger merger_;
};

TEST_F(DataRequestMergerTest, PassesOnOneRequestForEachRetryInterval) {
  for (const Duration time : {0ms, 400ms, 800ms, 1200ms}) {
    EXPECT_TRUE(request_message(time, 1, {7}));
    EXPECT_FALSE(request_message(time + 100ms, 2, {7}));
    EXPECT_FALSE(request_message(time + 300ms, 3, {7}));
  }
  // The first requester has left.
  EXPECT_TRUE(request_message(1700ms, 2, {7}));
  EXPECT_FALSE(request_message(1900ms, 3, {7}));
}

TEST_F(DataRequestMergerTest, EveryRequesterGetsEachFragmentOnce) {
  EXPECT_TRUE(request_message(0ms, 1, {.sequence = 7, .received_fragment_mask = 1}));
  EXPECT_TRUE(request_message(1ms, 2, {7}));
  EXPECT_TRUE(request_message(2ms, 3, {8}));
  EXPECT_THAT(list_receivers(make_fragment_repair(0)), ElementsAre(1, 2));
  EXPECT_THAT(list_receivers(make_fragment_repair(0)), ElementsAre(1));
  EXPECT_THAT(list_receivers(make_fragment_repair(1)), ElementsAre(1, 2));
  EXPECT_TRUE(request_message(3ms, 4, {7}));
}

TEST_F(DataRequestMergerTest, AGapReachesTheRequestersOfItsMessagesUnlessItStatesAStart) {
  request_message(0ms, 2, {7});
  request_message(0ms, 3, {8});
  request_message(0ms, 4, {9});
  EXPECT_THAT(list_receivers(make_gap_repair(make_request(1), 1, 9, DataGapReason::kBeforeSubscription)),
              ElementsAre(1));
  EXPECT_THAT(list_receivers(make_gap_repair(make_request(1), 7, 9, DataGapReason::kWithheld)), ElementsAre(1, 2, 3));
}

TEST_F(DataRequestMergerTest, RequestersPastTheLimitDoNotWait) {
  for (int requester = 1; requester <= int{DataRequestMerger::kMaxRequesterCount} + 1; ++requester)
    ASSERT_EQ(request_message(0ms, requester, {7}), requester == 1);
  EXPECT_TRUE(request_message(0ms, 1, {8}));
  EXPECT_EQ(list_receivers(make_fragment_repair(0)).size(), DataRequestMerger::kMaxRequesterCount);
}

}  // namespace
}  // namespace viewcast
