// Decides when a stream session is sent what, and builds its messages.
//
// On an ample link, the frames of an instant wait for the last of them, because the viewer cannot show them earlier.
// They then leave as one message that refers to the shared records. A viewer with SyncScope::kIndependent shows each
// site's frames as they arrive, so its frames do not wait.
//
// Nothing can overtake bytes that have entered TCP. So where that message would occupy the link for long, the sender
// paces: it keeps the link's queue short, and sends frames in the order of admission and in small parts, between which
// packets of audio pass. It starts no frame that would be late.
#pragma once

#include "core/base/random.h"
#include "core/last_hop/session.h"

namespace viewcast {

class StreamSender {
 public:
  explicit StreamSender(LastHopContext& context) : context_(context), random_(context.config.seed) {}

  // When the session next has a message or needs this call, unless an input precedes that. May be kNever.
  TimePoint get_due_time(TimePoint now, ViewerSession& session) const;
  // The result is valid until the next call, and while the SourceTable is unchanged. Without a result,
  // due_time is as from get_due_time.
  std::optional<StreamMessage> take_message(TimePoint now, ViewerSession& session, TimePoint& due_time);

 private:
  struct Schedule {
    TimePoint control_time = kNever;  // For states, packets and heartbeats.
    TimePoint frame_time = kNever;
    TimePoint padding_time = kNever;
    TimePoint review_time = kNever;  // For the frames that arrive unnoticed while the session awaits one track.
    TimePoint frontier = kNever;     // The oldest of the flowing tracks' newest captures.
    size_t frame_size = 0;           // Of all frames that wait.
    Duration backlog{};
    Duration max_queue_delay{};
    bool is_paced = false;
    bool may_send_packets = false;

    [[nodiscard]] TimePoint get_send_time() const { return std::min({control_time, frame_time, padding_time}); }
  };
  struct Candidate {
    ViewEntry* entry = nullptr;
    uint8_t layer = 0;
    const FrameLog::Entry* frame = nullptr;
  };

  // Also sets what the session awaits.
  [[nodiscard]] Schedule make_schedule(TimePoint now, ViewerSession& session) const;
  [[nodiscard]] TimePoint get_heartbeat_time(TimePoint now, const ViewerSession& session) const;

  void add_control_records(TimePoint now, ViewerSession& session, bool may_send_packets);
  void add_all_frames(TimePoint now, ViewerSession& session);
  // Adds at most max_size bytes. Returns whether frames remain.
  bool add_paced_frames(TimePoint now, ViewerSession& session, Duration backlog, size_t max_size);
  // Returns false if the frame in progress has been abandoned.
  bool add_frame_part(TimePoint now, ViewerSession& session, Duration backlog, size_t max_size);
  Candidate select_frame(TimePoint now, ViewerSession& session);
  [[nodiscard]] bool is_in_time(TimePoint now, const ViewerSession& session, const Candidate& candidate,
                                Duration backlog) const;
  const FrameLog::Entry* find_unexpired_frame(TimePoint now, ViewerSession& session, ViewEntry& entry, uint8_t layer);
  // is_link_at_fault: an ample link would have delivered the frame in time.
  void record_drop(TimePoint now, ViewerSession& session, ViewEntry& entry, uint8_t layer, bool is_link_at_fault);
  void add_part(ByteSpan part);
  StreamMessage finish_message(TimePoint now, ViewerSession& session, size_t header_offset, bool is_paced);

  LastHopContext& context_;
  Random random_;
  // The message in progress is head_, followed by all of parts_ but the first.
  ByteVector head_;
  std::vector<ByteSpan> parts_;
  size_t body_size_ = 0;
  ByteVector state_buffer_;
  SharedFramePointer last_part_owner_;
};

// Appends the kVersions and kHello records.
void append_hello(ByteVector& message, const LastHopConfig& config);
void append_end(ByteVector& message, SessionEndReason reason, Duration retry_delay, std::string_view text = {});

}  // namespace viewcast
