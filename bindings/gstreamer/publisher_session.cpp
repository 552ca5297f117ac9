#include "publisher_session.h"

#include <algorithm>
#include <utility>

#include "stream_checks.h"
#include "tools/stream_io/frame_layers.h"

namespace viewcast::gstreamer {
namespace {

constexpr std::chrono::microseconds kMonitorInterval{100'000};
// A stall between the readings of the two clocks would shift a capture time by its length.
constexpr int64_t kMaxClockReadUs = 500;
// Fewer misses in a row are a busy machine.
constexpr size_t kMaxMissCount = 8;

Publisher create_publisher(const Properties& properties, size_t layer_count) {
  std::vector<double> utilities;
  for (const std::string& text : split_list(properties.get_text("layer-utilities"))) {
    char* end = nullptr;
    utilities.push_back(g_ascii_strtod(text.c_str(), &end));
    if (*end != 0) throw std::runtime_error("layer-utilities has the entry " + text + ", expected a number");
  }
  if (utilities.empty()) utilities = make_equal_utilities(layer_count);
  if (utilities.size() != layer_count) {
    throw std::runtime_error("layer-utilities needs one entry for each of the " + std::to_string(layer_count) +
                             " pads");
  }
  return {properties.get_connection(), {.layer_utilities = utilities.data(), .layer_count = layer_count}};
}

// In nanoseconds. Negative for a buffer outside its segment.
int64_t get_running_time(GstPad* pad, GstBuffer* buffer) {
  GstSegment segment{};
  if (GstEvent* event = gst_pad_get_sticky_event(pad, GST_EVENT_SEGMENT, 0)) {
    gst_event_copy_segment(event, &segment);
    gst_event_unref(event);
  }
  if (segment.format != GST_FORMAT_TIME || !GST_BUFFER_PTS_IS_VALID(buffer)) {
    throw std::runtime_error(
        "a buffer has no timestamp; set the source's do-timestamp=true and format=time, and max-capture-delay-ms");
  }
  return static_cast<int64_t>(gst_segment_to_running_time(&segment, GST_FORMAT_TIME, GST_BUFFER_PTS(buffer)));
}

EncodedLayer copy_layer(GstPad* pad, GstBuffer* buffer) {
  EncodedLayer layer{std::vector<uint8_t>(gst_buffer_get_size(buffer)),
                     !GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT)};
  if (!layer.payload.empty()) gst_buffer_extract(buffer, 0, layer.payload.data(), layer.payload.size());
  if (layer.is_keyframe) {
    const Owned<GstCaps> caps(gst_pad_get_current_caps(pad));
    check_caps(caps.get());
    layer.is_keyframe = check_keyframe(caps.get(), layer.payload);
  }
  return layer;
}

}  // namespace

PublisherSession::PublisherSession(GstElement* element, std::span<GstPad* const> pads)
    : element_(element),
      properties_(element),
      publisher_(create_publisher(properties_, pads.size())),
      capture_error_us_(int64_t{500} * std::max(0, properties_.get_integer("max-capture-delay-ms") -
                                                       properties_.get_integer("capture-delay-ms"))),
      capture_delay_us_((int64_t{1000} * properties_.get_integer("capture-delay-ms")) + capture_error_us_),
      follows_advice_(properties_.get_integer("follow-advice") != FALSE),
      has_intra_preview_(pads.size() > 1 && properties_.get_integer("intra-preview") != FALSE) {
  for (GstPad* pad : pads) {
    layers_.push_back({Owned<GstPad>(GST_PAD(gst_object_ref(pad)))});
    UpstreamEncoder encoder = find_encoder(pad);
    if (encoder.element) layers_.back().encoder = std::make_unique<EncoderControl>(std::move(encoder.element));
    layers_.back().is_encoder_shared = encoder.is_shared;
  }
  has_encoders_ = std::ranges::all_of(layers_, [](const Layer& layer) { return layer.encoder != nullptr; });
}

void PublisherSession::start_streaming() {
  for (size_t index = 0; index < layers_.size(); ++index) {
    Layer& layer = layers_[index];
    if (follows_advice_ && (!has_encoders_ || !layer.encoder->is_supported())) {
      post_layer_message(index, GST_MESSAGE_WARNING,
                         "advice needs a known encoder with a bit rate before every pad, and is not applied");
    }
    if (!has_encoders_) continue;
    layer.probe_id = gst_pad_add_probe(layer.encoder->get_input_pad(), GST_PAD_PROBE_TYPE_BUFFER, handle_probe,
                                       new Probe{shared_from_this(), index},
                                       [](gpointer probe) { delete static_cast<Probe*>(probe); });
  }
  monitor_thread_ = std::thread(&PublisherSession::monitor_session, this);
}

void PublisherSession::stop_streaming() {
  {
    const Lock lock(mutex_);
    is_stopped_ = true;
  }
  state_changed_.notify_all();
  monitor_thread_.join();
  for (const Layer& layer : layers_) {
    if (layer.probe_id != 0) gst_pad_remove_probe(layer.encoder->get_input_pad(), layer.probe_id);
    if (has_encoders_ && follows_advice_) layer.encoder->restore_settings();
  }
}

void PublisherSession::set_playing(bool is_playing) {
  const Lock lock(mutex_);
  is_playing_ = is_playing;
  // The running time stands still in a pause, so it understates the age of a picture from before.
  if (is_playing && picture_time_us_)
    resume_running_time_ = static_cast<int64_t>(gst_element_get_current_running_time(element_));
  play_time_us_ = publisher_.get_time_us();
  state_changed_.notify_all();
}

GstPadProbeReturn PublisherSession::handle_probe(GstPad* pad, GstPadProbeInfo* info, gpointer data) {
  const auto& [session, layer_index] = *static_cast<Probe*>(data);
  try {
    if (session->prepare_encoder(layer_index, get_running_time(pad, GST_PAD_PROBE_INFO_BUFFER(info))))
      return GST_PAD_PROBE_OK;
  } catch (const std::exception& error) {
    session->post_layer_message(layer_index, GST_MESSAGE_ERROR, error.what());
  }
  return GST_PAD_PROBE_DROP;
}

bool PublisherSession::prepare_encoder(size_t layer_index, int64_t running_time) {
  Layer& layer = layers_[layer_index];
  Lock lock(mutex_);
  // The pipeline plays only after another sink of this encoder has prerolled. A picture that passes in a pause waits in
  // publish_buffer instead, which dates it or drops it.
  if (!wait_for_picture(lock, running_time, !layer.is_encoder_shared)) return !is_stopped_ && running_time >= 0;
  if (!assembler_.expects_layer(running_time, layer_index)) return false;
  const bool is_keyframe = take_keyframe_request(layer_index) || assembler_.resumes_layer(running_time, layer_index) ||
                           (layer_index == 0 && has_intra_preview_);
  if (follows_advice_) {
    layer.encoder->apply_advice(publisher_.get_layer_advice(layer_index), publisher_.get_status().frames_per_second,
                                is_keyframe);
  }
  if (is_keyframe) layer.encoder->force_keyframe();
  return true;
}

bool PublisherSession::wait_for_picture(Lock& lock, int64_t running_time, bool blocks_in_pause) {
  while (true) {
    if (blocks_in_pause) state_changed_.wait(lock, [this] { return is_playing_ || is_stopped_; });
    if (is_stopped_ || !is_playing_) return false;
    if (!assembler_.is_new_picture(running_time)) return true;
    const int64_t now_us = publisher_.get_time_us();
    const GstClockTime clock_time = gst_element_get_current_running_time(element_);
    if (!GST_CLOCK_TIME_IS_VALID(clock_time)) throw std::runtime_error("the pipeline has no clock");
    if (publisher_.get_time_us() > now_us + kMaxClockReadUs) continue;
    const int64_t age_ns = static_cast<int64_t>(clock_time) - running_time;
    if (age_ns < 0) {
      state_changed_.wait_for(lock, std::chrono::nanoseconds(-age_ns));
      continue;
    }
    picture_time_us_ = now_us;
    if (running_time < resume_running_time_) {
      assembler_.add_picture(now_us, running_time, capture_time_us_, 0);
      continue;
    }
    capture_time_us_ = std::max(now_us - (age_ns / 1000) - capture_delay_us_, capture_time_us_ + 1);
    size_t layer_count = layers_.size();
    if (has_encoders_ && follows_advice_)
      layer_count = std::max<size_t>(1, publisher_.get_status().requested_layer_count);
    if (has_encoders_ && !publisher_.select_exposure(capture_time_us_)) layer_count = 0;
    assembler_.add_picture(now_us, running_time, capture_time_us_, layer_count);
  }
}

bool PublisherSession::take_keyframe_request(size_t layer_index) {
  const bool is_chain_broken = assembler_.take_keyframe_request(layer_index);
  return publisher_.take_keyframe_request(layer_index) || is_chain_broken;
}

GstFlowReturn PublisherSession::publish_buffer(size_t layer_index, GstBuffer* buffer) try {
  GstPad* pad = layers_.at(layer_index).pad.get();
  EncodedLayer layer = copy_layer(pad, buffer);
  const int64_t running_time = get_running_time(pad, buffer);
  if (layer.is_keyframe && properties_.get_integer("max-capture-delay-ms") == 0) check_source_timestamps(pad);
  if (running_time < 0) return GST_FLOW_OK;
  Lock lock(mutex_);
  if (!wait_for_picture(lock, running_time, /*blocks_in_pause=*/true)) return GST_FLOW_FLUSHING;
  const int64_t now_us = publisher_.get_time_us();
  assembler_.add_layer(now_us, running_time, layer_index, std::move(layer));
  while (const auto frame = assembler_.take_frame(now_us))
    publish_layers(publisher_, *frame, frame->capture_time_us, 0, capture_error_us_);
  const bool needs_keyframe = !has_encoders_ && take_keyframe_request(layer_index);
  lock.unlock();
  if (needs_keyframe) gst_pad_push_event(pad, create_keyframe_event());
  return GST_FLOW_OK;
} catch (const std::exception& error) {
  post_layer_message(layer_index, GST_MESSAGE_ERROR, error.what());
  return GST_FLOW_ERROR;
}

void PublisherSession::post_layer_message(size_t layer_index, GstMessageType type, const std::string& text) {
  post_message(element_, type, "sink_" + std::to_string(layer_index) + ": " + text);
}

void PublisherSession::monitor_session() {
  WarningReporter connection_reporter;
  WarningReporter delay_reporter;
  bool is_off_air = false;
  const auto wait_for_stop = [this] {
    Lock lock(mutex_);
    return state_changed_.wait_for(lock, kMonitorInterval, [this] { return is_stopped_; });
  };
  while (!wait_for_stop()) {
    connection_reporter.record_state(element_, publisher_.get_connection_error());
    for (size_t index = 0; index < layers_.size(); ++index) check_layer(index);
    const viewcast_publisher_status status = publisher_.get_status();
    const bool is_late = status.publish_delay_us > capture_delay_us_ + FrameAssembler::kMaxWaitUs;
    delay_reporter.record_state(
        element_, is_late ? "the pipeline delays frames by over 150 ms; turn off the encoders' lookahead" : nullptr);
    if (std::exchange(is_off_air, status.is_off_air) == status.is_off_air) continue;
    GstStructure* tally =
        gst_structure_new("viewcast-tally", "off-air", G_TYPE_BOOLEAN, static_cast<gboolean>(is_off_air), nullptr);
    gst_element_post_message(element_, gst_message_new_element(GST_OBJECT(element_), tally));
  }
}

void PublisherSession::check_layer(size_t layer_index) {
  const int timeout_ms = properties_.get_integer("stall-timeout-ms");
  Lock lock(mutex_);
  const int64_t now_us = publisher_.get_time_us();
  int64_t stall_time_us = assembler_.get_stall_time_us(now_us, layer_index);
  if (layer_index == 0 && !GST_PAD_IS_EOS(layers_[0].pad.get()))
    stall_time_us = std::max(stall_time_us, now_us - picture_time_us_.value_or(now_us));
  stall_time_us = is_playing_ ? std::min(stall_time_us, now_us - play_time_us_) : 0;
  const bool is_missing = assembler_.get_miss_count(layer_index) > kMaxMissCount;
  lock.unlock();
  Layer& layer = layers_[layer_index];
  if (!std::exchange(layer.is_missing, is_missing) && is_missing) {
    post_layer_message(layer_index, GST_MESSAGE_WARNING,
                       "frames are published without this layer, because its pictures are late or have other "
                       "timestamps than the other pads'");
  }
  // Each check adds at most kMonitorInterval, so the time for which the whole process was suspended does not count.
  layer.stall_time_us = std::min<int64_t>(stall_time_us, layer.stall_time_us + kMonitorInterval.count());
  if (!std::exchange(layer.is_stalled, layer.stall_time_us / 1000 > timeout_ms) && layer.is_stalled) {
    post_layer_message(layer_index, GST_MESSAGE_ERROR,
                       "the pad has stalled for stall-timeout-ms = " + std::to_string(timeout_ms));
  }
}

}  // namespace viewcast::gstreamer
