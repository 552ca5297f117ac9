// Reassembles and acknowledges one peer's state values, and discards the copies of values and events.
#pragma once

#include <bitset>
#include <map>

#include "core/link/control_writer.h"

namespace viewcast {

class ControlReceiver {
 public:
  // Over all topics, for values that still lack fragments.
  static constexpr size_t kMaxReassemblyBytes = 4 << 20;
  // The same for a client, whose largest value is a request for all data tracks, of about 25 kB.
  static constexpr size_t kMaxClientReassemblyBytes = 128 << 10;

  explicit ControlReceiver(PeerPath& path) : path_(path) {}

  // Returns the value that `chunk` completes, if it is newer than the topic's last. It is valid until the next call.
  std::optional<ByteSpan> receive_state(TimePoint now, const StateChunk& chunk);
  // Returns whether the event is new.
  bool receive_event(const EventChunk& chunk);
  // Returns when an acknowledgement is next due.
  TimePoint write_due_chunks(TimePoint now, ControlWriter& writer);

 private:
  static constexpr size_t kEventWindowSize = 512;

  struct State {
    uint64_t version = 0;
    size_t missing_count = 0;
    std::vector<bool> has_fragment;
    std::map<size_t, ByteVector> fragments;  // By index. Only received bytes take memory, whatever size is announced.
    std::map<uint64_t, ByteVector> bases;    // Recent values of one fragment, by version.
  };

  bool store_single_fragment(State& state, const StateChunk& chunk);
  void queue_ack(TimePoint now, const StateChunk& chunk);
  [[nodiscard]] size_t get_reassembly_bytes() const;

  PeerPath& path_;
  std::map<Topic, State> states_;
  ByteVector completed_value_;
  std::vector<FragmentId> acks_;
  TimePoint ack_time_ = kNever;
  uint64_t highest_event_sequence_ = 0;
  std::bitset<kEventWindowSize> seen_events_;  // Bit i stands for highest_event_sequence_ - i.
};

}  // namespace viewcast
