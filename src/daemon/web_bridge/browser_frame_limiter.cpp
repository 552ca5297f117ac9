#include "daemon/web_bridge/browser_frame_limiter.h"

#include <algorithm>
#include <optional>

namespace viewcast {
namespace {

// Longer than the interval of a silent track's idle reports.
constexpr Duration kIdleTimeout = 2s;
constexpr size_t kRateSampleCount = 8;
constexpr Duration kMinSampleDuration = 1ms;
// For the error of the rate, and for the page to read a packet.
constexpr Duration kDeliveryMargin = 10ms;
// A frame that only has to wait keeps this further margin, which costs no throughput.
constexpr Duration kBacklogMargin = 20ms;
constexpr Duration kMinProbeInterval = 250ms;
constexpr Duration kMaxProbeInterval = 8s;
constexpr double kInitialCongestionWindowSize = 14600;  // RFC 6928. TCP returns to it when it has been idle.
constexpr double kMinRateIncreaseFactor = 1.25;
constexpr Duration kSuspensionInterval = 30s;
constexpr Duration kSuspensionDuration = 10s;  // Reno needs 8 s to reach 15 Mbps at a round trip of 60 ms.

}  // namespace

void BrowserFrameLimiter::record_data_packet(TimePoint now, uint64_t offset, TimePoint expiry_time) {
  if (expiry_time <= now + round_trip_time_) return;  // It is late without any frame.
  packets_.push_back({offset, now, expiry_time});
  last_packet_time_ = now;
  if (expiry_time - now > packet_time_left_ && now < packet_send_time_ + kIdleTimeout) return;
  packet_time_left_ = expiry_time - now;
  packet_send_time_ = now;
}

void BrowserFrameLimiter::record_frame(TimePoint now, uint64_t offset, size_t size) {
  Frame& frame = frames_.emplace_back(Frame{.offset = offset, .send_time = now, .is_probe = now == probe_.send_time});
  frame.burst_size = offset + size - frames_.front().offset;
  frame.burst_start_time = frames_.front().send_time;
  if (is_active(now)) link_queue_.add_cost(now, get_transfer_time(size));
}

void BrowserFrameLimiter::record_acknowledgment(TimePoint now, uint64_t acknowledged_size,
                                                const BrowserWindow& window) {
  round_trip_time_ = window.get_round_trip_time();
  for (; !packets_.empty() && packets_.front().offset < acknowledged_size; packets_.pop_front()) {
    const Duration queue_delay = now - packets_.front().send_time - round_trip_time_;
    if (now > packets_.front().expiry_time && queue_delay > BrowserWindow::kMaxQueueDelay && window.is_congested(now) &&
        now >= suspension_end_time_)
      end_time_ = now + kIdleTimeout;
  }
  std::optional<Frame> frame;
  bool includes_probe = false;
  for (; !frames_.empty() && frames_.front().offset < acknowledged_size; frames_.pop_front()) {
    frame = frames_.front();
    includes_probe = includes_probe || frame->is_probe;
  }
  if (!frame) return;
  if (frames_.empty()) link_queue_ = {};
  const Duration duration = std::max(now - frame->burst_start_time - round_trip_time_, kMinSampleDuration);
  const BitRate rate = BitRate::from_bps(8 * static_cast<double>(frame->burst_size) / to_seconds(duration));
  if (includes_probe) record_probe_rate(now, rate);
  if (rate_samples_.size() == kRateSampleCount) rate_samples_.pop_front();
  rate_samples_.push_back(rate);
}

void BrowserFrameLimiter::record_probe_rate(TimePoint now, BitRate rate) {
  if (rate.get_transfer_time(kInitialCongestionWindowSize) > round_trip_time_) return;  // The link limits the rate.
  if (now < probe_.suspension_time && rate < std::ranges::max(rate_samples_) * kMinRateIncreaseFactor) return;
  end_time_ = kDistantPast;
  suspension_end_time_ = now + kSuspensionDuration;
}

bool BrowserFrameLimiter::admit_frame(TimePoint now, size_t size, Duration min_time_left) {
  if (!is_active(now)) return true;
  const Duration time_left = std::max(packet_time_left_ - kDeliveryMargin, min_time_left);
  // A shorter queue would exclude the frames of streams that fit the link.
  const Duration max_queue_delay = std::max(time_left - round_trip_time_, BrowserWindow::kMaxQueueDelay);
  const Duration transfer_time = get_transfer_time(size);
  const Duration max_backlog = std::max(max_queue_delay - transfer_time - kBacklogMargin, Duration());
  if (transfer_time <= max_queue_delay && link_queue_.get_backlog(now) <= max_backlog) return true;
  end_time_ = last_packet_time_ + kIdleTimeout;
  return transfer_time > max_queue_delay && start_due_probe(now, size);
}

Duration BrowserFrameLimiter::get_transfer_time(size_t size) const {
  return std::ranges::max(rate_samples_).get_transfer_time(static_cast<double>(size));
}

bool BrowserFrameLimiter::start_due_probe(TimePoint now, size_t size) {
  // A much smaller frame is too large only after a further fall of the rate, which may be brief.
  if (now > probe_.expiry_time || size < probe_.frame_size / 2) {
    probe_ = {.frame_size = size,
              .interval = kMinProbeInterval,
              .due_time = now + kMinProbeInterval,
              .suspension_time = now + kSuspensionInterval};
  }
  probe_.expiry_time = now + kIdleTimeout;
  if (now < probe_.due_time) return false;
  probe_.interval = std::min(2 * probe_.interval, kMaxProbeInterval);
  probe_.due_time = now + probe_.interval;
  probe_.send_time = now;
  return true;
}

}  // namespace viewcast
