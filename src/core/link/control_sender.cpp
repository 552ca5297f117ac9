#include "core/link/control_sender.h"

#include <algorithm>
#include <utility>

#include "core/link/segment_format.h"

namespace viewcast {
namespace {

constexpr size_t kFragmentWindowSize = 48;
constexpr Duration kCopySpacing = 4ms;
constexpr Duration kTimeoutMargin = 10ms;
constexpr uint32_t kMaxBackoffExponent = 4;
// The budget for second copies: this share of the uplink, saved up for at most this long.
constexpr double kCopyBudgetShare = 0.001;
constexpr Duration kCopyBudgetWindow = 3s;

}  // namespace

void ControlSender::set_state(TimePoint now, Topic topic, ByteSpan value, bool is_urgent) {
  State& state = states_[topic];
  if (state.version != 0 && std::ranges::equal(state.value, value)) return;
  // A value that replaces an unacknowledged urgent one may be the first to carry its change.
  const bool is_urgent_pending = state.is_urgent && state.first_unacknowledged_index < state.fragments.size() &&
                                 state.fragments[0].send_count == 0;
  ++state.version;
  state.value.assign(value.begin(), value.end());
  if (!path_.is_local() && value.size() <= kStateFragmentSize) state.bases.emplace(state.version, state.value);
  std::erase_if(state.bases, [&](const auto& base) {
    return base.first < state.base_version || base.first + kMaxBaseDistance < state.version;
  });
  state.is_urgent = is_urgent || is_urgent_pending;
  state.fragments.assign(std::max<size_t>(1, divide_rounding_up(value.size(), kStateFragmentSize)), {});
  state.first_unacknowledged_index = 0;
  next_due_time_ = now;
  path_.request_timer(now);
}

void ControlSender::send_event(TimePoint now, Topic topic, ByteSpan event, bool is_redundant) {
  if (events_.size() == kMaxQueuedEventCount) {
    if (events_.front().transmission.send_count == 0) {
      path_.get_context().statistics.count_drop(DropCause::kEventQueueFull);
    }
    events_.pop_front();
  }
  events_.push_back(
      {topic, ++last_event_sequence_, ByteVector(event.begin(), event.end()), {.copy_count = is_redundant ? 0U : 1U}});
  next_due_time_ = now;
  path_.request_timer(now);
}

void ControlSender::receive_ack(TimePoint now, const FragmentId& id) {
  const auto found = states_.find(id.topic);
  if (found == states_.end()) return;
  State& state = found->second;
  if (id.index == 0 && state.bases.contains(id.version)) state.base_version = std::max(state.base_version, id.version);
  if (id.version != state.version || id.index >= state.fragments.size()) return;
  state.fragments[id.index].due_time = kNever;
  if (is_revocation_list_topic(id.topic)) list_timeout_time_ = kNever;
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
    if (is_data_blocked_ && is_content_topic(topic)) continue;
    next_due_time_ = std::min(next_due_time_, write_fragments(now, topic, state, writer));
  }
  return next_due_time_;
}

void ControlSender::set_data_blocked(TimePoint now, bool is_blocked) {
  if (std::exchange(is_data_blocked_, is_blocked) == is_blocked) return;
  next_due_time_ = now;
  path_.request_timer(now);
}

bool ControlSender::has_unacknowledged_list() const {
  return std::ranges::any_of(std::array{Topic::kRevocationList, Topic::kDivergentRevocationLists}, [this](Topic topic) {
    const auto state = states_.find(topic);
    return state != states_.end() && state->second.first_unacknowledged_index < state->second.fragments.size();
  });
}

TimePoint ControlSender::write_fragments(TimePoint now, Topic topic, State& state, ControlWriter& writer) {
  TimePoint next_time = kNever;
  const size_t end = std::min(state.fragments.size(), state.first_unacknowledged_index + kFragmentWindowSize);
  for (size_t index = state.first_unacknowledged_index; index < end; ++index) {
    Transmission& fragment = state.fragments[index];
    if (fragment.due_time <= now) write_fragment(now, topic, state, index, writer);
    next_time = std::min(next_time, fragment.due_time);
  }
  return next_time;
}

