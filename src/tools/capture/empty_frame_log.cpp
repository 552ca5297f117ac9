#include "tools/capture/empty_frame_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace viewcast::capture {
namespace {

std::string describe_depths(const DepthFrame& frame) {
  std::vector<uint16_t> depths = frame.depths;
  std::erase(depths, 0);
  if (depths.empty()) return "the sensor gives no depths";
  const auto median = depths.begin() + (std::ssize(depths) / 2);
  std::ranges::nth_element(depths, median);
  return fmt::format(
      "unless the stage is empty, check the camera's pose, the capture volume and the depth unit: with "
      "depth_unit_meters = {:g}, the median depth is {:.3g} m",
      frame.sensor.depth_unit_meters, static_cast<float>(*median) * frame.sensor.depth_unit_meters);
}

}  // namespace

std::optional<std::string> EmptyFrameLog::record_frame(const DepthFrame& frame, bool has_points) {
  if (has_points) {
    if (std::exchange(state_, State::kHadPoints) == State::kOnlyEmptyFrames) return "the frames now have points";
  } else if (state_ == State::kNoFrame) {
    state_ = State::kOnlyEmptyFrames;
    return "the frames have no points yet; " + describe_depths(frame);
  }
  return std::nullopt;
}

}  // namespace viewcast::capture
