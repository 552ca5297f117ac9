// Measures a downlink that overflows without a standing queue, such as a policer or a shaper with a short queue.
//
// The downlink is full at each loss, so the bytes that arrive between two losses of one busy period give its rate.
// Three tests tell it from other causes of loss. The sites that send most of the traffic must all lose packets. The
// losses must come at a high backlog, or make the arrivals more even than what was sent, which random loss does not.
// And a new rate must recur for longer than each sender needs to find a bottleneck of its own.
//
// Other loss can pass these tests by chance. A reported overflow is therefore on trial, and is withdrawn if
// the loss continues after the senders have slowed down.
#pragma once

#include <vector>

#include "core/capacity/capacity_types.h"
#include "core/capacity/loss_histogram.h"

namespace viewcast {

class DownlinkOverflowDetector {
 public:
  // One path's part in the downlink's traffic.
  class Flow {
    friend class DownlinkOverflowDetector;
    uint64_t arrival_index_ = 0;  // Of its last packet, from 1.
  };
  struct Packet {
    TimePoint arrival_time;
    SiteId site = SiteId::kNone;
    size_t wire_size = 0;
    PacketKind kind = PacketKind::kFrame;
    int64_t lost_count = 0;  // Packets of its flow that are missing before it, or -1 if it was reordered.
  };
  struct Overflow {
    BitRate rate;
    bool is_withdrawn = false;  // `rate` is then the estimate that preceded the report.
  };

  // `capacity` is the current estimate. An overflow at that rate is reported at its first occurrence.
  std::optional<Overflow> record_packet(Flow& flow, const Packet& packet, BitRate capacity);

 private:
  struct Arrival {
    Packet packet;
    bool precedes_loss = false;
  };

  struct Loss {
    double ratio = 0;  // 0 unless the loss is heavy, and most of the traffic is frames.
    bool is_shared = false;
  };

  struct Trial {
    TimePoint end_time;
    double loss_ratio = 0;
    BitRate rate;
    BitRate previous_capacity;
    double sent_count = 0;
    double lost_count = 0;
  };

  std::optional<Overflow> examine_window(TimePoint now, BitRate capacity);
  std::optional<Overflow> advance_trial(const Packet& packet);
  void measure_variation();
  void record_window(TimePoint now, BitRate rate);
  [[nodiscard]] std::optional<BitRate> find_overflow_rate(BitRate capacity) const;
  [[nodiscard]] Loss measure_loss() const;
  [[nodiscard]] std::optional<BitRate> measure_rate() const;

  std::vector<Arrival> window_;  // It starts at a loss.
  uint64_t arrival_count_ = 0;

  // The run of windows that overflowed at a similar rate.
  int overflow_count_ = 0;
  TimePoint overflow_time_ = kDistantPast;
  BitRate rate_;
  LossHistogram histogram_;
  double sent_variance_ = 0;
  double received_variance_ = 0;

  std::optional<Trial> trial_;
  std::optional<Trial> passed_trial_;
  std::optional<Trial> failed_trial_;
};

}  // namespace viewcast
