// A viewer's logic, for any transport: gateway choice and failover, the view protocol, ranking and playout. It has no
// clock, thread or exception, so the native library and the browser run the same code.
//
// The host reports sessions, messages and complete frames, and calls advance after any input (set_* and poll_event
// too) and at the time that advance returned. The application calls poll_event at get_next_poll_time, until it returns
// nothing. Only advance sends. Gateways must send something at least every get_heartbeat_interval.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "core/base/frame_info.h"
#include "core/playout/playout_types.h"
#include "core/view/ranker.h"
#include "core/wire/topic.h"

namespace viewcast {

// The host's sessions with the gateways of the viewer's site.
class GatewayChannel {
 public:
  virtual ~GatewayChannel() = default;
  // Reliable; only the newest value of a topic matters.
  virtual void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) = 0;
  virtual void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) = 0;
  // When anything last arrived from the gateway.
  [[nodiscard]] virtual TimePoint get_last_receive_time(PeerId gateway) const = 0;
};

struct ViewerConfig {
  // Translated capture times of this site's streams have no error from path asymmetry. May be kNone.
  SiteId site = SiteId::kNone;
  // An instant that waits for a straggler is released this much, plus the measured delay of polls, before its deadline.
  Duration wakeup_margin = 1ms;
  // The frames' capture times are too early by a delay that their clock errors omit, and that differs between gateways.
  bool has_early_capture_times = false;
  std::optional<SyncScope> sync_scope;  // Empty selects the space's default.
  // From capture to delivery. 0, or a value above the space's deadline, selects the space's.
  Duration deadline{};
  // Whether a frame may hold only its first layers. Otherwise it holds all of them, or its stream is refused.
  bool accepts_partial_frames = false;
  std::string site_name;  // Of `site`. No gateway can supply it while that site is down.
};

// Why a server that is not down refuses the viewer.
struct ServerRefusal {
  bool is_full = false;  // Streams then have the reason kBandwidth.
  RefusalDetail detail;  // It may have no cause.

  bool operator==(const ServerRefusal&) const = default;
};

class ViewerCore {
 public:
  ViewerCore(const ViewerConfig& config, std::unique_ptr<Ranker> ranker, GatewayChannel& channel);
  ~ViewerCore();

  void add_gateway(TimePoint now, PeerId gateway, uint16_t gateway_index);
  void remove_gateway(TimePoint now, PeerId gateway);
  void receive_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan message);
  // Optional: the first packet of a frame has arrived, so its instant should wait for it.
  void record_frame_start(const FrameInfo& info);
  // `bytes` is the whole frame, envelope included, and stays valid while `owner` lives. info.capture_time is on the
  // clock of `now`. Duplicates are ignored.
  void receive_frame(TimePoint now, const FrameInfo& info, ByteSpan bytes, std::shared_ptr<const void> owner);
  // For a host whose clock has stood still, as in a suspension: no frame captured before `now` is delivered.
  void discard_frames(TimePoint now);
  // For a host whose servers close the session of a viewer without access. While `is_denied` holds and no gateway
  // answers, streams are refused with kNotPermitted instead of kSiteDown.
  void set_access_denied(bool is_denied);
  // While an overloaded gateway defers the handshake and no other is active, streams are refused with kCpuFull.
  void set_handshake_deferred(bool is_deferred);
  // Also true while a standby states that for its active sibling. As of the last advance.
  [[nodiscard]] bool is_handshake_deferred() const;
  // While no responsive gateway is active, streams are refused with `refusal` instead of kSiteDown.
  void set_server_refusal(const std::optional<ServerRefusal>& refusal);
  // For a host that stalls: a view that has not taken effect is refused `margin` before its limit of 500 ms.
  void set_view_margin(Duration margin);
  // Returns the time of the next call.
  TimePoint advance(TimePoint now);

  // Returns an error message, or nothing on success. The same holds for set_viewpoint and set_layout.
  [[nodiscard]] std::optional<std::string> set_ranking(TimePoint now, std::span<const std::string> stream_names);
  // The orientation need not be normalized.
  [[nodiscard]] std::optional<std::string> set_viewpoint(TimePoint now, const Viewpoint& viewpoint);
  // Replaces the layout that the gateway provides, from now on.
  [[nodiscard]] std::optional<std::string> set_layout(TimePoint now, const SpaceLayout& layout);
  // A viewpoint's ranking omits these sites, and their dancers occlude nobody.
  [[nodiscard]] std::optional<std::string> set_hidden_sites(TimePoint now, std::span<const std::string> site_names);
  // Requests and delivers at most max_layer_count layers of the stream, in every view from now on; 0 removes the limit.
  // Requires accepts_partial_frames.
  [[nodiscard]] std::optional<std::string> set_layer_limit(TimePoint now, std::string_view stream_name,
                                                           size_t max_layer_count);
  // Requests a key frame of one layer of a ranked stream until one is delivered.
  [[nodiscard]] std::optional<std::string> request_keyframe(std::string_view stream_name, size_t layer_index);

  // Asks the gateways for their layout, as set_viewpoint also does.
  void request_layout();

  std::optional<ViewerEvent> poll_event(TimePoint now);
  // An instant may end a view change or break a decoder's chain, and the gateway must learn of both. While this is
  // false, poll_event needs no advance after it.
  [[nodiscard]] bool has_message_to_send() const;
  // Not later than `now` if a poll is due.
  [[nodiscard]] TimePoint get_next_poll_time(TimePoint now);

  // "SITE/INDEX" of a stream in the last event or in the layout.
  [[nodiscard]] std::string get_stream_name(StreamId stream) const;
  // Empty for SiteId::kNone, and for a site that no ranking, layout or status has named.
  [[nodiscard]] std::string get_site_name(SiteId site) const;
  // Such as "no gateway of nyc can be reached"; empty for RefusalCause::kNone.
  [[nodiscard]] std::string format_refusal_detail(const RefusalDetail& detail) const;
  [[nodiscard]] const SpaceLayout& get_layout() const;
  [[nodiscard]] Duration get_deadline() const;
  [[nodiscard]] const PlayoutStatistics& get_statistics() const;
  // PeerId::kNone while no responsive gateway claims to be active.
  [[nodiscard]] PeerId get_active_gateway() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
