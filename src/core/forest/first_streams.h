// Serves each viewer's first remote stream before the further streams of others.
//
// While all remote streams of a viewer are refused, its value for one of them doubles every 250 ms, until it exceeds
// any sum of ranks. Viewers that the auction serves anyway get no such value, because it would also buy them the
// fastest paths. The value falls only for a while after a change of views, so constant views come to rest.
//
// These *members* take as few copies as they can. They bid for a greedy cover of their views by granted streams, and a
// little less for a cover by the streams that they could afford. A better cover is therefore granted before the old one
// is released. A viewer is no member while two sites grant it streams: the cover could otherwise keep the scarcer one.
//
// A large space has so many blank viewers at once that they would only outbid each other, and a cover would leave
// cameras of a popular source without a tree. There the blank cost only doubles twice.
#pragma once

#include <map>
#include <span>

#include "core/forest/remote_streams.h"

namespace viewcast {

class FirstStreams {
 public:
  // `views` are all of the site's. Returns whether a result of get_value or get_blank_cost has changed.
  bool update_bids(Duration elapsed, std::span<const RemoteView> views, bool are_views_changing, bool is_large_space);
  // What `viewer` adds to the value of `stream`.
  [[nodiscard]] float get_value(PeerId viewer, StreamId stream) const;
  // What the viewer's essential stream is worth beyond its rank.
  [[nodiscard]] float get_blank_cost(PeerId viewer) const;

 private:
  struct Viewer {
    float exponent = 0;  // Only the integer part counts, so that bids change rarely.
    std::vector<StreamId> streams;
    Duration constant_time{};  // Since `streams` last changed.
  };

  std::map<PeerId, Viewer> viewers_;
  std::map<std::pair<PeerId, StreamId>, float> values_;
  std::map<PeerId, float> blank_costs_;  // Those above kBlankCost.
};

}  // namespace viewcast
