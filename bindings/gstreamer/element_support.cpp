#include "element_support.h"

#include <algorithm>
#include <iterator>
#include <sstream>

namespace viewcast::gstreamer {
namespace {

void store_value(GObject* object, guint /*id*/, const GValue* value, GParamSpec* specification) {
  GstStructure* holder = gst_structure_new_empty("property");
  gst_structure_set_value(holder, "value", value);
  GST_OBJECT_LOCK(object);
  g_object_set_data_full(object, specification->name, holder,
                         [](gpointer data) { gst_structure_free(GST_STRUCTURE(data)); });
  GST_OBJECT_UNLOCK(object);
}

void load_value(GObject* object, guint /*id*/, GValue* value, GParamSpec* specification) {
  GST_OBJECT_LOCK(object);
  const GstStructure* holder = GST_STRUCTURE(g_object_get_data(object, specification->name));
  g_value_copy(
      holder != nullptr ? gst_structure_get_value(holder, "value") : g_param_spec_get_default_value(specification),
      value);
  GST_OBJECT_UNLOCK(object);
}

}  // namespace

std::vector<std::string> split_list(std::string text) {
  std::ranges::replace(text, ',', ' ');
  std::istringstream input(text);
  return {std::istream_iterator<std::string>(input), {}};
}

void post_message(GstElement* element, GstMessageType type, const std::string& text) {
  GError* error = g_error_new_literal(GST_STREAM_ERROR, GST_STREAM_ERROR_FAILED, text.c_str());
  const auto create_message = type == GST_MESSAGE_ERROR ? gst_message_new_error : gst_message_new_warning;
  gst_element_post_message(element, create_message(GST_OBJECT(element), error, nullptr));
  g_error_free(error);
}

void Properties::install_properties(GObjectClass* object_class, std::vector<GParamSpec*> specifications) {
  object_class->set_property = store_value;
  object_class->get_property = load_value;
  specifications.insert(
      specifications.begin(),
      {nullptr,  // GObject reserves the id 0.
       g_param_spec_string("gateways", "Gateways", "HOST:PORT of every gateway of the site, separated by commas", "",
                           G_PARAM_READWRITE),
       g_param_spec_string("credential", "Credential", "The path of the credential file", "", G_PARAM_READWRITE)});
  g_object_class_install_properties(object_class, specifications.size(), specifications.data());
}

std::string Properties::get_text(const char* name) const {
  gchar* text = nullptr;
  g_object_get(element_, name, &text, nullptr);
  return text != nullptr ? Owned<gchar>(text).get() : "";
}

int Properties::get_integer(const char* name) const {
  int value = 0;
  g_object_get(element_, name, &value, nullptr);
  return value;
}

ConnectionOptions Properties::get_connection() const {
  return {split_list(get_text("gateways")), get_text("credential")};
}

void WarningReporter::record_state(GstElement* element, const char* error) {
  const int64_t now_us = g_get_monotonic_time();
  if (const std::string text = error != nullptr ? error : ""; text != error_) {
    error_ = text;
    report_time_us_ = text.empty() ? INT64_MAX : now_us + G_USEC_PER_SEC;
  }
  if (now_us < report_time_us_) return;
  report_time_us_ = INT64_MAX;
  post_message(element, GST_MESSAGE_WARNING, error_);
}

}  // namespace viewcast::gstreamer
