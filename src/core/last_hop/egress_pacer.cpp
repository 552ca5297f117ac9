#include "core/last_hop/egress_pacer.h"

namespace viewcast {
namespace {

// Sends may be this far ahead of the rate. The pacer resumes at half of it, so that one wakeup serves several sessions.
constexpr Duration kMaxBacklog = 10ms;
// A longer wait would delay heartbeats so much that viewers take the edge for dead.
constexpr Duration kMaxWaitTime = 100ms;

size_t sum_pending_frame_sizes(const ViewerSession& session) {
  size_t size = 0;
  for (const ViewEntry& entry : session.entries) {
    for (uint8_t layer = 0; layer < entry.layer_count; ++layer) {
      const FrameLog& frames = entry.source->tracks.at(layer).frames;
      const uint64_t first_index = std::max(entry.cursors.at(layer).next_index, frames.get_first_index());
      for (uint64_t index = first_index; index < frames.get_end_index(); ++index)
        size += frames.get_entry(index).item->record.size();
    }
  }
  return size;
}

}  // namespace

void EgressPacer::record_send(TimePoint now, size_t size) {
  if (!rate_) return;
  const TimePoint idle_time = std::max(idle_time_, now) + rate_->get_transfer_time(static_cast<double>(size));
  idle_time_ = std::min(idle_time, now + kMaxWaitTime);
}

void EgressPacer::remove_session(const ViewerSession& session) {
  std::erase_if(queue_, [&](const Entry& entry) { return entry.session == &session; });
}

void EgressPacer::take_sessions(TimePoint now, std::vector<PeerId>& sessions) {
  Duration backlog = std::max(idle_time_ - now, Duration());
  for (; !queue_.empty(); queue_.pop_front()) {
    const auto [session, ready_time] = queue_.front();
    if (rate_ && backlog > kMaxBacklog && now < ready_time + kMaxWaitTime) return;
    if (rate_) backlog += rate_->get_transfer_time(static_cast<double>(sum_pending_frame_sizes(*session)));
    sessions.push_back(session->id);
  }
}

TimePoint EgressPacer::get_next_time() const {
  if (queue_.empty() || !rate_) return kNever;
  return std::min(idle_time_ - (kMaxBacklog / 2), queue_.front().ready_time + kMaxWaitTime);
}

}  // namespace viewcast
