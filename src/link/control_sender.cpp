#include "link/control_sender.h"

#include <algorithm>

#include "link/segment_format.h"

namespace viewcast {
namespace {

constexpr size_t kFragmentWindowSize = 48;
constexpr Duration kCopySpacing = 4ms;
constexpr Duration kTimeoutMargin = 10ms;
constexpr uint32_t kMaxBackoffExponent = 4;

}  // namespace

void ControlSender::set_state(TimePoint now, Topic topic, ByteSpan value, bool is_urgent) {
  State& state = states_[topic];
  if (state.version != 0 && std::ranges::equal(state.value, value)) return;
  // A value that replaces an unacknowledged urgent one may be the first to carry its news.
  const bool is_urgent_pending = state.is_urgent && state.first_unacknowledged_index < state.fragments.size() &&
                                 state.fragments[0].send_count == 0;
  ++state.version;
  state.value.assign(value.begin(), value.end());
  state.is_urgent = is_urgent || is_urgent_pending;
  state.fragments.assign(std::max<size_t>(1, divide_rounding_up(value.size(), kStateFragmentSize)), {});
  state.first_unacknowledged_index = 0;
  next_due_time_ = now;
  path_.request_timer(now);
}

void ControlSender::send_event(TimePoint now, Topic topic, ByteSpan event) {
  if (events_.size() == kMaxQueuedEventCount) {
    if (events_.front().transmission.send_count == 0) {
      path_.get_context().statistics.count_drop(DropCause::kEventQueueFull);
    }
    events_.pop_front();
  }
  events_.push_back({topic, ++last_event_sequence_, ByteVector(event.begin(), event.end()), {}});
  next_due_time_ = now;
  path_.request_timer(now);
}

void ControlSender::receive_ack(TimePoint now, const FragmentId& id) {
  const auto found = states_.find(id.topic);
  if (found == states_.end()) return;
  State& state = found->second;
  if (id.version != state.version || id.index >= state.fragments.size()) return;
  state.fragments[id.index].due_time = kNever;
  size_t& index = state.first_unacknowledged_index;
  while (index < state.fragments.size() && state.fragments[index].due_time == kNever) ++index;
  if (state.fragments.size() > kFragmentWindowSize) {
    next_due_time_ = now;
    path_.request_timer(now);
  }
}

TimePoint ControlSender::write_due_chunks(TimePoint now, ControlWriter& writer) {
  if (now < next_due_time_) return next_due_time_;
  next_due_time_ = write_events(now, writer);
  for (auto& [topic, state] : states_) {
    next_due_time_ = std::min(next_due_time_, write_fragments(now, topic, state, writer));
  }
  return next_due_time_;
}

TimePoint ControlSender::write_fragments(TimePoint now, Topic topic, State& state, ControlWriter& writer) const {
  TimePoint next_time = kNever;
  const size_t end = std::min(state.fragments.size(), state.first_unacknowledged_index + kFragmentWindowSize);
  for (size_t index = state.first_unacknowledged_index; index < end; ++index) {
    Transmission& fragment = state.fragments[index];
    if (fragment.due_time <= now) {
      const ByteSpan rest = ByteSpan(state.value).subspan(index * kStateFragmentSize);
      writer.add_chunk(StateChunk{.id = {topic, state.version, static_cast<uint16_t>(index)},
                                  .fragment_count = static_cast<uint16_t>(state.fragments.size()),
                                  .is_urgent = state.is_urgent,
                                  .bytes = rest.first(std::min(rest.size(), kStateFragmentSize))});
      fragment.due_time = now + get_resend_delay(state.is_urgent, ++fragment.send_count);
    }
    next_time = std::min(next_time, fragment.due_time);
  }
  return next_time;
}

TimePoint ControlSender::write_events(TimePoint now, ControlWriter& writer) {
  if (events_.empty()) return kNever;
  for (Event& event : events_) {
    if (event.transmission.due_time > now) continue;
    writer.add_chunk(EventChunk{event.topic, event.sequence, event.bytes});
    event.transmission.due_time = now + (kCopySpacing * ++event.transmission.send_count);
  }
  const uint32_t copy_count = std::max(2U, get_copy_count());  // Nothing else repairs a lost event.
  std::erase_if(events_, [&](const Event& event) { return event.transmission.send_count >= copy_count; });
  TimePoint next_time = kNever;
  for (const Event& event : events_) next_time = std::min(next_time, event.transmission.due_time);
  return next_time;
}

uint32_t ControlSender::get_copy_count() const {
  if (path_.is_local()) return 1;  // The timeout is as quick as a copy.
  const double loss_ratio = path_.get_expected_loss_ratio();
  if (loss_ratio < 0.002) return 2;
  return loss_ratio < 0.05 ? 3 : 4;
}

Duration ControlSender::get_resend_delay(bool is_urgent, uint32_t send_count) const {
  const uint32_t copy_count = is_urgent ? get_copy_count() : 1;
  if (send_count < copy_count) return kCopySpacing * send_count;
  return path_.get_round_trip_time() + get_max_ack_delay(path_.is_local(), is_urgent) +
         (kTimeoutMargin * (1 << std::min(send_count - copy_count, kMaxBackoffExponent)));
}

}  // namespace viewcast
