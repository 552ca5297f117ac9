// Applies a layer's advice to the properties of the GStreamer encoder that feeds it.
//
// The rate and the rate-control buffer that the user configured are ceilings. An encoder makes no frame larger than its
// buffer, so the buffer is set to the advised key-frame size. The rate is also held to one advised frame per period.
#pragma once

#include "element_support.h"

namespace viewcast::gstreamer {

// An upstream force-key-unit event for the next picture.
GstEvent* create_keyframe_event();

struct UpstreamEncoder {
  Owned<GstElement> element;  // Null if there is none.
  bool is_shared = false;     // Whether its output also goes to another branch, as behind a tee.
};

// The nearest video encoder upstream of `pad`, through elements with one sink pad.
UpstreamEncoder find_encoder(GstPad* pad);

struct EncoderTraits;

class EncoderControl {
 public:
  explicit EncoderControl(Owned<GstElement> encoder);

  // Whether the encoder's properties are known. Otherwise apply_advice does nothing.
  [[nodiscard]] bool is_supported() const { return traits_ != nullptr; }
  [[nodiscard]] GstPad* get_input_pad() const;
  // Call these just before the encoder gets a picture. frames_per_second is that of the space.
  void apply_advice(const viewcast_layer_advice& advice, double frames_per_second, bool is_keyframe);
  void force_keyframe();
  // Writes the configured values back, so that they are the ceilings of the next start too.
  void restore_settings();

 private:
  struct Settings {
    double bits_per_second = 0;
    double buffer_bits = 0;  // 0 if the encoder chooses it.
  };

  void write_settings(const Settings& settings);

  Owned<GstElement> encoder_;
  const EncoderTraits* traits_;
  Settings configured_;
  Settings current_;
  int frames_since_change_ = 0;
};

}  // namespace viewcast::gstreamer
