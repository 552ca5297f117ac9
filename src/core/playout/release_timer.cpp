#include "core/playout/release_timer.h"

#include <algorithm>

namespace viewcast {
namespace {

// How much later than its turn an instant may be released. A stream that starts to trail by 150 ms is still awaited,
// and the wait ends before kInterruptionTimeout. Each further tick may add as much again.
constexpr Duration kMaxStragglerStall = 170ms;
// Between a slower camera's captures, instants have at most this much less latency than its frames, so that the wait
// for its next frame stays within kMaxStragglerStall.
constexpr Duration kMaxCaptureStall = kMaxStragglerStall / 2;
// kMaxStragglerStall while a stream joins, or an inter-coded chain depends on a frame that is arriving.
constexpr Duration kMaxJoinStall = 330ms;
// A key frame of which no packet has arrived needs at least this long. Waiting for it any further only risks a late
// wake-up, which costs an inter-coded track every frame up to a key frame.
constexpr Duration kMinTransferTime = 4ms;
// Added to the wake-up margin while a tick that holds an inter-coded chain awaits only streams that have paused,
// or frames that will be undecodable.
constexpr Duration kEarlyReleaseMargin = 30ms;
// A layer that is still arriving at a tick's first expiry is complete within this further time in half of the cases.
constexpr Duration kMedianRemainingTime = 5ms;
// A replay pauses its other streams for up to this long before it pauses the one that it has repeated.
constexpr Duration kMaxPauseLead = 1s;

// Whether another stream, which stopped together with `buffer` or just after it, continues after a pause. They may then
// share a source, such as a replay, that cannot encode a key frame if an instant overtakes the next frame of `buffer`.
bool is_resumption_likely(const StreamBuffer& buffer, PlayoutStreams streams) {
  if (buffer.get_head() != nullptr || !buffer.is_inter_coded()) return false;
  return std::ranges::any_of(streams, [&](const PlayoutStream* stream) {
    const StreamBuffer& other = stream->buffer;
    return other.is_head_after_pause() && other.get_pause_start_time() >= other.get_rank_time() &&
           buffer.get_delivered_capture_time() > other.get_pause_start_time() - kMaxPauseLead &&
           buffer.get_delivered_capture_time() < other.get_pause_start_time() + kMaxPauseLead;
  });
}

}  // namespace

TimePoint ReleaseTimer::get_turn_time(const Tick& tick) const {
  return std::max(instant_time_ + settings_.tick_period, tick.first_arrival_time);
}

TimePoint ReleaseTimer::get_completion_time(const Tick& tick, PlayoutStreams streams) const {
  if (views_.get_acknowledged_id() < views_.get_latest_view().id) return kNever;
  bool has_ranked_frame = false;
  bool is_switch = false;  // The tick has the first frame of a new top stream.
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    has_ranked_frame = has_ranked_frame || (buffer.is_ranked() && buffer.get_head() != nullptr);
    is_switch = is_switch || (buffer.get_weight() == 1 && buffer.get_delivery_time() < buffer.get_rank_time() &&
                              synchronizer_.has_frame(tick, buffer));
  }
  // While the latest view has no frame at all, the view in effect is what the application shows.
  const std::span<const StreamId> shown_streams =
      has_ranked_frame ? std::span<const StreamId>() : views_.get_effective_ranking();
  // That view does not catch up, because each tick that it uses is lost for the latest view's first frames.
  TimePoint time = has_ranked_frame ? kDistantPast : instant_time_ + settings_.tick_period;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    if (!buffer.is_ranked() && std::ranges::count(shown_streams, buffer.get_stream()) == 0) continue;
    if (synchronizer_.has_frame(tick, buffer)) {
      time = std::max({time, buffer.get_predecessor_wait_limit(), get_layer_wait_limit(buffer, is_switch)});
    } else {
      time = std::max(time, get_frame_wait_limit(tick, buffer, streams));
      const Duration hold_time = buffer.get_next_capture_latency(tick.first_arrival_time) - kMaxCaptureStall;
      if (hold_time > 0us) time = std::max(time, tick.start + hold_time);
    }
  }
  return time;
}

TimePoint ReleaseTimer::get_frame_wait_limit(const Tick& tick, const StreamBuffer& buffer,
                                             PlayoutStreams streams) const {
  const TimePoint window_end = synchronizer_.get_window_end(tick, buffer);
  TimePoint limit = buffer.get_wait_limit(window_end);
  if (is_resumption_likely(buffer, streams)) limit = std::max(limit, tick.first_arrival_time + kMaxStragglerStall);
  const TimePoint early_release_time = tick.useful_expiry_time - wakeup_.get_margin() - kEarlyReleaseMargin;
  if (limit <= early_release_time) return limit;
  const TimePoint reduced_limit = buffer.is_awaited_frame_undecodable(window_end)
                                      ? early_release_time
                                      : std::max(early_release_time, buffer.get_paused_wait_limit(window_end));
  const auto holds_chain = [&](const PlayoutStream* stream) {
    return synchronizer_.has_frame(tick, stream->buffer) && stream->buffer.has_intact_chain();
  };
  return reduced_limit < limit && std::ranges::any_of(streams, holds_chain) ? reduced_limit : limit;
}

