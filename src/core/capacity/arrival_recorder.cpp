#include "core/capacity/arrival_recorder.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kFrameSelectionInterval = 5ms;
constexpr Duration kProbeSelectionInterval = 3ms;
// A block costs about 90 bytes on the wire. The first bound applies once that is under 0.15% of the reported bytes.
constexpr Duration kMinReportDelay = 40ms;
constexpr uint32_t kPacketsPerEarlyReport = 48;
// Heavy loss is probably an overflowing queue, which costs frames of every rank until the sender learns of it.
constexpr Duration kOverflowReportDelay = 10ms;

}  // namespace

void ArrivalRecorder::record_packet(TimePoint now, uint64_t packet_number, PacketKind kind,
                                    bool is_downlink_contended) {
  const auto advance = has_received_ ? static_cast<int64_t>(packet_number - highest_packet_number_) : 1;
  if (advance <= 0) {
    if (lost_count_ > 0) --lost_count_;
    if (loss_burst_count_ > 0) --loss_burst_count_;
    return;
  }
  has_received_ = true;
  highest_packet_number_ = packet_number;
  lost_count_ += static_cast<uint32_t>(advance - 1);
  if (advance > 1) ++loss_burst_count_;

  if (kind != PacketKind::kControl) {
    bulk_arrival_time_ = now;
    if (++bulk_count_ == 1) report_time_ = now + kReportInterval;
    if (bulk_count_ == kPacketsPerEarlyReport) report_time_ -= kReportInterval - kMinReportDelay;
  }
  const bool is_path_busy = now - bulk_arrival_time_ < kIdleTimeout;
  const bool is_burst_start = now - newest_.arrival_time >= kBurstGap;
  if (is_path_busy && is_burst_start) select_newest_packet();
  newest_ = {.packet_number = static_cast<uint32_t>(packet_number),
             .arrival_time = now,
             .lost_count = lost_count_,
             .is_downlink_contended = is_downlink_contended};
  is_newest_selected_ = false;
  const Duration interval = kind == PacketKind::kProbe ? kProbeSelectionInterval : kFrameSelectionInterval;
  if (is_path_busy && (is_burst_start || now - selection_time_ >= interval)) select_newest_packet();
  if (static_cast<int32_t>(lost_count_ - reported_lost_count_) >= kMinPacketCount) {
    report_time_ = std::min(report_time_, now + kOverflowReportDelay);
  }
  if (reports_.size() >= kMaxArrivalReports - 2) report_time_ = std::min(report_time_, now);
}

void ArrivalRecorder::take_reports(Feedback& feedback) {
  select_newest_packet();
  feedback.reports = reports_;
  feedback.loss_burst_count = loss_burst_count_;
  reports_.clear();
  report_time_ = kNever;
  bulk_count_ = 0;
  reported_lost_count_ = lost_count_;
}

void ArrivalRecorder::select_newest_packet() {
  if (is_newest_selected_) return;
  is_newest_selected_ = true;
  selection_time_ = newest_.arrival_time;
  if (reports_.size() == kMaxArrivalReports) reports_.pop_back();
  reports_.push_back(newest_);
}

}  // namespace viewcast
