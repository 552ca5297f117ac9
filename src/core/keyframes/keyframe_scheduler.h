// Decides when the site's cameras make key frames. No other part of a gateway delays a request.
//
// A key frame has three costs, in frames times 1 / rank times utility:
// - the price of its extra bytes on the known edges of its tree;
// - a share of the value of all viewers that already show the track, since it is blurred or may arrive late;
// - the chains that break if the source's uplink or a link cannot send everything in time. The scheduler forecasts
//   this from the real send queue and the next frames of every camera, with their periodic key frames.
//
// The camera is asked once the KeyframeDemand outweighs their sum. A requested key frame restarts the camera's
// interval, so one that finds a free tick also keeps the periodic ones apart. See journal/key-frame-scheduler.md.
//
// A site can be refused a track for the size of its past key frames. Only a new one shows whether that size still
// holds, so one camera at a time is then asked, at growing intervals, if the forecast has room for it.
#pragma once

#include <map>

#include "core/forwarding/camera_service.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/keyframes/keyframe_policy.h"

namespace viewcast {

class KeyframeScheduler {
 public:
  KeyframeScheduler(GatewayContext& context, const NeighborTable& neighbors, CameraService& cameras)
      : context_(context), neighbors_(neighbors), cameras_(cameras) {}

  // Call it for each frame of the site's cameras as soon as it starts to arrive.
  void record_frame(const FrameInfo& info);
  // Call it at least once per frame period, and when a demand begins.
  void request_keyframes(TimePoint now, const std::map<TrackId, KeyframeDemand>& demands);

 private:
  struct Track {
    FrameInfo newest{.capture_time = kDistantPast};
    uint32_t delta_frame_size = 0;
    std::optional<uint32_t> keyframe_number;
    uint32_t keyframe_interval = 0;  // Before the last key frame that was not requested; 0 if there was none.
    std::optional<uint32_t> request_frame_number;  // The newest frame when the camera was asked, until it answers.
    TimePoint repeat_time = kDistantPast;
    TimePoint keyframe_time = kDistantPast;  // Of the last key frame, or of a later probe of their size.
    Duration size_probe_interval{};          // 0 unless the size of the key frames keeps a site refused.

    // The frames that precede the camera's own next key frame, unless that is unknown or overdue.
    [[nodiscard]] std::optional<uint32_t> count_frames_before_keyframe() const;
  };
  // One edge of an own track.
  struct Copy {
    TrackId track;
    PeerId peer = PeerId::kNone;
    Duration departure_delay{};  // From capture until the last byte must have left.
    BitRate capacity;            // Of the uplink or the link, whichever is less.
    double wire_overhead = 1;
    TrackDescriptor descriptor;
    bool awaits_keyframe = false;
  };
  struct Queues {
    SendForecast uplink;
    std::map<PeerId, SendForecast> links;
    double link_late_byte_count = 0;  // The sum over all links of the site.

    // The queues after the addition of `jobs`. Its `links` are only those that the jobs use.
    [[nodiscard]] Queues forecast_addition(std::vector<SendJob> jobs) const;
    void apply_addition(Queues addition);
    [[nodiscard]] double get_late_byte_count() const;
  };
  // The forecast with the requests so far.
  struct Load {
    TimePoint time;
    Queues queues;
    std::vector<Copy> copies;
    std::map<TrackId, Queues> request_forecasts;  // The results of forecast_request since `queues` last changed.
    double value_per_byte = 0;                    // The mean over the inter-coded copies.
  };

  [[nodiscard]] Load measure_load(TimePoint now) const;
  void append_jobs(const Load& load, const Copy& copy, bool is_requested, std::vector<SendJob>& jobs) const;
  [[nodiscard]] double get_tree_cost(TrackId track) const;
  const Queues& forecast_request(Load& load, TrackId track) const;
  [[nodiscard]] bool is_refused_for_keyframe_size(TrackId track) const;
  void probe_keyframe_sizes(TimePoint now);
  void request_from_camera(TimePoint now, TrackId id, bool is_optional);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  CameraService& cameras_;
  std::map<TrackId, Track> tracks_;
  std::optional<Load> load_;
  TimePoint next_probe_time_ = kDistantPast;
  TimePoint next_forecast_time_ = kDistantPast;
};

}  // namespace viewcast
