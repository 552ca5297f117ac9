// Spreads a LastHop's sends over time while the uplink is over half full. Every viewer's instant is ready at the same
// moment, and together they would overflow the uplink's queue, which drops layer 0 as readily as any other.
#pragma once

#include <deque>

#include "core/last_hop/session.h"

namespace viewcast {

class EgressPacer {
 public:
  // Of frame bytes. Without a rate, no session waits.
  void set_rate(std::optional<BitRate> rate) { rate_ = rate; }
  void record_send(TimePoint now, size_t size);

  // For a session that has output.
  void add_session(TimePoint now, const ViewerSession& session) { queue_.push_back({&session, now}); }
  void remove_session(const ViewerSession& session);
  // Appends the sessions that may send now, in order of add_session.
  void take_sessions(TimePoint now, std::vector<PeerId>& sessions);
  // When take_sessions will return a session that it has left, or kNever.
  [[nodiscard]] TimePoint get_next_time() const;

 private:
  struct Entry {
    const ViewerSession* session = nullptr;
    TimePoint ready_time;
  };

  std::optional<BitRate> rate_;
  std::deque<Entry> queue_;
  TimePoint idle_time_ = kDistantPast;  // When the recorded sends will have left at rate_.
};

}  // namespace viewcast
