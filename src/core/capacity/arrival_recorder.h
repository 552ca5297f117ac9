// The receiving half of a path: counts losses, and selects the packets whose arrival times the peer is told.
//
// The selection is the first and the last packet of each burst and one every few milliseconds in between, which shows
// the peer how the queue grew and drained.
#pragma once

#include <algorithm>

#include "core/capacity/estimator_parameters.h"
#include "core/capacity/feedback.h"

namespace viewcast {

class ArrivalRecorder {
 public:
  void record_packet(TimePoint now, uint64_t packet_number, PacketKind kind, bool is_downlink_contended);
  // Whether packets are missing before packet_number, which has not been recorded yet.
  [[nodiscard]] bool follows_loss(uint64_t packet_number) const {
    return has_received_ && static_cast<int64_t>(packet_number - highest_packet_number_) > 1;
  }
  // The packets that are missing before packet_number, or -1 if that packet was counted as missing itself.
  [[nodiscard]] int64_t count_lost_packets(uint64_t packet_number) const {
    return has_received_ ? std::max<int64_t>(static_cast<int64_t>(packet_number - highest_packet_number_) - 1, -1) : 0;
  }
  // When the reports of frame and probe packets should leave, or kNever.
  [[nodiscard]] TimePoint get_report_time() const { return report_time_; }
  // Moves the pending reports into `feedback`.
  void take_reports(Feedback& feedback);

 private:
  void select_newest_packet();

  std::vector<ArrivalReport> reports_;
  ArrivalReport newest_;
  bool has_received_ = false;
  bool is_newest_selected_ = true;
  uint64_t highest_packet_number_ = 0;
  TimePoint selection_time_ = kDistantPast;
  TimePoint bulk_arrival_time_ = kDistantPast;
  TimePoint report_time_ = kNever;
  uint32_t bulk_count_ = 0;  // Frame and probe packets since the last block.
  uint32_t lost_count_ = 0;
  uint32_t reported_lost_count_ = 0;
  uint32_t loss_burst_count_ = 0;
};

}  // namespace viewcast
