// viewcastsink: the GStreamer element around a PublisherSession. The request pad sink_N carries layer N.
#include <algorithm>
#include <atomic>

#include "publisher_session.h"

namespace viewcast::gstreamer {
namespace {

// The last frames may need retransmissions after the end of the stream.
constexpr std::chrono::milliseconds kLingerTime{300};

struct SinkState {
  std::array<GstPad*, VIEWCAST_MAX_LAYER_COUNT> pads{};  // The element owns them.
  std::shared_ptr<PublisherSession> session;             // Exists while the pads are active.
  std::atomic<int> ended_pad_count = 0;
};

struct ViewcastSink {
  GstElement parent;
  SinkState state;
};

SinkState& get_state(gpointer element) {
  return static_cast<ViewcastSink*>(element)->state;
}

GstElementClass* get_parent_class() {
  return GST_ELEMENT_CLASS(g_type_class_peek(GST_TYPE_ELEMENT));
}

size_t find_pad_index(const SinkState& state, const GstPad* pad) {
  return std::ranges::find(state.pads, pad) - state.pads.begin();
}

GstFlowReturn handle_buffer(GstPad* pad, GstObject* element, GstBuffer* buffer) {
  const SinkState& state = get_state(element);
  const GstFlowReturn result = state.session->publish_buffer(find_pad_index(state, pad), buffer);
  gst_buffer_unref(buffer);
  return result;
}

gboolean handle_event(GstPad* /*pad*/, GstObject* element, GstEvent* event) {
  if (GST_EVENT_TYPE(event) == GST_EVENT_EOS &&
      ++get_state(element).ended_pad_count == GST_ELEMENT(element)->numsinkpads) {
    std::this_thread::sleep_for(kLingerTime);
    gst_element_post_message(GST_ELEMENT(element), gst_message_new_eos(element));
  } else if (GST_EVENT_TYPE(event) == GST_EVENT_FLUSH_START) {
    post_message(GST_ELEMENT(element), GST_MESSAGE_ERROR, "a live stream cannot be flushed; loop with segment seeks");
  }
  gst_event_unref(event);
  return TRUE;
}

// Steers an upstream element to the supported formats. One that has none of them still links, and gets check_caps's
// error, which says more than a failed negotiation.
gboolean handle_query(GstPad* pad, GstObject* element, GstQuery* query) {
  GstCaps* filter = nullptr;
  if (GST_QUERY_TYPE(query) == GST_QUERY_CAPS) gst_query_parse_caps(query, &filter);
  if (filter == nullptr) return gst_pad_query_default(pad, element, query);
  const Owned<GstCaps> supported_caps(gst_caps_from_string(kSupportedCaps));
  const Owned<GstCaps> caps(gst_caps_intersect_full(filter, supported_caps.get(), GST_CAPS_INTERSECT_FIRST));
  gst_query_set_caps_result(query, gst_caps_is_empty(caps.get()) != FALSE ? filter : caps.get());
  return TRUE;
}

GstPad* request_pad(GstElement* element, GstPadTemplate* pad_template, const gchar* name, const GstCaps* /*caps*/) {
  SinkState& state = get_state(element);
  for (size_t index = 0; index < state.pads.size() && !state.session; ++index) {
    const std::string pad_name = "sink_" + std::to_string(index);
    if (state.pads[index] != nullptr || (name != nullptr && name != pad_name && name != std::string_view("sink_%u")))
      continue;
    GstPad* pad = state.pads[index] = gst_pad_new_from_template(pad_template, pad_name.c_str());
    gst_pad_set_chain_function(pad, handle_buffer);
    gst_pad_set_event_function(pad, handle_event);
    gst_pad_set_query_function(pad, handle_query);
    GST_PAD_SET_ACCEPT_TEMPLATE(pad);
    gst_element_add_pad(element, pad);
    return pad;
  }
  post_message(element, GST_MESSAGE_ERROR,
               "the pads are sink_0 to sink_3, and each can be requested once, before the start");
  return nullptr;
}

void release_pad(GstElement* element, GstPad* pad) {
  gst_pad_set_active(pad, FALSE);
  std::ranges::replace(get_state(element).pads, pad, nullptr);
  gst_element_remove_pad(element, pad);
}

void start_session(GstElement* element) {
  SinkState& state = get_state(element);
  const size_t layer_count = find_pad_index(state, nullptr);
  if (layer_count == 0 || layer_count != element->numsinkpads) {
    throw std::runtime_error("sink_" + std::to_string(layer_count) + " is missing: the pads are the layers from 0 on");
  }
  state.ended_pad_count = 0;
  state.session = std::make_shared<PublisherSession>(element, std::span(state.pads).first(layer_count));
  state.session->start_streaming();
}

GstStateChangeReturn change_state(GstElement* element, GstStateChange transition) try {
  std::shared_ptr<PublisherSession>& session = get_state(element).session;
  if (transition == GST_STATE_CHANGE_READY_TO_PAUSED) start_session(element);
  if (transition == GST_STATE_CHANGE_PAUSED_TO_PLAYING) session->set_playing(true);
  if (transition == GST_STATE_CHANGE_PLAYING_TO_PAUSED) session->set_playing(false);
  if (transition == GST_STATE_CHANGE_PAUSED_TO_READY) session->stop_streaming();
  const GstStateChangeReturn result = get_parent_class()->change_state(element, transition);
  if (transition == GST_STATE_CHANGE_PAUSED_TO_READY) session.reset();
  return result;
} catch (const std::exception& error) {
  post_message(element, GST_MESSAGE_ERROR, error.what());
  return GST_STATE_CHANGE_FAILURE;
}

void finalize_sink(GObject* element) {
  std::destroy_at(&get_state(element));
  G_OBJECT_CLASS(get_parent_class())->finalize(element);
}

void initialize_class(gpointer type_class, gpointer /*data*/) {
  G_OBJECT_CLASS(type_class)->finalize = finalize_sink;
  Properties::install_properties(
      G_OBJECT_CLASS(type_class),
      {g_param_spec_string(
           "layer-utilities", "Layer utilities",
           "The value of each prefix of the layers, such as 0.25,1; by default each layer adds the same", "",
           G_PARAM_READWRITE),
       g_param_spec_int("capture-delay-ms", "Capture delay", "From the middle of an exposure to its buffer's timestamp",
                        0, 10'000, 0, G_PARAM_READWRITE),
       g_param_spec_int("max-capture-delay-ms", "Maximum capture delay",
                        "If that delay varies or is unknown, its upper bound; capture-delay-ms is then the lower one",
                        0, 10'000, 0, G_PARAM_READWRITE),
       g_param_spec_boolean(
           "follow-advice", "Follow advice",
           "Lower the encoders' rates and buffers to what the paths carry, and rest unrequested layers", TRUE,
           G_PARAM_READWRITE),
       g_param_spec_boolean("intra-preview", "Intra-coded preview",
                            "With several layers, make each picture of layer 0 a key frame, so that a viewer with one "
                            "decoder can fall back on it at once",
                            TRUE, G_PARAM_READWRITE),
       g_param_spec_int("stall-timeout-ms", "Stall timeout",
                        "How long a pad may lack an expected picture before that is an error", 1, G_MAXINT, 5000,
                        G_PARAM_READWRITE)});
  GstElementClass* element_class = GST_ELEMENT_CLASS(type_class);
  gst_element_class_set_static_metadata(element_class, "viewcast sink", "Sink/Network/Video",
                                        "Publishes the encoded layers of one camera to a viewcast space",
                                        "viewcast maintainers");
  gst_element_class_add_pad_template(element_class,
                                     gst_pad_template_new("sink_%u", GST_PAD_SINK, GST_PAD_REQUEST, GST_CAPS_ANY));
  element_class->request_new_pad = request_pad;
  element_class->release_pad = release_pad;
  element_class->change_state = change_state;
}

void initialize_sink(GTypeInstance* element, gpointer /*type_class*/) {
  std::construct_at(&get_state(element));
  GST_OBJECT_FLAG_SET(element, GST_ELEMENT_FLAG_SINK | GST_ELEMENT_FLAG_REQUIRE_CLOCK);
}

}  // namespace

GType register_sink_type() {
  return g_type_register_static_simple(GST_TYPE_ELEMENT, "ViewcastSink", sizeof(GstElementClass), initialize_class,
                                       sizeof(ViewcastSink), initialize_sink, {});
}

}  // namespace viewcast::gstreamer
