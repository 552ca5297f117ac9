// Publishes the cameras of one studio, with payloads that audience_load verifies, until it is terminated.
#include <fmt/format.h>
#include "core/base/xxhash.h"

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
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
  std::filesystem::path history_directory;  // Empty if no histories are written.
  int64_t origin_us = 0;                    // Time 0 of the histories. No frame is captured earlier.
};

std::string format_frame(const std::string& stream_name, int64_t capture_us,
                         const std::vector<std::vector<uint8_t>>& payloads) {
  std::vector<std::string> layers;
  layers.reserve(payloads.size());
  for (const std::vector<uint8_t>& payload : payloads) {
    layers.push_back(fmt::format(R"("digest":"{:016x}","size":{},"keyframe":true)",
                                 XXH3_64bits(payload.data(), payload.size()), payload.size()));
  }
  const std::string upper_layers =
      layers.size() > 1 ? fmt::format("{{{}}}", fmt::join(layers.begin() + 1, layers.end(), "},{")) : "";
  return fmt::format(R"({{"event":"frame","stream":"{}","capture_us":{},{},"upper_layers":[{}]}})", stream_name,
                     capture_us, layers.front(), upper_layers);
}

[[noreturn]] void publish_camera(const SourceOptions& options, uint8_t camera_index) {
  const size_t layer_count = options.layer_sizes.size();
  std::vector<double> utilities;
  for (size_t count = 1; count <= layer_count; ++count)
    utilities.push_back(static_cast<double>(count) / static_cast<double>(layer_count));
  Publisher publisher({{options.gateway_address}, options.credential_paths[camera_index]},
                      viewcast_publisher_options{.layer_utilities = utilities.data(), .layer_count = layer_count});
  std::vector<std::vector<uint8_t>> payloads(layer_count);
  std::vector<viewcast_layer> layers(layer_count);
  const std::string stream_name = fmt::format("studio{}/{}", options.studio_index, camera_index);
  std::ofstream history;
  if (!options.history_directory.empty())
    history.open(options.history_directory / fmt::format("studio{}-{}.jsonl", options.studio_index, camera_index));
  while (true) {
    // The capture time is the tick itself, as with a triggered camera.
    const int64_t tick_us = publisher.take_tick_us();
    publisher.wait_until(tick_us);
    if (tick_us < options.origin_us) continue;
    for (size_t index = 0; index < layer_count; ++index) {
      payloads[index] = make_payload({tick_us + get_unix_time_offset().count(), options.layer_sizes[index],
                                      options.studio_index, camera_index, static_cast<uint8_t>(index)});
      layers[index] = {payloads[index].data(), payloads[index].size(), true};
    }
    if (history.is_open())
      history << format_frame(stream_name, tick_us - options.origin_us, payloads) << '\n' << std::flush;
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
  application.add_option("--history-directory", options.history_directory)->check(CLI::ExistingDirectory);
  application.add_option("--origin-us", options.origin_us, "Time 0 of the histories, on CLOCK_MONOTONIC");
  CLI11_PARSE(application, argument_count, arguments);
  std::vector<std::jthread> threads;
  threads.reserve(options.credential_paths.size());
  for (size_t index = 0; index < options.credential_paths.size(); ++index) {
    threads.emplace_back(viewcast::publish_camera, options, static_cast<uint8_t>(index));
  }
}
