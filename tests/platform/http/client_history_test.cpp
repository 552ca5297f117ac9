#include "platform/http/client_history.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

using enum BackgroundKind;

TEST(ClientHistoryTest, TheLastRequestCountsForAtLeastOneGenerationAndAtMostTwo) {
  ClientHistory history;
  history.set_handshake_kind(TimePoint(0s), "refused", kRetryFirstStep);
  history.set_handshake_kind(TimePoint(0s), "admitted", kRetryFirstStep);
  history.set_handshake_kind(TimePoint(59s), "monitor", kMonitorFirstStep);
  history.set_handshake_kind(TimePoint(60s), "admitted", kFirstStep);
  EXPECT_EQ(history.get_handshake_kind(TimePoint(60s), "admitted"), kFirstStep);
  EXPECT_EQ(history.get_handshake_kind(TimePoint(60s), "refused"), kRetryFirstStep);
  EXPECT_EQ(history.get_handshake_kind(TimePoint(119s), "monitor"), kMonitorFirstStep);
  EXPECT_EQ(history.get_handshake_kind(TimePoint(120s), "refused"), kFirstStep);
}

TEST(ClientHistoryTest, HoldsAtMostTwoGenerationsOfAddresses) {
  ClientHistory history;
  for (size_t index = 0; index <= 2 * ClientHistory::kMaxGenerationSize; ++index)
    history.set_handshake_kind({}, std::to_string(index), kRetryFirstStep);
  EXPECT_EQ(history.get_handshake_kind({}, "0"), kFirstStep);
  EXPECT_EQ(history.get_handshake_kind({}, std::to_string(ClientHistory::kMaxGenerationSize)), kRetryFirstStep);
}

}  // namespace
}  // namespace viewcast
