// Carries real UDP datagrams through a scenario's NetworkModel, in user space.
//
// One thread reads every socket and passes the packets through their uplink and link in the order of their kernel
// timestamps, so its own scheduling delay does not distort a queue and is hidden in the link's delay. DeliveryWorker
// threads, each with its share of the destination sites, apply the downlinks and send.
//
// A packet for another machine leaves at once, with its modelled arrival time appended. That machine's emulator holds
// it until then, so the delay and jitter of the real network are hidden in the link's delay too.
#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "lab/emulator/address_plan.h"
#include "lab/emulator/delivery_worker.h"

namespace viewcast::emulator {

struct SiteReport {
  network_model::FifoStatistics uplink;
  network_model::FifoStatistics downlink;
  uint64_t link_queue_drop_count = 0;  // Over the site's outgoing links.
};

struct EmulatorReport {
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  uint64_t train_count = 0;
  // From a packet's modelled delivery time to its real one.
  double lateness_p50_ms = 0;
  double lateness_p99_ms = 0;
  double lateness_max_ms = 0;
  uint64_t kernel_drop_count = 0;  // Trains lost at the emulator's own sockets, which the scenario did not ask for.
  std::vector<SiteReport> sites;   // From the end of the warm-up.

  [[nodiscard]] bool has_fallen_behind() const { return lateness_p99_ms > kMaxLatenessP99Ms || kernel_drop_count > 0; }
  static constexpr double kMaxLatenessP99Ms = 2;
};

class LinkEmulator {
 public:
  // `scenario` and `plan` must outlive the emulator, which starts at once.
  LinkEmulator(const scenario::Scenario& scenario, AddressPlan& plan, RunClock clock, size_t worker_count);

  // What a gateway has sent into the emulator. Thread-safe.
  [[nodiscard]] uint64_t get_sent_byte_count(size_t gateway) const { return sent_byte_counts_[gateway]; }

  // Drops the packets in flight. Call it once.
  EmulatorReport stop();

 private:
  struct Train {
    Time time;
    size_t port_index;
    SocketAddress source;
    size_t segment_size;
    size_t size;
    std::shared_ptr<uint8_t[]> bytes;
  };

  void run_loop(const std::stop_token& stop_token);
  void receive_trains(size_t port_index);
  void forward_train(const Train& train);
  void forward_packet(const Forwarding& forwarding, std::shared_ptr<uint8_t[]> bytes, size_t size);
  [[nodiscard]] SiteReport make_site_report(size_t site_index, Time now) const;

  const scenario::Scenario& scenario_;
  AddressPlan& plan_;
  RunClock clock_;
  network_model::NetworkModel model_;  // Only its uplinks and links are used.
  Time model_time_;
  FileDescriptor poller_;
  std::vector<Train> trains_;
  std::vector<std::atomic<uint64_t>> sent_byte_counts_;
  std::vector<std::unique_ptr<DeliveryWorker>> workers_;
  std::vector<std::vector<Packet>> outboxes_;  // By worker.
  std::jthread thread_;
};

}  // namespace viewcast::emulator
