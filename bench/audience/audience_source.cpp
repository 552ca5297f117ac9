// Publishes the cameras of one studio, with payloads that audience_load verifies, until it is terminated.
#include <CLI/CLI.hpp>
#include <thread>

#include "frame_pattern.h"
#include "viewcast/viewcast.hpp"

namespace viewcast {
namespace {

struct SourceOptions {
  std::string gateway_address;
  std::vector<std::string> credential_paths;  // By camera index.
  uint16_t studio_index = 0;
  std::vector<uint32_t> layer_sizes;
};

[[noreturn]] void publish_camera(const SourceOptions& options, uint8_t camera_index) {
  const size_t layer_count = options.layer_sizes.size();
  std::vector<double> utilities;
  for (size_t count = 1; count <= layer_count; ++count)
    utilities.push_back(static_cast<double>(count) / static_cast<double>(layer_count));
  Publisher publisher({{options.gateway_address}, options.credential_paths[camera_index]},
                      viewcast_publisher_options{.layer_utilities = utilities.data(), .layer_count = layer_count});
  std::vector<std::vector<uint8_t>> payloads(layer_count);
  std::vector<viewcast_layer> layers(layer_count);
  while (true) {
    // The capture time is the tick itself, as with a triggered camera.
    const int64_t tick_us = publisher.take_tick_us();
    publisher.wait_until(tick_us);
    for (size_t index = 0; index < layer_count; ++index) {
      payloads[index] = make_payload(
          {tick_us, options.layer_sizes[index], options.studio_index, camera_index, static_cast<uint8_t>(index)});
      layers[index] = {payloads[index].data(), payloads[index].size(), true};
    }
    publisher.publish_frame({.payload = layers[0].payload,
                             .payload_size = layers[0].payload_size,
                             .capture_time_us = tick_us,
                             .tick_time_us = tick_us,
                             .is_keyframe = true,
                             .upper_layers = layers.data() + 1,
                             .upper_layer_count = layer_count - 1});
  }
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  viewcast::SourceOptions options;
  CLI::App application("Publish the cameras of one studio for audience_load");
  application.add_option("--gateway", options.gateway_address)->required();
  application.add_option("--credentials", options.credential_paths)->required()->expected(1, 255);
  application.add_option("--studio-index", options.studio_index)->required();
  application.add_option("--layer-sizes", options.layer_sizes, "In bytes")
      ->required()
      ->check(CLI::Range(sizeof(viewcast::PayloadLabel), viewcast::kMaxPatternSize));
  CLI11_PARSE(application, argument_count, arguments);
  std::vector<std::jthread> threads;
  threads.reserve(options.credential_paths.size());
  for (size_t index = 0; index < options.credential_paths.size(); ++index) {
    threads.emplace_back(viewcast::publish_camera, options, static_cast<uint8_t>(index));
  }
}
