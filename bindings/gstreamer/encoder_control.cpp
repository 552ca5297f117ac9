#include "encoder_control.h"

#include <gst/video/video.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace viewcast::gstreamer {

struct EncoderTraits {
  const char* factory_pattern;
  const char* rate_property;
  double bits_per_rate_unit;
  const char* buffer_property;
  bool is_buffer_in_milliseconds;    // Otherwise it is in kilobits.
  bool restarts_on_change;           // Each change then costs a key frame.
  bool measures_frame_rate = false;  // From the timestamps.
};

namespace {

constexpr std::array kEncoderTraits = {
    EncoderTraits{"x264enc", "bitrate", 1000, "vbv-buf-capacity", true, false},
    EncoderTraits{"x265enc", "bitrate", 1000, nullptr, false, true},
    EncoderTraits{"vp9enc", "target-bitrate", 1, "buffer-size", true, false, true},
    EncoderTraits{"av1enc", "target-bitrate", 1000, "buf-sz", true, false},
    EncoderTraits{"nv*h26?enc", "bitrate", 1000, "vbv-buffer-size", false, true},
    EncoderTraits{"vah26*enc", "bitrate", 1000, "cpb-size", false, true},
};

const EncoderTraits* find_traits(GstElement* encoder) {
  GstElementFactory* factory = gst_element_get_factory(encoder);
  for (const EncoderTraits& traits : kEncoderTraits) {
    if (factory == nullptr || g_pattern_match_simple(traits.factory_pattern, GST_OBJECT_NAME(factory)) == FALSE)
      continue;
    // NVIDIA's encoders for Jetson match by name, and have other properties and units.
    if (traits.buffer_property == nullptr ||
        g_object_class_find_property(G_OBJECT_GET_CLASS(encoder), traits.buffer_property) != nullptr)
      return &traits;
  }
  return nullptr;
}

// A limit of 0 is no limit.
double combine_limits(double first, double second) {
  return first == 0 || second == 0 ? first + second : std::min(first, second);
}

// 0 if the caps state none.
double get_frame_rate(GstPad* pad) {
  const Owned<GstCaps> caps(gst_pad_get_current_caps(pad));
  int numerator = 0;
  int denominator = 1;
  if (caps) gst_structure_get_fraction(gst_caps_get_structure(caps.get(), 0), "framerate", &numerator, &denominator);
  return static_cast<double>(numerator) / denominator;
}

}  // namespace

GstEvent* create_keyframe_event() {
  return gst_video_event_new_upstream_force_key_unit(GST_CLOCK_TIME_NONE, /*all_headers=*/TRUE, 0);
}

UpstreamEncoder find_encoder(GstPad* pad) {
  bool is_shared = false;
  for (Owned<GstPad> peer(gst_pad_get_peer(pad)); peer;) {
    Owned<GstElement> element(gst_pad_get_parent_element(peer.get()));
    if (element && GST_IS_VIDEO_ENCODER(element.get())) return {std::move(element), is_shared};
    is_shared |= element && element->numsrcpads > 1;
    const Owned<GstPad> input(gst_pad_get_single_internal_link(peer.get()));
    peer.reset(input ? gst_pad_get_peer(input.get()) : nullptr);
  }
  return {};
}

EncoderControl::EncoderControl(Owned<GstElement> encoder)
    : encoder_(std::move(encoder)), traits_(find_traits(encoder_.get())) {
  if (traits_ == nullptr) return;
  const Properties properties(encoder_.get());
  configured_.bits_per_second = properties.get_integer(traits_->rate_property) * traits_->bits_per_rate_unit;
  if (traits_->buffer_property != nullptr) {
    configured_.buffer_bits = properties.get_integer(traits_->buffer_property) *
                              (traits_->is_buffer_in_milliseconds ? configured_.bits_per_second / 1000 : 1000);
  }
  if (configured_.bits_per_second == 0) traits_ = nullptr;
  current_ = configured_;
}

void EncoderControl::restore_settings() {
  if (is_supported()) write_settings(configured_);
}

GstPad* EncoderControl::get_input_pad() const {
  return GST_VIDEO_ENCODER_SINK_PAD(encoder_.get());
}

void EncoderControl::force_keyframe() {
  gst_pad_send_event(GST_VIDEO_ENCODER_SRC_PAD(encoder_.get()), create_keyframe_event());
}

void EncoderControl::apply_advice(const viewcast_layer_advice& advice, double frames_per_second, bool is_keyframe) {
  if (!is_supported()) return;
  const double caps_rate = get_frame_rate(get_input_pad());
  const double selected_rate = combine_limits(caps_rate, frames_per_second);
  // Most encoders divide their rate by the frame rate of the caps, although they get only the selected exposures.
  const double assumed_rate = caps_rate > 0 && !traits_->measures_frame_rate ? caps_rate : selected_rate;
  const double keyframe_bits = 8.0 * static_cast<double>(advice.max_keyframe_size);
  const double mean_frame_bits = static_cast<double>(advice.target_bits_per_second) / selected_rate;
  const double frame_bits =
      combine_limits(mean_frame_bits, combine_limits(8.0 * static_cast<double>(advice.max_frame_size), keyframe_bits));
  Settings settings{combine_limits(configured_.bits_per_second, frame_bits * assumed_rate)};
  if (traits_->buffer_property != nullptr) {
    settings.buffer_bits =
        combine_limits(configured_.buffer_bits * settings.bits_per_second / configured_.bits_per_second, keyframe_bits);
  }

  // A change that costs a key frame of its own is made at most once a second, and only if it is large.
  const bool is_free = is_keyframe || !traits_->restarts_on_change;
  const double change = std::max(std::abs(std::log(settings.bits_per_second / current_.bits_per_second)),
                                 std::abs(std::log((settings.buffer_bits + 1) / (current_.buffer_bits + 1))));
  ++frames_since_change_;
  if (is_free ? change > 0.02 : change > 0.2 && frames_since_change_ > frames_per_second) write_settings(settings);
}

void EncoderControl::write_settings(const Settings& settings) {
  const auto write_property = [this](const char* name, double number) {
    GParamSpec* specification = g_object_class_find_property(G_OBJECT_GET_CLASS(encoder_.get()), name);
    GValue source = G_VALUE_INIT;
    GValue value = G_VALUE_INIT;
    g_value_set_double(g_value_init(&source, G_TYPE_DOUBLE), std::round(number));
    g_param_value_convert(specification, &source, g_value_init(&value, specification->value_type), FALSE);  // Clamps.
    g_object_set_property(G_OBJECT(encoder_.get()), name, &value);
  };
  write_property(traits_->rate_property, settings.bits_per_second / traits_->bits_per_rate_unit);
  if (traits_->buffer_property != nullptr) {
    write_property(
        traits_->buffer_property,
        settings.buffer_bits / (traits_->is_buffer_in_milliseconds ? settings.bits_per_second / 1000 : 1000));
  }
  current_ = settings;
  frames_since_change_ = 0;
}

}  // namespace viewcast::gstreamer
