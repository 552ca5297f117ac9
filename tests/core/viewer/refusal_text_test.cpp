#include "core/viewer/refusal_text.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

std::string format_cause(RefusalCause cause) {
  RefusalDetail detail;
  detail.cause = cause;
  detail.capacity = BitRate::from_mbps(3);
  return format_refusal_text(detail, "nyc", "nyc");
}

// The line may have recovered since its estimate was measured.
TEST(RefusalTextTest, StatesAnEstimateAndDoesNotCallTheLineFull) {
  EXPECT_THAT(format_cause(RefusalCause::kUplinkFull), AllOf(HasSubstr("estimated at"), Not(HasSubstr("full"))));
}

// The two cameras may already share a sync master.
TEST(RefusalTextTest, StatesAPhaseGapWithoutAdviceAboutWiring) {
  EXPECT_THAT(format_cause(RefusalCause::kPhaseGap), AllOf(HasSubstr("selected exposure"), Not(HasSubstr("master"))));
}

// The camera may publish to the site's other gateway.
TEST(RefusalTextTest, CallsACameraOfflineOnlyAtTheReachableGateway) {
  EXPECT_THAT(format_cause(RefusalCause::kCameraOffline), HasSubstr("to the reachable gateway of nyc"));
}

}  // namespace
}  // namespace viewcast
