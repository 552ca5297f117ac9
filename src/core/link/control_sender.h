// Sends one peer's state values and events.
//
// Only the newest value of a topic is kept. Each of its fragments is repeated until it is acknowledged, independently
// of every other fragment, so a loss delays nothing else. Urgent values and events are sent several times at once,
// more often the lossier the path is. Where loss is rare, second copies share a small budget. Between sites a
// value of one fragment travels as a delta from the newest one that the peer has acknowledged.
#pragma once

#include <deque>
#include <map>

#include "core/link/control_writer.h"

namespace viewcast {

// How long a receiver may hold an acknowledgement while it waits for a packet to share.
constexpr Duration get_max_ack_delay(bool is_local, bool is_urgent) {
  if (is_local) return is_urgent ? 10ms : 60ms;
  return is_urgent ? 60ms : 400ms;
}

class ControlSender {
 public:
  // Each turn sends all new events. In the turn of a takeover, they include all copies of the retained track packets.
  static constexpr size_t kMaxQueuedEventCount = 16384;

  explicit ControlSender(PeerPath& path) : path_(path) {}

  void set_state(TimePoint now, Topic topic, ByteSpan value, bool is_urgent);
  void send_event(TimePoint now, Topic topic, ByteSpan event, bool is_redundant);
  void receive_ack(TimePoint now, const FragmentId& id);
  // Returns when a chunk is next due.
  TimePoint write_due_chunks(TimePoint now, ControlWriter& writer);

  // These four are for the RevocationGate. While data is blocked, no state of a content topic leaves, and the fragments
  // of revocation lists are marked as urgent, which tells the peer of the block.
  void set_data_blocked(TimePoint now, bool is_blocked);
  [[nodiscard]] bool is_data_blocked() const { return is_data_blocked_; }
  [[nodiscard]] bool has_unacknowledged_list() const;
  // Whether no fragment of a list has been acknowledged for a retransmission timeout after one was sent.
  [[nodiscard]] bool has_list_timed_out(TimePoint now) const { return now >= list_timeout_time_; }

 private:
  struct Transmission {
    TimePoint due_time = kDistantPast;  // kNever once it is acknowledged.
    uint32_t send_count = 0;
    uint32_t copy_count = 0;  // How often it is sent before the first timeout.
  };
  struct State {
    uint64_t version = 0;
    ByteVector value;
    bool is_urgent = false;
    std::vector<Transmission> fragments;
    size_t first_unacknowledged_index = 0;
    std::map<uint64_t, ByteVector> bases;  // Recent values of one fragment, by version.
    uint64_t base_version = 0;             // The newest of them that was acknowledged.
  };
  struct Event {
    Topic topic;
    uint64_t sequence;
    ByteVector bytes;
    Transmission transmission;
  };

  TimePoint write_fragments(TimePoint now, Topic topic, State& state, ControlWriter& writer);
  void write_fragment(TimePoint now, Topic topic, State& state, size_t index, ControlWriter& writer);
  std::optional<ByteVector> encode_delta(const State& state);
  TimePoint write_events(TimePoint now, ControlWriter& writer);
  uint32_t choose_copy_count(TimePoint now, size_t chunk_size);
  [[nodiscard]] Duration get_resend_delay(bool is_urgent, const Transmission& transmission) const;

  PeerPath& path_;
  std::map<Topic, State> states_;
  std::deque<Event> events_;
  uint64_t last_event_sequence_ = 0;
  TimePoint next_due_time_ = kNever;
  TimePoint list_timeout_time_ = kNever;
  bool is_data_blocked_ = false;
};

}  // namespace viewcast
