// viewcastsrc: a live source of the best layer, of the best-ranked stream, that one decoder can continue with.
#include <gst/base/gstpushsrc.h>

#include <atomic>
#include <utility>

#include "codec_detection.h"
#include "element_support.h"
#include "tools/stream_io/stream_selector.h"

namespace viewcast::gstreamer {
namespace {

// Bounds how long a flush or a new ranking waits for the streaming thread.
constexpr std::chrono::milliseconds kPollInterval{10};

std::span<const uint8_t> get_bytes(const viewcast_layer& layer) {
  return {static_cast<const uint8_t*>(layer.payload), layer.payload_size};
}

GstCaps* create_source_caps() {
  return gst_caps_merge(gst_caps_from_string(kSupportedCaps), gst_caps_new_empty_simple(kRgbdMediaType));
}

// The state between the element's start and stop. Throws Error for an invalid property.
class ViewerSession {
 public:
  explicit ViewerSession(GstElement* element)
      : element_(element),
        properties_(element),
        // One stream at a time needs no synchronization between sites.
        viewer_(properties_.get_connection(),
                viewcast_viewer_options{.sync_scope = properties_.get_integer("independent-sites") != FALSE
                                                          ? VIEWCAST_SYNC_SCOPE_INDEPENDENT
                                                          : VIEWCAST_SYNC_SCOPE_SITE,
                                        .accepts_partial_frames = true}) {
    apply_view();
  }

  void wait_for_event() {
    apply_view();
    reporter_.record_state(element_, viewer_.get_connection_error());
    viewer_.wait_for(kPollInterval);
  }

  // Returns null if no frame was selected.
  GstBuffer* poll_buffer() {
    while (const auto event = viewer_.poll_event()) {
      selector_.record_event(*event);
      if (event->type == VIEWCAST_EVENT_STREAM_STATUS && !event->is_granted && !is_transient_refusal(*event) &&
          event->reason != VIEWCAST_REASON_KEYFRAME) {
        const char* cause = event->detail != nullptr ? event->detail->message : viewcast_get_reason_name(event->reason);
        post_message(element_, GST_MESSAGE_WARNING, std::string(event->stream) + " is refused: " + cause);
      }
      const std::span frames(event->frames, event->frame_count);
      const auto selection = selector_.select_layers(frames);
      selector_.request_keyframes(viewer_, frames);
      if (!selection) continue;
      const viewcast_layer& layer = selection->layers[0];
      if (layer.payload_size == 0) return nullptr;
      if (has_rgbd_payload(*selection->frame)) {
        update_caps(kRgbdMediaType);
      } else if (layer.is_keyframe || !has_caps_) {
        update_caps(detect_media_type(get_bytes(layer)));
      }
      return create_buffer(selection->layers, selection->frame->capture_time_us);
    }
    return nullptr;
  }

 private:
  void apply_view() {
    const std::pair view(properties_.get_text("streams"), properties_.get_integer("max-layers"));
    if (view == view_) return;
    view_ = view;
    const std::vector<std::string> streams = split_list(view.first);
    if (streams.empty()) post_message(element_, GST_MESSAGE_WARNING, "the property streams is empty");
    for (const std::string& stream : streams) viewer_.set_layer_limit(stream, view.second);
    viewer_.set_ranking(streams);
  }

  // A payload of an unknown format gets the first video caps that the next element accepts.
  void update_caps(const char* media_type) {
    if (has_caps_ && (media_type == nullptr ? media_type_ != kRgbdMediaType : media_type == media_type_)) return;
    Owned<GstCaps> filter(media_type == nullptr ? gst_caps_from_string(kSupportedCaps) : create_source_caps());
    if (media_type != nullptr) {
      const Owned<GstCaps> codec_caps(gst_caps_new_empty_simple(media_type));
      filter.reset(gst_caps_intersect(filter.get(), codec_caps.get()));
    }
    Owned<GstCaps> caps(gst_pad_peer_query_caps(GST_BASE_SRC_PAD(element_), filter.get()));
    if (gst_caps_is_empty(caps.get()) != FALSE) {
      throw std::runtime_error(std::string("the stream is ") + Owned<gchar>(gst_caps_to_string(filter.get())).get() +
                               ", which the next element does not accept");
    }
    caps.reset(gst_caps_fixate(caps.release()));
    has_caps_ = gst_base_src_set_caps(GST_BASE_SRC(element_), caps.get()) != FALSE;
    media_type_ = media_type != nullptr ? media_type : "";
  }

  [[nodiscard]] GstBuffer* create_buffer(std::span<const viewcast_layer> layers, int64_t capture_time_us) const {
    GstBuffer* buffer = gst_buffer_new();
    for (const viewcast_layer& layer : layers) {
      if (layer.payload_size > 0)
        buffer = gst_buffer_append(buffer, gst_buffer_new_memdup(layer.payload, layer.payload_size));
    }
    if (!layers[0].is_keyframe) GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT);
    gst_buffer_add_reference_timestamp_meta(buffer, timestamp_caps_.get(), capture_time_us * GST_USECOND,
                                            GST_CLOCK_TIME_NONE);
    return buffer;
  }

