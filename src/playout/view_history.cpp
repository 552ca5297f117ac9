#include "playout/view_history.h"

#include <algorithm>

namespace viewcast {

void ViewHistory::add_view(TimePoint now, std::vector<StreamId> ranking) {
  View view{.id = get_latest_view().id + 1, .ranking = std::move(ranking), .send_time = now};
  if (view.ranking.empty()) {
    views_.clear();
    answered_id_ = view.id;
  }
  if (views_.size() == kMaxViewCount) {
    // The next view inherits the timer, because its answer also answers the dropped view.
    if (views_[1].id > answered_id_) views_[2].send_time = views_[1].send_time;
    views_.erase(views_.begin() + 1);
  }
  views_.push_back(std::move(view));
}

void ViewHistory::acknowledge_view(uint64_t view_id) {
  acknowledged_id_ = std::clamp(view_id, acknowledged_id_, get_latest_view().id);
}

void ViewHistory::record_instant(uint64_t view_id, bool is_complete) {
  effective_id_ = view_id;
  if (is_complete) answered_id_ = std::max(answered_id_, view_id);
  while (views_.front().id < view_id) {
    if (views_[0].id > answered_id_) views_[1].send_time = views_[0].send_time;
    views_.pop_front();
  }
}

ViewerEvent ViewHistory::refuse_view(uint64_t view_id, RefusalReason reason) {
  answered_id_ = std::max(answered_id_, view_id);
  return {.type = ViewerEvent::Type::kViewRefused, .view_id = view_id, .reason = reason};
}

bool ViewHistory::has_event() const {
  return reported_sent_id_ < get_latest_view().id || reported_acknowledged_id_ < acknowledged_id_;
}

std::optional<ViewerEvent> ViewHistory::take_event() {
  if (const View* view = find_view_after(reported_sent_id_)) {
    reported_sent_id_ = view->id;
    return ViewerEvent{.type = ViewerEvent::Type::kViewSent, .view_id = view->id, .ranking = view->ranking};
  }
  if (reported_acknowledged_id_ == acknowledged_id_) return std::nullopt;
  reported_acknowledged_id_ = acknowledged_id_;
  return ViewerEvent{.type = ViewerEvent::Type::kViewAcked, .view_id = acknowledged_id_};
}

std::span<const StreamId> ViewHistory::get_effective_ranking() const {
  if (views_.front().id != effective_id_) return {};
  return views_.front().ranking;
}

const View* ViewHistory::find_view_after(uint64_t view_id) const {
  const auto view = std::ranges::upper_bound(views_, view_id, {}, &View::id);
  return view == views_.end() ? nullptr : &*view;
}

}  // namespace viewcast
