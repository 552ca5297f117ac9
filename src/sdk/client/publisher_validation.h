// Checks a publisher's arguments. Each function throws InputError with the name and value of the invalid one.
#pragma once

#include <span>
#include <vector>

#include "sdk/client/capture_aligner.h"
#include "viewcast/viewcast.h"

namespace viewcast {

CaptureConfig make_capture_config(const viewcast_publisher_options& options);
// Cumulative; at least one.
std::vector<float> read_layer_utilities(const viewcast_publisher_options& options);

void validate_layers(std::span<const viewcast_layer> layers, size_t declared_layer_count);
// All times are on the C API's clock.
void validate_capture_time(int64_t capture_time_us, int64_t previous_capture_time_us, int64_t now_us);
Duration read_capture_time_error(int64_t capture_time_error_us);
void validate_tick_time(int64_t tick_time_us, int64_t now_us);

}  // namespace viewcast
