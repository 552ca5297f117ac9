// Collects the layers of each picture from their encoders, and releases them as decodable frames.
//
// A picture is identified by its running time. Its frame is released when every expected layer has arrived or been
// passed by a later picture, or when it has waited kMaxWaitUs. A layer that misses a frame is omitted until its next
// key frame, and so are the layers above it.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "viewcast/viewcast.h"

namespace viewcast::gstreamer {

struct EncodedLayer {
  std::vector<uint8_t> payload;
  bool is_keyframe = false;
};

// The members of the base class describe layer 0.
struct AssembledFrame : EncodedLayer {
  std::vector<EncodedLayer> upper_layers;
  int64_t capture_time_us = 0;
};

class FrameAssembler {
 public:
  // Half of the default deadline.
  static constexpr int64_t kMaxWaitUs = 150'000;
  static constexpr size_t kMaxPictureCount = 256;

  // Whether running_time is later than that of every added picture.
  [[nodiscard]] bool is_new_picture(int64_t running_time) const { return running_time > newest_running_time_; }
  // The picture is new. A layer_count of 0 skips it.
  void add_picture(int64_t now_us, int64_t running_time, int64_t capture_time_us, size_t layer_count);
  [[nodiscard]] bool expects_layer(int64_t running_time, size_t layer_index) const;
  // Whether the picture before the expected one omitted the layer, so that this one must be a key frame.
  [[nodiscard]] bool resumes_layer(int64_t running_time, size_t layer_index) const {
    return layer_index >= pictures_.at(running_time).previous_layer_count;
  }
  // Throws std::runtime_error if the layer's pictures are out of order.
  void add_layer(int64_t now_us, int64_t running_time, size_t layer_index, EncodedLayer layer);
  std::optional<AssembledFrame> take_frame(int64_t now_us);

  // Whether the layer's chain has broken since the last call.
  bool take_keyframe_request(size_t layer_index);
  // How long a picture of the layer has been expected without any arriving.
  [[nodiscard]] int64_t get_stall_time_us(int64_t now_us, size_t layer_index) const;
  // How many consecutive pictures of the layer came too late, or with a running time that the other layers lack.
  [[nodiscard]] size_t get_miss_count(size_t layer_index) const { return layers_.at(layer_index).miss_count; }

 private:
  struct Picture {
    int64_t capture_time_us = 0;
    std::vector<std::optional<EncodedLayer>> layers;  // One entry for each expected layer.
    size_t previous_layer_count = 0;
    std::optional<int64_t> first_arrival_time_us;
  };
  struct LayerState {
    int64_t last_running_time = -1;
    std::optional<int64_t> wait_start_time_us;
    size_t miss_count = 0;
    bool is_decodable = false;
    bool needs_keyframe = false;
  };

  [[nodiscard]] bool is_due(int64_t now_us, int64_t running_time, const Picture& picture) const;
  std::optional<AssembledFrame> assemble_frame(Picture picture);

  std::map<int64_t, Picture> pictures_;  // By running time.
  std::array<LayerState, VIEWCAST_MAX_LAYER_COUNT> layers_;
  int64_t newest_running_time_ = -1;
  size_t newest_layer_count_ = 0;  // Of the newest picture that was not skipped.
};

}  // namespace viewcast::gstreamer