  GstElement* element_;
  Properties properties_;
  Viewer viewer_;
  StreamSelector selector_;
  WarningReporter reporter_;
  bool has_caps_ = false;
  std::string media_type_;                           // As detected.
  std::optional<std::pair<std::string, int>> view_;  // The applied values of "streams" and "max-layers".
  Owned<GstCaps> timestamp_caps_{gst_caps_new_empty_simple("timestamp/x-viewcast-capture")};
};

struct ViewcastSrc {
  GstPushSrc parent;
  ViewerSession* session;
  std::atomic<bool> is_flushing;
};

ViewcastSrc& get_source(gpointer element) {
  return *static_cast<ViewcastSrc*>(element);
}

gboolean start_source(GstBaseSrc* source) try {
  get_source(source).session = new ViewerSession(GST_ELEMENT(source));
  return TRUE;
} catch (const std::exception& error) {
  post_message(GST_ELEMENT(source), GST_MESSAGE_ERROR, error.what());
  return FALSE;
}

gboolean stop_source(GstBaseSrc* source) {
  delete std::exchange(get_source(source).session, nullptr);
  return TRUE;
}

template <bool kIsFlushing>
gboolean set_flushing(GstBaseSrc* source) {
  get_source(source).is_flushing = kIsFlushing;
  return TRUE;
}

GstFlowReturn create_buffer(GstPushSrc* source, GstBuffer** buffer) try {
  while (!get_source(source).is_flushing) {
    get_source(source).session->wait_for_event();
    // GstBaseSrc would hold a frame that was polled during a pause, and push it after its deadline.
    if (const GstFlowReturn result = gst_base_src_wait_playing(GST_BASE_SRC(source)); result != GST_FLOW_OK)
      return result;
    *buffer = get_source(source).session->poll_buffer();
    if (*buffer != nullptr) return GST_FLOW_OK;
  }
  return GST_FLOW_FLUSHING;
} catch (const std::exception& error) {
  post_message(GST_ELEMENT(source), GST_MESSAGE_ERROR, error.what());
  return GST_FLOW_ERROR;
}

void initialize_class(gpointer type_class, gpointer /*data*/) {
  constexpr auto kMutable = static_cast<GParamFlags>(G_PARAM_READWRITE | GST_PARAM_MUTABLE_PLAYING);
  Properties::install_properties(
      G_OBJECT_CLASS(type_class),
      {g_param_spec_string("streams", "Streams", "SITE/INDEX of each stream, best first, separated by commas", "",
                           kMutable),
       g_param_spec_int("max-layers", "Maximum layers", "How many layers to request; 0 requests all", 0,
                        VIEWCAST_MAX_LAYER_COUNT, 0, kMutable),
       g_param_spec_boolean("independent-sites", "Independent sites",
                            "Whether a frame never waits for the streams of other sites", FALSE, G_PARAM_READWRITE)});
  GstElementClass* element_class = GST_ELEMENT_CLASS(type_class);
  gst_element_class_set_static_metadata(element_class, "viewcast source", "Source/Network/Video",
                                        "Receives a camera's encoded video from a viewcast space",
                                        "viewcast maintainers");
  const Owned<GstCaps> caps(create_source_caps());
  gst_element_class_add_pad_template(element_class,
                                     gst_pad_template_new("src", GST_PAD_SRC, GST_PAD_ALWAYS, caps.get()));
  GstBaseSrcClass* source_class = GST_BASE_SRC_CLASS(type_class);
  source_class->start = start_source;
  source_class->stop = stop_source;
  source_class->negotiate = [](GstBaseSrc* /*source*/) -> gboolean { return TRUE; };  // Key frames set the caps.
  source_class->unlock = set_flushing<true>;
  source_class->unlock_stop = set_flushing<false>;
  GST_PUSH_SRC_CLASS(type_class)->create = create_buffer;
}

void initialize_source(GTypeInstance* source, gpointer /*type_class*/) {
  gst_base_src_set_live(GST_BASE_SRC(source), TRUE);
  gst_base_src_set_format(GST_BASE_SRC(source), GST_FORMAT_TIME);
  gst_base_src_set_do_timestamp(GST_BASE_SRC(source), TRUE);
}

}  // namespace

GType register_source_type() {
  return g_type_register_static_simple(GST_TYPE_PUSH_SRC, "ViewcastSrc", sizeof(GstPushSrcClass), initialize_class,
                                       sizeof(ViewcastSrc), initialize_source, {});
}

}  // namespace viewcast::gstreamer
