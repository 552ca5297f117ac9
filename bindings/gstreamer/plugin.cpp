#include "element_support.h"

namespace {

gboolean register_elements(GstPlugin* plugin) {
  return gst_element_register(plugin, "viewcastsink", GST_RANK_NONE, viewcast::gstreamer::register_sink_type()) &
         gst_element_register(plugin, "viewcastsrc", GST_RANK_NONE, viewcast::gstreamer::register_source_type());
}

}  // namespace

GST_PLUGIN_DEFINE(GST_VERSION_MAJOR, GST_VERSION_MINOR, viewcast, "Publishes and receives viewcast streams",
                  register_elements, VERSION, GST_LICENSE_UNKNOWN, PACKAGE, "viewcast")
