// The edge's copy of its parent's state: the space's timing and layout, the clock, and the streams' statuses. It turns
// them into inputs of the LastHops, with the audience's deadline and on the edge's clock.
//
// Without a parent, every requested stream and every data track is unreachable.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/edge/edge_clock.h"
#include "core/edge/parent_selector.h"
#include "core/last_hop/last_hop_messages.h"

namespace viewcast {

class UpstreamMirror {
 public:
  using InputHandler = std::function<void(TimePoint now, LastHopInput input)>;

  UpstreamMirror(Transport& transport, const ParentSelector& parents, const Identity& identity, Duration deadline,
                 uint32_t clock_id, InputHandler handle_input);

  // Whether a parent sends `topic`, and this class reads it from ParentPeer::states.
  static bool is_mirrored_topic(Topic topic);
  // `peer` has sent a new value of `topic`.
  void mark_state_changed(PeerId peer, Topic topic);
  // Call it after ParentSelector::select_parent. `demands` are the streams that the edge requests.
  void update_states(TimePoint now, std::span<const EdgeStreamDemand> demands);

  // kJoining for a stream without a status.
  [[nodiscard]] StreamStatus get_status(StreamId stream) const;
  // The descriptor and has_inter_coded_upper_layer of the track.
  [[nodiscard]] SendOptions describe_track(TrackId track) const;
  [[nodiscard]] const std::vector<std::string>& get_site_names() const { return site_names_; }

 private:
  [[nodiscard]] const ByteVector* find_state(PeerId peer, Topic topic) const;
  void apply_state(TimePoint now, Topic topic, const ByteVector& value);
  void apply_timing(TimePoint now, const ByteVector& value);
  void update_statuses(TimePoint now, std::vector<StreamStatus> statuses);
  void update_clock(TimePoint now, bool is_stale);
  void report_missing_parent(TimePoint now, std::span<const EdgeStreamDemand> demands);
  void forget_statuses(TimePoint now, std::span<const EdgeStreamDemand> demands);

  Transport& transport_;
  const ParentSelector& parents_;
  SiteId site_;
  Duration deadline_;
  uint32_t clock_id_;
  InputHandler handle_input_;

  PeerId source_ = PeerId::kNone;  // The parent whose state is mirrored.
  TimePoint loss_time_ = kNever;   // Since when source_ has been kNone.
  std::set<Topic> changed_topics_;
  std::optional<PacketEstimate> published_hop_;
  ByteVector catalog_;
  std::map<StreamId, StreamStatus> statuses_;
  std::vector<std::string> site_names_;
};

}  // namespace viewcast