TimePoint ReleaseTimer::get_layer_wait_limit(const StreamBuffer& buffer, bool is_switch) const {
  const LayerWait wait = buffer.get_layer_wait();
  if (!wait.is_speculative) return wait.limit;
  // Layer 0 alone makes a view change take effect.
  if (is_switch || !buffer.is_ranked()) return kDistantPast;
  const ViewTimer* unanswered = views_.find_unanswered_view();
  return std::min(wait.limit, unanswered == nullptr ? kNever : unanswered->send_time + kViewCompletionAge);
}

TimePoint ReleaseTimer::get_release_limit(TimePoint now, const Tick& tick, PlayoutStreams streams) const {
  bool is_join_pending = false;
  bool has_intact_chain = false;
  double awaited_less_held_weight = 0;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    const TimePoint window_end = synchronizer_.get_window_end(tick, buffer);
    if (buffer.has_frame_before(window_end)) {
      awaited_less_held_weight -= buffer.get_weight();
      has_intact_chain = has_intact_chain || buffer.has_intact_chain();
    } else if (!stream->reporter.is_refused() || buffer.get_wait_limit(window_end) > now) {
      awaited_less_held_weight += buffer.get_weight();
      is_join_pending = is_join_pending || (buffer.is_joining(now) && !stream->reporter.is_refused());
    }
  }
  // A late wake-up loses what is held, and an early release what is awaited.
  Duration margin = awaited_less_held_weight > 0 ? wakeup_.get_median_margin() : wakeup_.get_margin();
  const std::optional<TimePoint> best_expiry_time = find_best_expiry_time(tick, streams);
  if (has_intact_chain) margin = wakeup_.get_margin() + (best_expiry_time ? 0ms : kMinTransferTime);
  const bool may_stall_longer = is_join_pending || (has_intact_chain && best_expiry_time);
  const TimePoint stall_limit = get_turn_time(tick) + (may_stall_longer ? kMaxJoinStall : kMaxStragglerStall);
  return std::min({stall_limit, get_blank_limit(tick, streams), best_expiry_time.value_or(tick.useful_expiry_time)}) -
         margin;
}

// Rigs capture at different times, so the frames of a tick expire one after the other. Waiting past one of them loses
// it.
std::optional<TimePoint> ReleaseTimer::find_best_expiry_time(const Tick& tick, PlayoutStreams streams) const {
  std::vector<TickValue> values;
  for (const PlayoutStream* stream : streams) {
    const StreamBuffer& buffer = stream->buffer;
    const TickValue value = buffer.get_tick_value(synchronizer_.get_window_end(tick, buffer));
    if (value.expiry_time == kNever || stream->reporter.get_sync_failure_count() > 0) continue;
    values.push_back(
        {value.expiry_time, value.complete_value * buffer.get_weight(), value.arriving_value * buffer.get_weight()});
  }
  if (std::ranges::none_of(values, [](const TickValue& value) { return value.arriving_value > 0; }))
    return std::nullopt;
  TimePoint best_time = tick.useful_expiry_time;
  double best_gain = 0;
  for (const TickValue& candidate : values) {
    double gain = 0;
    for (const TickValue& value : values) {
      const Duration extra_time =
          std::max(0us, std::min(candidate.expiry_time, value.expiry_time) - tick.useful_expiry_time);
      gain += value.arriving_value * to_seconds(extra_time) / to_seconds(extra_time + kMedianRemainingTime);
      if (value.expiry_time < candidate.expiry_time) gain -= value.complete_value;
    }
    if (gain > best_gain) std::tie(best_time, best_gain) = std::pair(candidate.expiry_time, gain);
  }
  return best_time;
}

// The time for which the latest view has shown nothing counts as a stall too. A key frame is worth the wait all the
// same, and after a long outage one more tick makes no difference.
TimePoint ReleaseTimer::get_blank_limit(const Tick& tick, PlayoutStreams streams) const {
  TimePoint blank_start_time = views_.get_latest_view().send_time;
  double held_weight = 0;     // Of the highest rank that has a frame.
  double joining_weight = 0;  // Of the highest rank that still holds back all lower ones.
  for (const PlayoutStream* stream : streams) {
    if (stream->buffer.is_inter_coded()) return kNever;
    if (!stream->buffer.is_ranked()) continue;
    // A frame of a later tick counts too, because it waits behind this one.
    if (stream->buffer.get_head() != nullptr) {
      held_weight = std::max<double>(held_weight, stream->buffer.get_weight());
    } else if (stream->buffer.get_delivery_time() < stream->buffer.get_rank_time() && !stream->reporter.is_refused()) {
      joining_weight = std::max<double>(joining_weight, stream->buffer.get_weight());
    }
    // A view of only slower cameras is not blank between their captures.
    const Duration capture_gap = tick.has_faster_stream ? 0us : stream->buffer.get_period() - settings_.tick_period;
    blank_start_time = std::max(blank_start_time, stream->buffer.get_delivery_time() + capture_gap);
  }
  if (held_weight <= joining_weight || tick.first_arrival_time > blank_start_time + kRecoveryTimeout) return kNever;
  return blank_start_time + settings_.tick_period + kMaxJoinStall;
}

}  // namespace viewcast
