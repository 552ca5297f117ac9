// What viewcastsink and viewcastsrc share.
#pragma once

#include <gst/gst.h>

#include <memory>
#include <string>
#include <vector>
#include <viewcast/viewcast.hpp>

namespace viewcast::gstreamer {

GType register_sink_type();
GType register_source_type();

// Each buffer of these formats is one picture, and a key frame needs nothing from the caps.
inline constexpr const char* kSupportedCaps =
    "video/x-h264, stream-format=byte-stream, alignment=au; video/x-h265, stream-format=byte-stream, alignment=au; "
    "video/x-vp9, alignment=super-frame; video/x-av1, stream-format=obu-stream, alignment=tu";

struct Release {
  void operator()(gpointer object) const { gst_object_unref(object); }
  void operator()(GstCaps* caps) const { gst_caps_unref(caps); }
  void operator()(gchar* text) const { g_free(text); }
};
template <typename T>
using Owned = std::unique_ptr<T, Release>;

// Splits at commas and spaces.
std::vector<std::string> split_list(std::string text);

// Posts an error or a warning on the pipeline's bus.
void post_message(GstElement* element, GstMessageType type, const std::string& text);

// Stores the values of an element's properties, for any thread.
class Properties {
 public:
  // Adds "gateways", "credential" and `specifications` to the class.
  static void install_properties(GObjectClass* object_class, std::vector<GParamSpec*> specifications);

  explicit Properties(gpointer element) : element_(element) {}

  [[nodiscard]] std::string get_text(const char* name) const;
  // Of an integer or boolean property.
  [[nodiscard]] int get_integer(const char* name) const;
  [[nodiscard]] ConnectionOptions get_connection() const;

 private:
  gpointer element_;
};

// Posts a warning once it has lasted a second.
class WarningReporter {
 public:
  // `error` is null while nothing is wrong.
  void record_state(GstElement* element, const char* error);

 private:
  std::string error_;
  int64_t report_time_us_ = INT64_MAX;
};

}  // namespace viewcast::gstreamer
