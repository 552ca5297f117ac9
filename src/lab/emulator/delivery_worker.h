// A thread that holds the packets for some destination sites, passes them through those sites' downlinks, and sends
// each when it is due. It wakes at most once per kTickInterval, and sends what is due to one destination as trains.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/emulator/address_plan.h"
#include "lab/emulator/run_clock.h"

namespace viewcast::emulator {

using network_model::Time;

inline constexpr Time kTickInterval = 250us;

// Names the calling thread, makes its sleeps precise, and raises its priority if the user may.
void configure_emulator_thread(const char* name);

struct Packet {
  std::shared_ptr<const uint8_t[]> bytes;  // Shares ownership of the train in which the packet arrived.
  const EmulatorSocket* socket = nullptr;
  Time time{};            // Of arrival at the downlink if passes_downlink, otherwise of delivery.
  uint64_t sequence = 0;  // Keeps the order of packets with equal times.
  SocketAddress destination;
  network_model::Route route;
  uint16_t size = 0;
  bool passes_downlink = true;
  bool is_to_other_machine = false;  // That machine delivers the packet, and counts it in its statistics.
};

struct DeliveryStatistics {
  static constexpr Time kBucketWidth = 50us;
  static constexpr size_t kBucketCount = 2000;

  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  uint64_t train_count = 0;
  uint64_t refused_packet_count = 0;
  Time max_lateness{};
  std::vector<uint64_t> lateness_histogram = std::vector<uint64_t>(kBucketCount);  // In packets.
};

class DeliveryWorker {
 public:
  DeliveryWorker(const scenario::Scenario& scenario, RunClock clock);

  // Takes the contents of `packets`. Thread-safe.
  void submit_packets(std::vector<Packet>& packets);

  void stop();
  // Valid after stop. Both count from time 0, and the model's statistics from the end of the warm-up.
  [[nodiscard]] const DeliveryStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] const network_model::NetworkModel& get_model() const { return model_; }

 private:
  void run_loop(const std::stop_token& stop_token);
  void push_packet(Packet packet);
  void collect_due_packets(Time now);
  void pass_downlink(Packet packet);
  void send_due_packets();
  void send_train(std::span<const Packet> train);

  RunClock clock_;
  network_model::NetworkModel model_;  // Only its downlinks are used.
  Time warmup_end_time_;
  Time model_time_ = Time::min();
  std::vector<Packet> heap_;  // Bounded by the model: a route holds its rate times its delay and queue limits.
  std::vector<Packet> due_packets_;
  uint64_t next_sequence_ = 0;
  DeliveryStatistics statistics_;

  std::mutex mutex_;
  std::condition_variable_any inbox_changed_;
  std::vector<Packet> inbox_;
  Time wake_time_ = Time::max();

  std::jthread thread_;
};

}  // namespace viewcast::emulator
