// The views that an instant may still belong to, from the one in effect to the latest, and promise 3's timer.
//
// A view is answered by a complete instant (one that holds every stream not refused) or by a refusal, of that view or a
// later one. Instants never return to an older view, so delivering one discards the views before it.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "core/playout/playout_types.h"

namespace viewcast {

struct View {
  uint64_t id = 0;
  std::vector<StreamId> ranking;
  TimePoint send_time;
};

inline bool contains_stream(std::span<const StreamId> ranking, StreamId stream) {
  return std::ranges::find(ranking, stream) != ranking.end();
}

struct ViewTimer {
  uint64_t view_id = 0;
  TimePoint send_time;
};

class ViewHistory {
 public:
  // Past this, the oldest view that is not in effect is dropped, together with its unreported kViewSent event.
  static constexpr size_t kMaxViewCount = 64;

  // An empty ranking needs no answer. It discards all earlier views, whose timers run on.
  void add_view(TimePoint now, std::vector<StreamId> ranking);
  void acknowledge_view(uint64_t view_id);
  void record_instant(uint64_t view_id, bool is_complete);
  ViewerEvent refuse_view(uint64_t view_id, const Refusal& refusal);

  // kViewSent and kViewAcked events. An instant may be delivered only when there is none.
  [[nodiscard]] bool has_event() const;
  std::optional<ViewerEvent> take_event();

  // Oldest first, and never empty: it starts with an empty view of id 0.
  [[nodiscard]] const std::deque<View>& get_views() const { return views_; }
  [[nodiscard]] const View& get_latest_view() const { return views_.back(); }
  // Empty until the first instant.
  [[nodiscard]] std::span<const StreamId> get_effective_ranking() const;
  [[nodiscard]] uint64_t get_acknowledged_id() const { return acknowledged_id_; }
  // The oldest view after `view_id`, or null.
  [[nodiscard]] const View* find_view_after(uint64_t view_id) const;
  // The timer of the oldest unanswered view, or null.
  [[nodiscard]] const ViewTimer* find_unanswered_view() const { return timers_.empty() ? nullptr : &timers_.front(); }

 private:
  void answer_views(uint64_t last_view_id);
  [[nodiscard]] const View* find_unreported_acknowledgement() const;

  std::deque<View> views_{View{}};
  std::deque<ViewTimer> timers_;
  uint64_t effective_id_ = 0;
  uint64_t acknowledged_id_ = 0;
  uint64_t reported_sent_id_ = 0;
  uint64_t reported_acknowledged_id_ = 0;
};

}  // namespace viewcast
