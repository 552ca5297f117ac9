// The parent's side of edges, in a gateway or in another edge. It decides which edges it feeds and which of their
// layers fit, forwards those frames, and reports each requested stream's status.
//
// An edge is fed while it selects this parent, is reachable, and has one of FeedState::max_child_count slots. It keeps
// its slot for as long as that holds. As many draining edges have slots in addition, so that their successors can
// start. Layer 0 of all streams is admitted before any upper layer.
#pragma once

#include <array>
#include <map>

#include "core/link/transport.h"
#include "core/wire/edge_messages.h"

namespace viewcast {

// By stream and layer, as in EdgeStreamDemand. A layer that is not requested has the weight 0.
using LayerWeights = std::array<float, kMaxLayerCount>;
using StreamWeights = std::map<StreamId, LayerWeights>;

// The parts of the uplink that frames for edges may use. All rates are on the wire.
struct FeedUplink {
  BitRate capacity;
  BitRate idle_rate;      // For any layer.
  BitRate reserved_rate;  // Layer 0 may use this much even if idle_rate is less.
};

struct FeedState {
  EdgeOffer offer;  // A child gets is_available only if it has a slot, or can get one.
  bool accepts_new_children = true;
  bool is_serving = false;  // Otherwise the children's demands are only stored.
  size_t max_child_count = 0;
};

class FeedSource {
 public:
  virtual ~FeedSource() = default;
  // As for a viewer that accepts partial frames and has an ample last hop.
  [[nodiscard]] virtual StreamStatus get_stream_status(TimePoint now, PeerId child, StreamId stream) const = 0;
  [[nodiscard]] virtual std::vector<std::string> list_site_names(const std::vector<StreamStatus>& statuses) const = 0;
  [[nodiscard]] virtual bool may_send(PeerId child, const FrameInfo& info) const = 0;
  [[nodiscard]] virtual FeedUplink measure_uplink() const = 0;
};

class EdgeFeed {
 public:
  EdgeFeed(Transport& transport, const Identity& identity, const FeedSource& source)
      : transport_(transport), site_(identity.get_site_id()), site_name_(identity.site_name), source_(source) {}

  void add_child(PeerId peer, const Identity& identity);
  void remove_child(PeerId peer);
  // These two return false if the message is malformed.
  bool receive_demand(PeerId peer, ByteSpan bytes);
  bool receive_loads(PeerId peer, ByteSpan bytes);
  // Call it as soon as a frame starts to arrive.
  void forward_frame(TimePoint now, const FramePointer& frame);
  void mark_statuses_changed() { are_statuses_stale_ = true; }

  // Assigns the slots and sends the offers. Returns whether the demand may have changed.
  bool update_children(TimePoint now, const FeedState& state);
  // Admits layers and sends statuses. Returns the time of the next call of both functions.
  TimePoint update_tracks(TimePoint now);

  // Of the children that are fed. Both may change only when update_children returns true.
  [[nodiscard]] StreamWeights sum_demand() const { return sum_weights(/*includes_refused=*/true); }
  // Without the layers that do not fit the way to their child, or that update_tracks has not yet examined.
  [[nodiscard]] StreamWeights sum_admitted_demand() const { return sum_weights(/*includes_refused=*/false); }
  // Of the fed children and the edges below them. At most EdgeLoads::kMaxEdgeCount.
  [[nodiscard]] std::vector<EdgeLoad> list_loads(bool is_origin) const;
  [[nodiscard]] bool is_fed(PeerId peer) const;
  [[nodiscard]] bool is_sent(PeerId peer, TrackId track) const;
  [[nodiscard]] std::vector<TrackId> list_sent_tracks(PeerId peer) const;
  // The capture time of the newest frame for `peer` whose sent layers were all key frames, or kDistantPast.
  // Requires is_sent for a layer of `stream`.
  [[nodiscard]] TimePoint get_joint_keyframe_time(PeerId peer, StreamId stream) const;
  [[nodiscard]] size_t count_fed_children() const;
  // The part of FeedUplink::reserved_rate that is in use.
  [[nodiscard]] BitRate get_used_reserved_rate() const { return used_reserved_rate_; }
  // What the fed children take of the uplink, with layer 0 and with all layers.
  [[nodiscard]] BitRate get_base_rate() const { return base_rate_; }
  [[nodiscard]] BitRate get_total_rate() const { return total_rate_; }

 private:
  struct Stream {
    std::vector<float> weights;
    StreamStatus source_status;
    uint8_t sent_layer_count = 0;
    uint8_t admitted_layer_count = 0;  // It includes the layers that only the source refuses.
    RefusalDetail refusal;             // Of the layers from sent_layer_count on, if they do not fit.
    std::array<std::optional<uint32_t>, kMaxLayerCount> keyframe_numbers;  // Of each layer's newest key frame.
    TimePoint joint_keyframe_time = kDistantPast;
  };
  struct Child {
    Identity identity;
    bool is_selected = false;
    bool is_draining = false;
    bool has_slot = false;
    Duration deadline{};
    std::map<StreamId, Stream> streams;
    float max_weight = 0;
    std::vector<EdgeLoad> loads;
    EdgeOffer sent_offer;
    std::vector<StreamStatus> sent_statuses;
    TimePoint status_time = kDistantPast;
  };

  [[nodiscard]] StreamWeights sum_weights(bool includes_refused) const;
  [[nodiscard]] static std::vector<AudienceStream> list_audience_streams(const Child& child, bool is_origin);
  void release_streams(PeerId peer, Child& child);
  void admit_layers(TimePoint now);
  void set_sent_layer_count(TimePoint now, PeerId peer, const Child& child, Stream& stream, uint8_t layer_count);
  void send_frame(TimePoint now, PeerId peer, const Child& child, const Stream& stream, const FramePointer& frame);
  void send_statuses(TimePoint now, PeerId peer, Child& child);

  Transport& transport_;
  SiteId site_;
  std::string site_name_;
  const FeedSource& source_;
  std::map<PeerId, Child> children_;
  bool is_serving_ = false;
  bool has_new_demand_ = false;  // This and has_new_admission_ count from update_children.
  bool has_new_admission_ = false;
  bool are_statuses_stale_ = false;
  TimePoint update_time_ = kDistantPast;
  BitRate used_reserved_rate_;
  BitRate base_rate_;
  BitRate total_rate_;
  bool is_uplink_shared_ = false;  // With the studios, whose frames go first.
  bool exceeds_reserved_rate_ = false;
};

}  // namespace viewcast
