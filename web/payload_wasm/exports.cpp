// The WebAssembly decoder of payload version 3; web/sdk/src/embedded_decoder.ts is its other half.
#include "core/base/identifiers.h"
#include "sdk/rgbd/embedded_payload.h"

#define VIEWCAST_EXPORT(name) __attribute__((export_name(#name))) name

namespace viewcast::rgbd {

// Every field has 32 bits.
struct ImageFields {
  const uint16_t* depths;
  const uint32_t* colors;
  int width;
  int height;
  int color_width;
  int color_height;
  int is_studio_relative;
  float depth_unit_meters;
  Calibration calibration;
};

namespace {

struct State {
  std::array<ByteVector, kMaxLayerCount> buffers;
  EmbeddedDecoder decoder;
  DecodedPayload payload;
  ImageFields fields;
};

// Has no destructor, which the module would never run.
State& get_state() {
  static auto* const state = new State;
  return *state;
}

}  // namespace

extern "C" {

// `index` is below kMaxLayerCount.
uint8_t* VIEWCAST_EXPORT(allocateBuffer)(size_t index, size_t size) {
  get_state().buffers[index].resize(size);
  return get_state().buffers[index].data();
}

// Returns an error message, or null.
const char* VIEWCAST_EXPORT(decodeBuffers)(size_t buffer_count, int max_color_level) {
  State& state = get_state();
  const std::vector<ByteSpan> buffers(state.buffers.begin(), state.buffers.begin() + buffer_count);
  return state.decoder.decode_layers(buffers, max_color_level, state.payload);
}

const ImageFields* VIEWCAST_EXPORT(getImageFields)() {
  const auto& [description, planes] = get_state().payload;
  return &(get_state().fields = {planes.depths.pixels.data(), planes.colors.pixels.data(), planes.depths.width,
                                 planes.depths.height, planes.colors.width, planes.colors.height,
                                 description.pose_space == PoseSpace::kStudio, description.depth_unit_meters,
                                 description.calibration});
}
}

}  // namespace viewcast::rgbd
