#include <gmock/gmock.h>

#include <set>

#include "lab/network_model/fifo.h"
#include "lab/scenario/access_line_format.h"

namespace viewcast::network_model {
namespace {

using scenario::QueueSettings;

// 1 ms at kRate.
constexpr size_t kPacketSize = 1250;
constexpr BitRate kRate = BitRate::from_mbps(10);
constexpr QueueSettings kFqCodel{.discipline = QueueSettings::Discipline::kFqCodel, .queue_ms = 1000};

struct Outcome {
  double passed_mbps = 0;
  Time max_delay{};
  Time last_delay{};
  std::set<Time> departure_times;
};

Outcome send_evenly(Fifo& fifo, double mbps, Duration duration) {
  Outcome outcome;
  for (Time now{}; now < duration; now += BitRate::from_mbps(mbps).get_transfer_time(kPacketSize)) {
    const std::optional<Time> departure_time = fifo.enqueue_packet(now, kPacketSize);
    if (!departure_time) continue;
    outcome.passed_mbps += BitRate::from_transfer(kPacketSize, duration).to_mbps();
    outcome.last_delay = *departure_time - now;
    outcome.max_delay = std::max(outcome.max_delay, outcome.last_delay);
    outcome.departure_times.insert(*departure_time);
  }
  return outcome;
}

double get_tcp_mbps(const Fifo& fifo, Duration duration) {
  return BitRate::from_transfer(static_cast<double>(fifo.get_tcp_byte_count()), duration).to_mbps();
}

TEST(AccessLineTest, AShaperPassesItsBurstAtOnceAndQueuesTheRest) {
  Fifo fifo(kRate, 50ms, {.burst_kb = 25});
  for (int index = 1; index <= 70; ++index) {
    EXPECT_EQ(fifo.enqueue_packet(0s, kPacketSize), std::max(0, index - 20) * 1ms) << index;
  }
  EXPECT_EQ(fifo.enqueue_packet(0s, kPacketSize), std::nullopt);
}

TEST(AccessLineTest, APolicerDropsTheExcessWithoutDelay) {
  Fifo fifo(kRate, 50ms, {.queue_ms = 0, .burst_kb = 25});
  const Outcome outcome = send_evenly(fifo, 20, 1s);
  EXPECT_NEAR(outcome.passed_mbps, 10.2, 0.02);
  EXPECT_EQ(outcome.max_delay, 0ms);
}

TEST(AccessLineTest, TcpFillsAFifoAndTakesWhatUnresponsiveTrafficLeaves) {
  Fifo fifo(kRate, 50ms);
  fifo.add_tcp_flow(0s, 30ms);
  EXPECT_NEAR(send_evenly(fifo, 5, 20s).passed_mbps, 5, 0.05);
  EXPECT_NEAR(get_tcp_mbps(fifo, 20s), 5, 0.1);
  EXPECT_GT(fifo.get_statistics(20s).queue_delay_p50_ms, 30);
}

TEST(AccessLineTest, FqCodelIsolatesASparseFlowFromTcp) {
  Fifo fifo(kRate, 50ms, kFqCodel);
  fifo.add_tcp_flow(0s, 30ms);
  const Outcome outcome = send_evenly(fifo, 2, 20s);
  EXPECT_NEAR(outcome.passed_mbps, 2, 1e-6);
  EXPECT_LE(outcome.max_delay, 2ms);
  EXPECT_NEAR(get_tcp_mbps(fifo, 20s), 7.6, 0.4);
}

TEST(AccessLineTest, FqCodelHoldsAnUnresponsiveFlowNearItsShare) {
  Fifo fifo(kRate, 50ms, kFqCodel);
  fifo.add_tcp_flow(0s, 30ms);
  const double passed_mbps = send_evenly(fifo, 8, 20s).passed_mbps;
  EXPECT_NEAR(passed_mbps, 5.25, 0.25);
  EXPECT_GE(get_tcp_mbps(fifo, 20s), 0.85 * 5);  // The mean of a window between 0.7 and 1 of its share.
  EXPECT_NEAR(passed_mbps + get_tcp_mbps(fifo, 20s), 10, 0.25);
}

TEST(AccessLineTest, WiFiDeliversInBatchesAndPauses) {
  Fifo fifo(kRate, 250ms, {.aggregation_ms = 30, .pause_ms = 150, .pause_interval_s = 1});
  const Outcome outcome = send_evenly(fifo, 5, 1900ms);
  EXPECT_NEAR(outcome.passed_mbps, 5, 1e-6);
  EXPECT_NEAR(static_cast<double>(outcome.departure_times.size()), 110, 20);
  EXPECT_GE(outcome.max_delay, 150ms);
  EXPECT_LE(outcome.last_delay, 31ms);
}

TEST(AccessLineTest, QueueSettingsSurviveWritingAndReading) {
  for (const QueueSettings& settings :
       {QueueSettings{}, kFqCodel, QueueSettings{.queue_ms = 0, .burst_kb = 16, .aggregation_ms = 5, .pause_ms = 7}}) {
    nlohmann::ordered_json object = nlohmann::ordered_json::object();
    write_queue_settings(object, "queue", settings);
    const nlohmann::json value = parse_json(object.dump(), "scenario.json");
    JsonField::Document document;
    EXPECT_EQ(scenario::read_queue_settings(JsonField(value, "", document), "queue"), settings);
  }
}

}  // namespace
}  // namespace viewcast::network_model
