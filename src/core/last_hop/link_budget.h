// The rate of frames that a stream session's link is admitted to.
//
//   unlimited --frames are dropped--> limited <--> probing --everything fits--> unlimited
//
// Browsers behind one home line may be on different edges, so no server can divide that line. Each sees the others'
// bytes as a round trip that keeps growing, and yields its lowest claim. A session with upper layers yields at a
// shorter queue than one without, and so does a probe for them. The line therefore carries everybody's layer 0 first.
//
// Otherwise only dropped frames lower the budget, so jitter and a busy page cost nothing while frames are in time. Only
// a probe raises it. A probe fills the link with padding at a rising pace, for as long as the delivered rate rises. So
// it also exhausts a token bucket and opens TCP's congestion window, and a probe that fails changes nothing that a
// viewer sees.
#pragma once

#include <optional>

#include "core/base/leaky_bucket.h"
#include "core/last_hop/link_model.h"

namespace viewcast {

// What a session asks of its link. The rates count frame bytes.
struct LinkDemand {
  BitRate requested_rate;
  BitRate requested_base_rate;  // Of requested_rate, that of layer 0.
  BitRate admitted_rate;
  BitRate packet_rate;  // Of its data tracks, with all headers.
  // The part of the link's rate that frames may use. It is lower if they have less time left than a period.
  double usable_share = 0;
};

class LinkBudget {
 public:
  // Empty while it is unlimited.
  [[nodiscard]] std::optional<BitRate> get_rate() const { return rate_; }
  // The link's rate when the budget was last set, or 0 if it never was.
  [[nodiscard]] BitRate get_capacity() const { return capacity_; }
  // For LinkModel::set_pacing_limit.
  [[nodiscard]] std::optional<BitRate> get_pacing_limit() const;
  // Stays true for a while after everything fits again, since the link may then have no room to spare.
  [[nodiscard]] bool was_recently_full() const { return refusal_time_ != kDistantPast; }
  [[nodiscard]] bool is_probing() const { return probe_.has_value(); }

  // These three return whether get_rate or was_recently_full has changed.
  // A frame is dropped that an ample link would have delivered in time.
  bool record_drop(TimePoint now, const LinkModel& link, const LinkDemand& demand);
  bool record_delivery(TimePoint now, const LinkModel::Delivery& delivery, const LinkDemand& demand);
  // Starts a due probe if may_probe, and ends a limit that has long refused nothing.
  bool advance(TimePoint now, const LinkDemand& demand, bool may_probe);

  void record_message(TimePoint now, size_t size);
  // The earliest time for more padding, or kNever.
  [[nodiscard]] TimePoint get_padding_time(TimePoint now) const;

 private:
  struct Probe {
    BitRate pace;
    LeakyBucket bucket;
    TimePoint phase_start_time;
    std::optional<LinkModel::Delivery> first_delivery;  // Of the messages of this phase.
    BitRate best_rate;                                  // Delivered in one phase.
    size_t flat_phase_count = 0;                        // Since that phase.
    TimePoint timeout_time;
    Duration start_round_trip_time{};
  };

  // Returns whether a queue that other connections share has lowered the rate.
  bool record_round_trip(TimePoint now, const LinkModel::Delivery& delivery, const LinkDemand& demand);
  void schedule_probe(TimePoint now);
  void end_probe(TimePoint now);

  std::optional<BitRate> rate_;
  BitRate capacity_;
  std::optional<Probe> probe_;
  TimePoint interval_start_time_ = kNever;  // The next probe is due probe_interval_ later.
  Duration probe_interval_{};
  TimePoint raise_time_ = kDistantPast;
  TimePoint refusal_time_ = kDistantPast;  // When the budget last refused anything, if that was recently.
  TimePoint drop_time_ = kDistantPast;     // Drops before it count as the previous one.
  LeakyBucket drop_bucket_;
  Duration round_trip_time_{};
  Duration min_round_trip_time_ = Duration::max();
  // The round trip that must grow further for a reduction. Empty while the shared queue is short.
  std::optional<Duration> high_round_trip_time_;
};

}  // namespace viewcast
