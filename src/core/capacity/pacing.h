// What may be sent on a path now, given the virtual queues that it passes.
#pragma once

#include "core/capacity/virtual_queue.h"

namespace viewcast {

struct Bottleneck;
struct Uplink;

// How far a probe may exceed the backlog limits.
struct BacklogExtension {
  Duration link{};
  Duration uplink{};
};

// Send times are `now` or later.
class UplinkPacer {
 public:
  // The sender ran `delay` after the time that get_send_time had given it.
  void record_wakeup_delay(Duration delay);
  void charge_packet(TimePoint now, Bottleneck& uplink, size_t wire_size);

  [[nodiscard]] TimePoint get_send_time(TimePoint now, const Bottleneck& uplink, Duration extension = {}) const;
  [[nodiscard]] size_t get_free_bytes(TimePoint now, const Bottleneck& uplink, Duration extension) const;

 private:
  [[nodiscard]] Duration get_low_backlog(const Bottleneck& uplink) const;
  [[nodiscard]] Duration get_peak_backlog() const;

  Duration excess_wakeup_delay_{};
  VirtualQueue peak_queue_;  // Spreads a burst, which would otherwise leave at the rate of the network interface.
};

// Paces a path to its link, to the uplink if it has one, and to the peak rate that its receiver accepts.
class PathPacer {
 public:
  // `uplink` is null for a kLocal path.
  explicit PathPacer(Uplink* uplink) : uplink_(uplink), charged_uplink_(uplink) {}

  // For a kLocal path whose peer is reached through `uplink`; otherwise null.
  void set_charged_uplink(Uplink* uplink) { charged_uplink_ = uplink; }
  void set_peak_rate(std::optional<BitRate> rate) { peak_rate_ = rate; }
  // The rate that the path's own traffic needs, whatever its receiver says.
  void set_min_peak_rate(BitRate rate) { min_peak_rate_ = std::max(rate, kMinCapacity); }
  // The receiver has room for credit_size bytes beyond the peak rate, of which sent_byte_count have left.
  void set_credit(TimePoint now, size_t credit_size, size_t sent_byte_count);
  // Returns the time that the packet spends in the virtual queues.
  Duration charge_packet(TimePoint now, Bottleneck& link, size_t wire_size);

  [[nodiscard]] TimePoint get_send_time(TimePoint now, const Bottleneck& link, BacklogExtension extension = {}) const;
  [[nodiscard]] size_t get_allowance(TimePoint now, const Bottleneck& link, BacklogExtension extension = {}) const;
  [[nodiscard]] bool uses_uplink() const { return charged_uplink_ != nullptr; }
  [[nodiscard]] bool is_downlink_policed() const { return uplink_ != nullptr && peak_rate_; }
  [[nodiscard]] BitRate get_rate(const Bottleneck& link) const;
  // The shortest backlog limit of a kRemote path's queues.
  [[nodiscard]] Duration get_min_backlog_limit(const Bottleneck& link) const;

 private:
  [[nodiscard]] BitRate get_peak_rate() const { return std::max(peak_rate_.value_or(kMaxCapacity), min_peak_rate_); }
  [[nodiscard]] size_t get_credit(TimePoint now) const;

  Uplink* uplink_;
  Uplink* charged_uplink_;  // Equals uplink_ on a kRemote path.
  BitRate min_peak_rate_ = kMinCapacity;
  std::optional<BitRate> peak_rate_;
  VirtualQueue peak_queue_;
  size_t credit_size_ = 0;
  TimePoint credit_time_ = kDistantPast;  // Credit lasts for kBurstGap, so that none is left for the next burst.
  TimePoint exit_time_ = kDistantPast;    // When the last packet leaves the link, after both virtual queues.
};

}  // namespace viewcast
