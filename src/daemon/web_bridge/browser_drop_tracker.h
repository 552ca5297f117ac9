// Adds a browser's own link, which the gateway cannot see, as a cause to the gateway's view status.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "core/wire/view_messages.h"

namespace viewcast {

class BrowserDropTracker {
 public:
  void set_site_name(std::string name) { site_name_ = std::move(name); }
  void set_view_status(std::optional<ViewStatus> status) {
    status_ = std::move(status);
    has_changed_ = !drop_times_.empty();
  }
  // The link had no capacity for a frame of `track`.
  void record_drop(TimePoint now, TrackId track) { has_changed_ |= drop_times_.insert_or_assign(track, now).second; }

  // Empty unless the browser needs a status other than the last one.
  std::optional<ViewStatus> take_view_status(TimePoint now) {
    has_changed_ |=
        std::erase_if(drop_times_, [now](const auto& entry) { return now - entry.second > kDropLifetime; }) > 0;
    if (!std::exchange(has_changed_, false) || !status_) return std::nullopt;
    ViewStatus status = *status_;
    for (const auto& [track, drop_time] : drop_times_) {
      const auto stream = std::ranges::find(status.streams, track.get_stream(), &StreamStatus::stream);
      if (stream == status.streams.end() || stream->state != StreamState::kFlowing) continue;
      set_missing_cause(stream->detail);
      if (track.layer > 0 && track.layer < stream->layers.size()) set_missing_cause(stream->layers[track.layer].detail);
    }
    if (std::ranges::count(status.site_names, site_name_) == 0) status.site_names.push_back(site_name_);
    return status;
  }

 private:
  static constexpr Duration kDropLifetime = 2s;

  void set_missing_cause(RefusalDetail& detail) const {
    if (detail.cause == RefusalCause::kNone) detail = RefusalDetail::make_last_hop_full(make_site_id(site_name_), {});
  }

  std::string site_name_;
  std::optional<ViewStatus> status_;  // As the gateway sent it.
  std::map<TrackId, TimePoint> drop_times_;
  bool has_changed_ = false;
};

}  // namespace viewcast
