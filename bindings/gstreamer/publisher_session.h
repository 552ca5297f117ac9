// The state of viewcastsink from PAUSED to READY: a publisher, and the encoders that it steers.
//
// If every pad has an encoder upstream, the session probes the encoders' inputs. There it selects the exposures for the
// space's ticks, drops the pictures of layers that nobody requests, and applies advice and key-frame requests to the
// very next picture. Otherwise it publishes every picture, and sends key-frame requests upstream.
#pragma once

#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "encoder_control.h"
#include "frame_assembler.h"

namespace viewcast::gstreamer {

// Any thread may call any method.
class PublisherSession : public std::enable_shared_from_this<PublisherSession> {
 public:
  // `pads` are by layer. Throws std::exception for an invalid property.
  PublisherSession(GstElement* element, std::span<GstPad* const> pads);

  // Each probe keeps the session alive until stop_streaming. The last probe may destroy the session under its pad's
  // lock, so no destructor may call an encoder.
  void start_streaming();
  void stop_streaming();
  // Buffers wait while the element is paused.
  void set_playing(bool is_playing);
  // Does not take ownership of `buffer`.
  GstFlowReturn publish_buffer(size_t layer_index, GstBuffer* buffer);

 private:
  struct Layer {
    Owned<GstPad> pad;
    std::unique_ptr<EncoderControl> encoder;
    bool is_encoder_shared = false;
    gulong probe_id = 0;
    int64_t stall_time_us = 0;  // As of the monitor thread's last check.
    // What the monitor thread last reported.
    bool is_missing = false;
    bool is_stalled = false;
  };
  struct Probe {
    std::shared_ptr<PublisherSession> session;
    size_t layer_index;
  };
  using Lock = std::unique_lock<std::mutex>;

  static GstPadProbeReturn handle_probe(GstPad* pad, GstPadProbeInfo* info, gpointer data);
  // Returns whether the layer's encoder should get the picture.
  bool prepare_encoder(size_t layer_index, int64_t running_time);
  // Waits for running_time on the pipeline's clock, and adds the picture if it is new. Returns false after a stop,
  // and in a pause unless blocks_in_pause.
  bool wait_for_picture(Lock& lock, int64_t running_time, bool blocks_in_pause);
  bool take_keyframe_request(size_t layer_index);
  void post_layer_message(size_t layer_index, GstMessageType type, const std::string& text);
  void monitor_session();
  void check_layer(size_t layer_index);

  GstElement* element_;
  Properties properties_;
  Publisher publisher_;
  int64_t capture_error_us_;
  int64_t capture_delay_us_;  // The middle of the declared range.
  bool follows_advice_;
  bool has_intra_preview_;
  std::vector<Layer> layers_;
  bool has_encoders_ = false;
  std::thread monitor_thread_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable state_changed_;
  FrameAssembler assembler_;
  int64_t capture_time_us_ = 0;             // Of the newest picture.
  int64_t play_time_us_ = 0;                // When is_playing_ last changed.
  std::optional<int64_t> picture_time_us_;  // When the newest picture arrived.
  int64_t resume_running_time_ = 0;         // Earlier pictures are from before the last pause.
  bool is_playing_ = false;
  bool is_stopped_ = false;
};

}  // namespace viewcast::gstreamer