void ControlSender::write_fragment(TimePoint now, Topic topic, State& state, size_t index, ControlWriter& writer) {
  Transmission& fragment = state.fragments[index];
  if (!state.is_urgent && !path_.can_send_deferrable_packet(now)) {
    fragment.due_time = now + DeferrableBudget::kRetryInterval;
    return;
  }
  const ByteSpan rest = ByteSpan(state.value).subspan(index * kStateFragmentSize);
  const std::optional<ByteVector> delta = encode_delta(state);
  const ByteSpan bytes = delta ? *delta : rest.first(std::min(rest.size(), kStateFragmentSize));
  if (!state.is_urgent) path_.record_deferrable_packet(now, bytes.size());
  if (fragment.send_count++ == 0) fragment.copy_count = state.is_urgent ? choose_copy_count(now, bytes.size()) : 1;
  const bool is_list = is_revocation_list_topic(topic);
  const bool is_urgent = state.is_urgent || (is_list && is_data_blocked_);
  writer.add_chunk(StateChunk{.id = {topic, state.version, static_cast<uint16_t>(index)},
                              .fragment_count = static_cast<uint16_t>(state.fragments.size()),
                              .is_urgent = is_urgent,
                              .base_distance = static_cast<uint8_t>(delta ? state.version - state.base_version : 0),
                              .bytes = bytes});
  fragment.due_time = now + get_resend_delay(is_urgent, fragment);
  if (is_list) list_timeout_time_ = std::min(list_timeout_time_, fragment.due_time);
}

std::optional<ByteVector> ControlSender::encode_delta(const State& state) {
  const auto base = state.bases.find(state.base_version);
  if (base == state.bases.end() || state.fragments.size() > 1 || !path_.get_context().is_delta_coding)
    return std::nullopt;
  return path_.get_context().delta_codec.encode_delta(base->second, state.value);
}

TimePoint ControlSender::write_events(TimePoint now, ControlWriter& writer) {
  TimePoint next_time = kNever;
  for (Event& event : events_) {
    Transmission& transmission = event.transmission;
    if (transmission.due_time <= now) {
      // Nothing else repairs a lost event.
      if (transmission.send_count++ == 0 && transmission.copy_count == 0)
        transmission.copy_count = std::max(2U, choose_copy_count(now, event.bytes.size()));
      writer.add_chunk(EventChunk{event.topic, event.sequence, event.bytes});
      transmission.due_time =
          transmission.send_count < transmission.copy_count ? now + get_resend_delay(true, transmission) : kNever;
    }
    next_time = std::min(next_time, transmission.due_time);
  }
  std::erase_if(events_, [](const Event& event) { return event.transmission.due_time == kNever; });
  return next_time;
}

uint32_t ControlSender::choose_copy_count(TimePoint now, size_t chunk_size) {
  if (path_.is_local()) return 1;  // The timeout is as quick as a copy.
  const double loss_ratio = path_.get_expected_loss_ratio();
  if (loss_ratio > 0.05) return 4;
  if (loss_ratio > 0.003) return 3;

  LinkContext& context = path_.get_context();
  const BitRate rate = context.capacity.get_uplink_capacity() * kCopyBudgetShare;
  const Duration elapsed = std::min(now - std::exchange(context.copy_budget_time, now), kCopyBudgetWindow);
  context.copy_budget.add_bytes(rate.get_byte_count(elapsed), rate.get_byte_count(kCopyBudgetWindow));
  return context.copy_budget.spend_bytes(chunk_size + path_.get_packet_overhead()) ? 2 : 1;
}

Duration ControlSender::get_resend_delay(bool is_urgent, const Transmission& transmission) const {
  if (transmission.send_count < transmission.copy_count) return kCopySpacing * transmission.send_count;
  return path_.get_round_trip_time() + get_max_ack_delay(path_.is_local(), is_urgent) +
         (kTimeoutMargin * (1 << std::min(transmission.send_count - transmission.copy_count, kMaxBackoffExponent)));
}

}  // namespace viewcast
