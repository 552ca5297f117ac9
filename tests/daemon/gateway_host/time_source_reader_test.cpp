#include "daemon/gateway_host/time_source_reader.h"

#include <gtest/gtest.h>

#include <atomic>
#include <fstream>

#include "core/gateway/gateway_network.h"
#include "platform/runtime/process_clock.h"
#include "support/temporary_directory.h"

namespace viewcast::gateway_test {
namespace {

const UdpHostConfig kLoopback{.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)};

// Plays a chronyd that has not synchronized yet.
class TimeSourceReaderTest : public testing::Test, public Endpoint {
 protected:
  // The thread makes virtual calls, so it must not overlap a constructor or destructor.
  void SetUp() override {
    thread_ = std::jthread([this] { chronyd_host_.run_endpoint(*this); });
  }
  void TearDown() override {
    chronyd_host_.request_stop();
    thread_.join();
  }

  void receive_datagram(TimePoint /*now*/, const SocketAddress& source, MutableByteSpan request) override {
    if (!is_answering_) return;
    std::array<uint8_t, 104> reply{6, 2, 0, 0, 0, 33, 0, 5};
    std::ranges::copy(request.subspan(8, 4), reply.begin() + 16);  // The sequence.
    reply.at(55) = 3;                                              // The leap status.
    std::ranges::copy(reply, chronyd_host_.allocate_datagram(source, reply.size()).begin());
  }
  TimePoint advance(TimePoint /*now*/) override { return kNever; }

  bool has_time_source_at_start(const TimeSourceConfig& config) {
    GatewayNode node(make_address(0, 0), make_config(0), 1);
    UdpHost host(kLoopback);
    const TimeSourceReader reader(config, directory_.get_path() / "state" / "gateway.time", node.gateway, host);
    return node.get_status().time.has_time_source;
  }

  TemporaryDirectory directory_;
  std::atomic<bool> is_answering_ = false;
  UdpHost chronyd_host_{kLoopback};
  std::jthread thread_;
};

TEST_F(TimeSourceReaderTest, DiskRemembersThatChronydAnsweredUntilTheSourceIsTurnedOff) {
  const TimeSourceConfig chrony{.chrony_address = chronyd_host_.get_local_address()};
  EXPECT_FALSE(has_time_source_at_start(chrony));
  is_answering_ = true;
  // On a loaded machine, an answer may miss the reader's timeout.
  for (int attempt_count = 0; !has_time_source_at_start(chrony); ++attempt_count) ASSERT_LT(attempt_count, 100);
  is_answering_ = false;
  EXPECT_TRUE(has_time_source_at_start(chrony));
  EXPECT_FALSE(has_time_source_at_start({}));
  EXPECT_FALSE(has_time_source_at_start(chrony));
}

TEST_F(TimeSourceReaderTest, RestartedGatewayNoticesAStepUnlessTheSourceIsReconfigured) {
  // The gateway's first readings are an hour ahead of the wall clock if has_earlier_readings.
  const auto start_gateway = [this](Duration stated_error, bool has_earlier_readings) {
    GatewayNode node(make_address(0, 0), make_config(0), 1);
    for (Duration age = 2s; has_earlier_readings && age > 0s; age -= kReferenceReadingInterval) {
      const ClockSample sample = sample_wall_clock();
      node.gateway.record_reference_reading({sample.time - age, sample.value - age + 1h, stated_error});
    }
    UdpHost host(kLoopback);
    const TimeSourceReader reader({.wall_clock_error = stated_error}, directory_.get_path() / "gateway.time",
                                  node.gateway, host);
    node.gateway.advance(read_process_clock());
    return node.gateway.get_status(read_process_clock()).time.reference_state;
  };
  EXPECT_EQ(start_gateway(2ms, true), ReferenceState::kStepped);
  EXPECT_EQ(start_gateway(2ms, false), ReferenceState::kStepped);
  EXPECT_NE(start_gateway(3ms, false), ReferenceState::kStepped);
}

TEST_F(TimeSourceReaderTest, FailedWriteOfTheMarkerIsRetried) {
  is_answering_ = true;
  const std::filesystem::path state_directory = directory_.get_path() / "state";
  // On a loaded machine, an answer may miss the reader's timeout.
  for (int attempt_count = 0; !std::filesystem::exists(state_directory / "gateway.time"); ++attempt_count) {
    ASSERT_LT(attempt_count, 100);
    std::filesystem::remove_all(state_directory);
    std::ofstream(state_directory) << "a file in the way";
    GatewayNode node(make_address(0, 0), make_config(0), 1);
    UdpHost host(kLoopback);
    const TimeSourceReader reader({.chrony_address = chronyd_host_.get_local_address()},
                                  state_directory / "gateway.time", node.gateway, host);
    std::this_thread::sleep_for(20ms);
    std::filesystem::remove(state_directory);
  }
}

}  // namespace
}  // namespace viewcast::gateway_test
