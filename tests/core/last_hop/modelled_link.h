// A TCP connection to a page, as one queue with a rate and a delay.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast {

struct LinkOptions {
  std::function<double(Duration)> get_mbps = [](Duration) { return 1000; };
  std::function<Duration(Duration)> get_one_way_delay = [](Duration) { return 1ms; };
  // The page reads nothing before the result.
  std::function<Duration(Duration)> get_read_time = [](Duration time) { return time; };
  double burst_size = 0;  // Of a token bucket, whose tokens pass at once.
  // Unless 0, messages that wait are joined into packets of this size, as by TCP and its segmentation offload.
  double packet_size = 0;
  bool has_congestion_window = false;
  std::shared_ptr<Duration> line_idle_time;  // If present, the links that share it share one queue.
};

inline LinkOptions make_link(double mbps, Duration one_way_delay = 1ms) {
  return {.get_mbps = [=](Duration) { return mbps; }, .get_one_way_delay = [=](Duration) { return one_way_delay; }};
}

class ModelledLink {
 public:
  explicit ModelledLink(LinkOptions options) : options_(std::move(options)) {}

  void send_downstream(Duration time, ByteVector message) {
    const size_t segment_count = 1 + (message.size() / kSegmentSize);
    const auto size = static_cast<double>(message.size() + (kHeaderSize * segment_count));
    if (options_.line_idle_time) idle_time_ = *options_.line_idle_time;
    const Duration start_time = std::max(idle_time_, time);
    const BitRate rate = BitRate::from_mbps(options_.get_mbps(start_time));
    token_size_ = std::min(options_.burst_size, token_size_ + rate.get_byte_count(start_time - idle_time_));
    const double passed_size = std::min(token_size_, size);
    token_size_ -= passed_size;
    const Duration delay = options_.get_one_way_delay(time);
    idle_time_ =
        start_time + std::max(rate.get_transfer_time(size - passed_size), grow_window(start_time, size, 2 * delay));
    if (options_.line_idle_time) *options_.line_idle_time = idle_time_;
    if (options_.packet_size > 0) join_packet(time, start_time, rate.get_transfer_time(options_.packet_size), delay);
    downstream_.emplace_back(options_.get_read_time(idle_time_ + delay), std::move(message));
  }
  void send_upstream(Duration time, ByteSpan message) {
    upstream_.emplace_back(time + options_.get_one_way_delay(time), ByteVector(message.begin(), message.end()));
  }
  std::optional<ByteVector> take_downstream(Duration time) { return take_message(downstream_, time); }
  std::optional<ByteVector> take_upstream(Duration time) { return take_message(upstream_, time); }

 private:
  using Queue = std::deque<std::pair<Duration, ByteVector>>;
  static constexpr size_t kHeaderSize = 66;
  static constexpr size_t kSegmentSize = 1448;

  static std::optional<ByteVector> take_message(Queue& queue, Duration time) {
    if (queue.empty() || queue.front().first > time) return std::nullopt;
    ByteVector message = std::move(queue.front().second);
    queue.pop_front();
    return message;
  }

  // The messages that end in a packet arrive when all of it has. The newest message lasts from start_time to
  // idle_time_.
  void join_packet(Duration time, Duration start_time, Duration packet_duration, Duration delay) {
    if (time >= packet_start_time_) {
      packet_start_time_ = start_time;
      packet_message_count_ = 0;
    }
    const Duration end_time = std::min(packet_start_time_ + packet_duration, idle_time_);
    for (size_t count = 1; count <= packet_message_count_; ++count)
      downstream_[downstream_.size() - count].first = options_.get_read_time(end_time + delay);
    const int64_t full_packet_count = (idle_time_ - packet_start_time_) / packet_duration;
    packet_start_time_ += full_packet_count * packet_duration;
    packet_message_count_ = full_packet_count > 0 ? 1 : packet_message_count_ + 1;
  }

  // TCP's congestion avoidance: the window grows by one segment in a round trip, and restarts after 200 ms without
  // load.
  Duration grow_window(Duration start_time, double size, Duration round_trip_time) {
    if (!options_.has_congestion_window || size < kSegmentSize) return {};
    if (start_time > window_end_time_ + 200ms) segment_count_ = 10;
    const double round_count = size / kSegmentSize / segment_count_;
    segment_count_ += round_count;
    window_end_time_ = start_time + from_seconds(round_count * to_seconds(round_trip_time));
    return window_end_time_ - start_time;
  }

  LinkOptions options_;
  Queue downstream_;
  Queue upstream_;
  Duration idle_time_{};
  double token_size_ = 0;
  Duration packet_start_time_{};  // Of the newest packet.
  size_t packet_message_count_ = 0;
  double segment_count_ = 10;
  Duration window_end_time_{};
};

}  // namespace viewcast
