#include "sdk/client/publisher_validation.h"

#include <fmt/core.h>

#include <cmath>

#include "core/base/error.h"
#include "sdk/client/caller_abi.h"

namespace viewcast {
namespace {

static_assert(VIEWCAST_MAX_LAYER_COUNT == kMaxLayerCount);

// Covers rounding between the application's reading of the clock and the library's.
constexpr Duration kMaxCaptureLead = 1ms;
constexpr Duration kMaxCaptureAge = 1h;
constexpr double kMaxTickSlewPpm = 2000;
// Covers the rounding of a sum of shares.
constexpr double kUtilityTolerance = 1e-6;

double check_optional_range(const char* name, double value, double minimum, double maximum) {
  if (value == 0 || (value >= minimum && value <= maximum)) return value;
  throw InputError(fmt::format("{} = {} is not 0 or in [{:g}, {:g}]", name, value, minimum, maximum));
}

double check_rate(const char* name, double frames_per_second) {
  // The float nearest to the minimum is above it.
  return check_optional_range(name, frames_per_second, std::nextafter(kMinFramesPerSecond, 0.0F), kMaxFramesPerSecond);
}

}  // namespace

CaptureConfig make_capture_config(const viewcast_publisher_options& options) {
  CaptureConfig config{
      .sensor_frames_per_second = check_rate("sensor_frames_per_second", options.sensor_frames_per_second),
      .max_slew = check_optional_range("max_tick_slew_ppm", options.max_tick_slew_ppm, 1, kMaxTickSlewPpm) / 1e6};
  if (check_rate("frames_per_second", options.frames_per_second) != 0)
    config.frames_per_second = options.frames_per_second;
  return config;
}

std::vector<float> read_layer_utilities(const viewcast_publisher_options& options) {
  check_array("layer_utilities", options.layer_utilities, options.layer_count, kMaxLayerCount);
  if (options.layer_count == 0) return {1};
  std::vector<float> utilities;
  for (const double value : std::span(options.layer_utilities, options.layer_count)) {
    const size_t index = utilities.size();
    const float previous = index == 0 ? 0 : utilities.back();
    const float utility = std::abs(value - 1) <= kUtilityTolerance ? 1 : static_cast<float>(value);
    if (std::isnan(utility) || utility <= previous || utility > 1) {
      throw InputError(
          fmt::format("layer_utilities[{}] = {} is not in ({}, 1]; utilities are cumulative", index, value, previous));
    }
    utilities.push_back(utility);
  }
  if (utilities.back() != 1) {
    throw InputError(fmt::format("layer_utilities[{}] = {} is the last and must be 1; utilities are cumulative",
                                 utilities.size() - 1, utilities.back()));
  }
  return utilities;
}

void validate_layers(std::span<const viewcast_layer> layers, size_t declared_layer_count) {
  if (layers.size() > declared_layer_count) {
    throw InputError(fmt::format("upper_layer_count = {} exceeds {}; declare each layer in layer_utilities",
                                 layers.size() - 1, declared_layer_count - 1));
  }
  size_t remaining_size = VIEWCAST_MAX_PAYLOAD_SIZE;
  for (size_t index = 0; index < layers.size(); ++index) {
    const viewcast_layer& layer = layers[index];
    const auto get_prefix = [index] {
      return index == 0 ? std::string() : fmt::format("upper_layers[{}].", index - 1);
    };
    if (layer.payload_size > remaining_size) {
      throw InputError(fmt::format("{}payload_size = {} exceeds {}; all layers together may have {} bytes",
                                   get_prefix(), layer.payload_size, remaining_size, VIEWCAST_MAX_PAYLOAD_SIZE));
    }
    if (layer.payload == nullptr && layer.payload_size > 0) {
      throw InputError(fmt::format("{}payload is NULL, and payload_size = {}", get_prefix(), layer.payload_size));
    }
    remaining_size -= layer.payload_size;
  }
}

void validate_capture_time(int64_t capture_time_us, int64_t previous_capture_time_us, int64_t now_us) {
  if (capture_time_us > now_us + kMaxCaptureLead.count() || capture_time_us < now_us - kMaxCaptureAge.count()) {
    throw InputError(fmt::format("capture_time_us = {} is not within the last hour; the library's clock reads {}",
                                 capture_time_us, now_us));
  }
  if (capture_time_us <= previous_capture_time_us) {
    throw InputError(fmt::format("capture_time_us = {} is not later than that of the previous frame, {}",
                                 capture_time_us, previous_capture_time_us));
  }
}

Duration read_capture_time_error(int64_t capture_time_error_us) {
  if (capture_time_error_us < 0 || capture_time_error_us > VIEWCAST_MAX_CAPTURE_TIME_ERROR_US) {
    throw InputError(fmt::format("capture_time_error_us = {} is not in [0, {}]", capture_time_error_us,
                                 VIEWCAST_MAX_CAPTURE_TIME_ERROR_US));
  }
  return Duration(capture_time_error_us);
}

void validate_tick_time(int64_t tick_time_us, int64_t now_us) {
  if (tick_time_us != 0 &&
      (tick_time_us > now_us + kMaxCaptureAge.count() || tick_time_us < now_us - kMaxCaptureAge.count())) {
    throw InputError(fmt::format("tick_time_us = {} is neither 0 nor a recent tick", tick_time_us));
  }
}

}  // namespace viewcast
