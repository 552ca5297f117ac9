#include "stream_checks.h"

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "nal_unit_types.h"

namespace viewcast::gstreamer {
namespace {

// The input pads of its element that feed `output`. A source has none, and a mixer several.
std::vector<Owned<GstPad>> list_input_pads(GstPad* output) {
  using Pads = std::vector<Owned<GstPad>>;
  Pads inputs;
  const std::unique_ptr<GstIterator, decltype(&gst_iterator_free)> iterator(gst_pad_iterate_internal_links(output),
                                                                            gst_iterator_free);
  const auto add_pad = [](const GValue* value, gpointer pads) {
    static_cast<Pads*>(pads)->emplace_back(GST_PAD(g_value_dup_object(value)));
  };
  // A pad that is added meanwhile ends the iteration, and the check of the next key frame finds it.
  if (iterator) gst_iterator_foreach(iterator.get(), add_pad, &inputs);
  return inputs;
}

}  // namespace

void check_source_timestamps(GstPad* pad) {
  const Owned<GstPad> peer(gst_pad_get_peer(pad));
  if (!peer) return;
  for (const Owned<GstPad>& input : list_input_pads(peer.get())) check_source_timestamps(input.get());
  const Owned<GstElement> source(gst_pad_get_parent_element(peer.get()));
  if (!source || g_object_class_find_property(G_OBJECT_GET_CLASS(source.get()), "do-timestamp") == nullptr) return;
  if (Properties(source.get()).get_integer("do-timestamp") == FALSE) return;
  throw std::runtime_error(
      "the source has do-timestamp=true, so its timestamps are arrival times; set "
      "max-capture-delay-ms to the longest time from an exposure to its timestamp");
}

void check_caps(const GstCaps* caps) {
  const Owned<GstCaps> supported_caps(gst_caps_from_string(kSupportedCaps));
  if (caps != nullptr && gst_caps_can_intersect(caps, supported_caps.get()) != FALSE) return;
  throw std::runtime_error(std::string("add an encoder or a parser: the caps are ") +
                           Owned<gchar>(gst_caps_to_string(caps)).get() + "; expected " + kSupportedCaps);
}

bool check_keyframe(const GstCaps* caps, std::span<const uint8_t> payload) {
  constexpr size_t kH264IdrSlice = 5;
  constexpr size_t kH264Sps = 7;
  constexpr size_t kH265Sps = 33;
  const std::string_view media_type = gst_structure_get_name(gst_caps_get_structure(caps, 0));
  const bool is_h264 = media_type == "video/x-h264";
  if (!is_h264 && media_type != "video/x-h265") return true;
  const NalUnitTypes nal_types = find_nal_unit_types(payload, is_h264);
  if (is_h264 && !nal_types[kH264IdrSlice]) {
    // A start code, nal_unit_type 6 (SEI) and payloadType 6.
    constexpr std::array<uint8_t, 5> kRecoveryPoint{0, 0, 1, 6, 6};
    if (std::ranges::search(payload, kRecoveryPoint).empty()) return false;
    throw std::runtime_error("a key frame is no IDR picture; turn off the encoder's intra refresh and open GOPs");
  }
  if (!nal_types[is_h264 ? kH264Sps : kH265Sps]) {
    throw std::runtime_error("a key frame lacks its parameter sets; add the codec's parser with config-interval=-1");
  }
  return true;
}

}  // namespace viewcast::gstreamer
