#include "daemon/web_bridge/browser_window.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kRateWindow = 1s;
constexpr Duration kCongestionTimeout = 1s;
// A single stall of the page delays fewer acknowledgments.
constexpr size_t kMinLateAcknowledgmentCount = 3;
constexpr Duration kRoundTripWindow = 500ms;
// The first acknowledgment without a frame may be of a message that waited while the page processed one.
constexpr size_t kMinIdleAcknowledgmentCount = 2;

}  // namespace

void BrowserWindow::record_message(TimePoint now, uint64_t sent_size) {
  messages_.push_back({now, sent_size});
}

void BrowserWindow::record_acknowledgment(TimePoint now, uint64_t acknowledged_size, bool includes_frame) {
  acknowledgments_.push_back({now, acknowledged_size});
  if (acknowledgments_.size() > 1 && acknowledgments_[acknowledgments_.size() - 2].size == acknowledged_size)
    acknowledgments_.pop_back();
  while (acknowledgments_.size() > 2 && acknowledgments_.front().time < now - kRateWindow) acknowledgments_.pop_front();
  // The browser acknowledges when it reads a message, so the newest acknowledged one gives the round trip.
  std::optional<Duration> round_trip_time;
  for (; !messages_.empty() && messages_.front().size <= acknowledged_size; messages_.pop_front())
    round_trip_time = now - messages_.front().time;
  if (!round_trip_time) return;
  update_round_trip_time(now, *round_trip_time, includes_frame);
  const Duration queue_delay = *round_trip_time - get_round_trip_time();
  if (now > queue_time_ + kCongestionTimeout) late_acknowledgment_count_ = 0;
  // The end of the congestion floods a link that is still slow, so a shorter queue must not end it.
  if (queue_delay > kMaxQueueDelay / (exceeds_time_left() ? 3 : 2)) queue_time_ = now;
  if (queue_delay > kMaxQueueDelay) ++late_acknowledgment_count_;
}

void BrowserWindow::update_round_trip_time(TimePoint now, Duration sample, bool includes_frame) {
  auto& samples = recent_round_trip_times_;
  std::erase_if(samples,
                [&](const auto& entry) { return entry.second >= sample || entry.first < now - kRoundTripWindow; });
  samples.emplace_back(now, sample);
  frameless_acknowledgment_count_ = includes_frame ? 0 : frameless_acknowledgment_count_ + 1;
  const bool is_idle = frameless_acknowledgment_count_ >= kMinIdleAcknowledgmentCount;
  min_round_trip_time_ = is_idle ? samples.front().second : std::min(sample, min_round_trip_time_.value_or(sample));
}

bool BrowserWindow::exceeds_time_left() const {
  constexpr Duration kTransferMargin = 20ms;  // For the frame that may exceed the window.
  return min_time_left_ < get_round_trip_time() + kMaxQueueDelay + kTransferMargin;
}

bool BrowserWindow::is_congested(TimePoint now) const {
  return late_acknowledgment_count_ >= kMinLateAcknowledgmentCount && now <= queue_time_ + kCongestionTimeout;
}

bool BrowserWindow::can_deliver(TimePoint now, size_t size, TimePoint end_time) const {
  if (messages_.empty() || !is_congested(now)) return true;
  const Sample& first = acknowledgments_.front();
  const Sample& last = acknowledgments_.back();
  const double bytes_per_second =
      static_cast<double>(last.size - first.size) / to_seconds(std::max(last.time - first.time, kMaxQueueDelay));
  return static_cast<double>(messages_.back().size - last.size + size) <= bytes_per_second * to_seconds(end_time - now);
}

}  // namespace viewcast
