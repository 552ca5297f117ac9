// A LastHop between scripted cameras and real BrowserViewers on modelled links, in steps of 1 ms.
#pragma once

#include <gtest/gtest.h>

#include "core/browser_viewer/browser_viewer.h"
#include "core/last_hop/last_hop.h"
#include "core/last_hop/modelled_link.h"
#include "core/wire/client_messages.h"

namespace viewcast {

inline const SiteId kSite = make_site_id("nyc");
inline constexpr Duration kPeriod = 66ms;
inline constexpr uint32_t kClockId = 7;

struct CameraOptions {
  std::vector<size_t> layer_sizes{1250, 5000};
  Duration delay = 20ms;     // From capture to the LastHop.
  size_t keyframe_size = 0;  // Unless 0, the last layer is inter-coded, with one key frame in 30 or on request.
  bool is_private = false;
  bool answers_requests = true;  // For key frames.
};

struct ShowOptions {
  std::vector<CameraOptions> cameras = std::vector<CameraOptions>(4);
  size_t audio_track_count = 0;  // Each has 50 messages a second.
  std::optional<std::string> first_audio_track_name;
  size_t audio_size = 160;
  Duration audio_delay = 20ms;
  Duration deadline = 300ms;
  LastHopConfig config{.site_name = "nyc"};
};

// What a viewer's application got since Show::reset_counts.
struct ViewerCounts {
  std::map<uint16_t, std::array<int, kMaxLayerCount>> frames;  // By camera and layer.
  int instant_count = 0;
  int stream_set_change_count = 0;  // Instants whose streams differ from the previous one's.
  int out_of_order_count = 0;       // Instants that were captured no later than the previous one.
  int audio_count = 0;
  // Sequence numbers missing between two deliveries. Unlike the counts above, these exclude what is still in flight.
  uint64_t skipped_audio_count = 0;
  std::map<uint16_t, uint64_t> skipped_frame_counts;  // By camera.
  int message_count = 0;
  int acknowledgment_count = 0;
  size_t received_size = 0;
  Duration max_latency{};
  Duration max_gap{};
};

class ShowViewer final : BrowserSockets {
 public:
  ShowViewer(PeerId session, LinkOptions link, const ViewerConfig& config)
      : id(session), link_(std::move(link)), browser_(config, create_ranker("contribution"), *this) {}

  void set_ranking(const std::vector<uint16_t>& camera_indexes);
  // Ends is_standby.
  void activate_socket();
  // Replaces the session and its socket, as a move to another edge does.
  void reconnect(LastHop& last_hop, PeerId session, LinkOptions link);
  void advance(Duration time, LastHop& last_hop);
  void send_message(Duration time, const StreamMessage& message);
  // kNone unless the stream is refused, or its newest frame lacks a layer.
  [[nodiscard]] RefusalCause get_cause(uint16_t camera_index) const;

  PeerId id;
  bool is_listening = false;
  bool is_standby = false;
  ViewerCounts counts;
  std::optional<std::string> error;
  bool is_asked_to_move = false;
  std::set<RefusalReason> refusal_reasons;  // Of all streams, since the start.

 private:
  void send_message(PeerId /*socket*/, ByteSpan message) override;
  void on_hello(PeerId /*socket*/, const StreamHello& /*hello*/) override {}
  void on_move_request(PeerId /*socket*/, const StreamHello& /*hello*/) override { is_asked_to_move = true; }
  // Returns how many sequence numbers lie between `sequence` and the previous one of `name`.
  uint64_t record_sequence(const std::string& name, uint64_t sequence);
  void record_event(TimePoint now, const ViewerEvent& event);

  ModelledLink link_;
  BrowserViewer browser_;
  bool is_open_ = false;
  bool has_subscribed_ = false;
  Duration time_{};
  TimePoint next_time_ = kDistantPast;
  std::optional<std::vector<std::string>> pending_ranking_;
  std::vector<StreamId> last_streams_;
  std::map<std::string, uint64_t> last_sequences_;  // By the name of the stream or the track.
  std::optional<TimePoint> last_instant_time_;
  TimePoint last_capture_time_ = kDistantPast;
  std::map<uint16_t, RefusalCause> causes_;
};

class Show {
 public:
  explicit Show(ShowOptions show_options = {});

  // The viewer ranks all cameras in order, and subscribes to all audio.
  ShowViewer& add_viewer(LinkOptions link = {}, const ViewerConfig& config = {.accepts_partial_frames = true},
                         ViewerSessionConfig session = {});
  void run_for(Duration duration);
  void reset_counts();
  // Runs for `warmup_time`, and then counts for `duration`.
  void measure(Duration warmup_time, Duration duration);
  void send_input(const LastHopInput& input) { last_hop.receive_input(get_time(), input); }
  [[nodiscard]] TimePoint get_time() const { return TimePoint(time_); }
  [[nodiscard]] StreamStatus make_status(uint16_t camera_index) const;

  ShowOptions options;
  LastHop last_hop;
  std::vector<std::unique_ptr<ShowViewer>> viewers;
  AudienceDemand demand;
  int keyframe_request_count = 0;

 private:
  void publish_frames();
  void publish_audio();

  Duration time_ = 1s;
  std::set<uint16_t> keyframe_cameras_;
};

}  // namespace viewcast
