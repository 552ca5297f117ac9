#include "core/link/control_receiver.h"

#include <algorithm>
#include <utility>

#include "core/link/control_sender.h"
#include "core/link/transport.h"

namespace viewcast {
namespace {

constexpr size_t kMaxPendingAckCount = 256;
// This many pending acknowledgements leave at once, which keeps a large value's window moving.
constexpr size_t kPromptAckCount = 16;

bool is_valid_fragment(const StateChunk& chunk) {
  if (chunk.id.index >= chunk.fragment_count || (chunk.fragment_count - 1) * kStateFragmentSize > kMaxStateSize) {
    return false;
  }
  if (chunk.base_distance != 0 && chunk.fragment_count > 1) return false;
  const bool is_last = chunk.id.index + 1 == chunk.fragment_count;
  return is_last ? chunk.bytes.size() <= kStateFragmentSize : chunk.bytes.size() == kStateFragmentSize;
}

}  // namespace

std::optional<ByteSpan> ControlReceiver::receive_state(TimePoint now, const StateChunk& chunk) {
  State& state = states_[chunk.id.topic];
  if (chunk.id.version < state.version) return std::nullopt;
  const bool is_new = chunk.id.version > state.version;
  const size_t max_size = chunk.fragment_count * kStateFragmentSize;
  const bool is_server = path_.get_role() == Role::kGateway || path_.get_role() == Role::kEdge;
  const size_t max_byte_count = is_server ? kMaxReassemblyBytes : kMaxClientReassemblyBytes;
  bool is_valid = is_valid_fragment(chunk) && (is_new ? get_reassembly_bytes() + max_size <= max_byte_count
                                                      : chunk.fragment_count == state.has_fragment.size());
  if (is_valid && is_new && chunk.fragment_count == 1) is_valid = store_single_fragment(state, chunk);
  if (!is_valid) {
    path_.get_context().statistics.count_drop(DropCause::kPacketMalformed);
    return std::nullopt;
  }
  queue_ack(now, chunk);
  if (is_new) {
    state.version = chunk.id.version;
    state.missing_count = chunk.fragment_count;
    state.has_fragment.assign(chunk.fragment_count, false);
    state.fragments.clear();
  }
  if (state.has_fragment[chunk.id.index]) return std::nullopt;
  state.has_fragment[chunk.id.index] = true;
  --state.missing_count;
  if (chunk.fragment_count == 1) return chunk.base_distance == 0 ? chunk.bytes : state.bases.at(state.version);

  state.fragments[chunk.id.index].assign(chunk.bytes.begin(), chunk.bytes.end());
  if (state.missing_count > 0) return std::nullopt;
  completed_value_ = ByteVector();
  completed_value_.reserve(max_size);
  for (const auto& [index, bytes] : std::exchange(state.fragments, {}))
    completed_value_.insert(completed_value_.end(), bytes.begin(), bytes.end());
  return completed_value_;
}

// Returns false if the chunk is a delta that cannot be decoded.
bool ControlReceiver::store_single_fragment(State& state, const StateChunk& chunk) {
  if (chunk.base_distance != 0) {
    const auto base = state.bases.find(chunk.id.version - chunk.base_distance);
    if (base == state.bases.end()) return false;
    std::optional<ByteVector> value = path_.get_context().delta_codec.decode_delta(base->second, chunk.bytes);
    if (!value) return false;
    state.bases.erase(state.bases.begin(), base);  // The peer never returns to an older base.
    state.bases.emplace(chunk.id.version, std::move(*value));
  } else if (!path_.is_local()) {
    state.bases.emplace(chunk.id.version, ByteVector(chunk.bytes.begin(), chunk.bytes.end()));
  }
  std::erase_if(state.bases, [&](const auto& base) { return chunk.id.version - base.first > kMaxBaseDistance; });
  return true;
}

bool ControlReceiver::receive_event(const EventChunk& chunk) {
  if (chunk.sequence > highest_event_sequence_) {
    seen_events_ <<= std::min<uint64_t>(chunk.sequence - highest_event_sequence_, kEventWindowSize);
    highest_event_sequence_ = chunk.sequence;
  }
  const uint64_t age = highest_event_sequence_ - chunk.sequence;
  if (age >= kEventWindowSize || seen_events_[age]) return false;
  seen_events_[age] = true;
  return true;
}

void ControlReceiver::queue_ack(TimePoint now, const StateChunk& chunk) {
  std::erase_if(acks_, [&](const FragmentId& id) {
    return id.topic == chunk.id.topic && (id.version < chunk.id.version || id.index == chunk.id.index);
  });
  if (acks_.size() < kMaxPendingAckCount) acks_.push_back(chunk.id);
  const Duration delay = acks_.size() >= kPromptAckCount ? 0ms : get_max_ack_delay(path_.is_local(), chunk.is_urgent);
  ack_time_ = std::min(ack_time_, now + delay);
  path_.request_timer(ack_time_);
}

TimePoint ControlReceiver::write_due_chunks(TimePoint now, ControlWriter& writer) {
  if (now < ack_time_ && !writer.has_chunks()) return ack_time_;
  for (const FragmentId& id : acks_) writer.add_chunk(StateAckChunk{id});
  acks_.clear();
  return ack_time_ = kNever;
}

size_t ControlReceiver::get_reassembly_bytes() const {
  size_t byte_count = 0;
  for (const auto& [topic, state] : states_) {
    if (!state.fragments.empty()) byte_count += state.has_fragment.size() * kStateFragmentSize;
  }
  return byte_count;
}

}  // namespace viewcast
