// Usage: rgbd_bench WIDTH HEIGHT ROOM_FILE FILE...
//
// Prints the mean sizes and the median CPU times of libviewcast-rgbd, at 1 Mbps and without a limit. Each FILE holds
// one frame: 16-bit depths in millimetres, then RGB. ROOM_FILE holds the depths of one or more frames of the empty
// room. The layers without a limit are written to FILE.0, FILE.1 and FILE.2, for web/bench/decode_bench.ts.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <span>

#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "viewcast/rgbd.hpp"

namespace viewcast {
namespace {

// Has the distortion of a time-of-flight camera.
constexpr viewcast_rgbd_camera kCamera{
    {{0, 0, 0, 1}}, {504, 504}, {320, 288}, {0.55F, -0.02F, 0, 0, 0, 0.89F, 0.09F, 0}};

constexpr size_t kFrameSizeAt1Mbps = 1'000'000 / 8 / 15;
constexpr int kPassCount = 5;
constexpr size_t kMaxFileSize = 1 << 30;

class Timer {
 public:
  auto measure_call(const auto& call) {
    const std::clock_t start_time = std::clock();
    const auto result = call();
    times_ms_.push_back(1000 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
    return result;
  }
  double compute_median_ms() {
    std::ranges::sort(times_ms_);
    return times_ms_[times_ms_.size() / 2];
  }

 private:
  std::vector<double> times_ms_;
};

void measure_files(const std::vector<size_t>& target_sizes, uint32_t width, uint32_t height, const char* room_path,
                   std::span<char*> paths) {
  const size_t depth_size = sizeof(uint16_t) * width * height;
  rgbd::Extractor extractor;
  const std::string room = read_file(room_path, kMaxFileSize);
  for (size_t offset = 0; offset + depth_size <= room.size(); offset += depth_size)
    extractor.learn_background({width, height, &room[offset]});
  rgbd::Encoder encoder({.layer_count = static_cast<uint32_t>(target_sizes.size())});
  encoder.set_target_sizes(target_sizes);
  rgbd::Decoder decoder;
  Timer extraction_timer;
  Timer encoding_timer;
  std::vector<std::array<Timer, 2>> decoding_timers(target_sizes.size());
  std::vector<size_t> size_sums(target_sizes.size());
  for (size_t index = 0; index < kPassCount * paths.size(); ++index) {
    const char* path = paths[index % paths.size()];
    const std::string bytes = read_file(path, kMaxFileSize);
    if (bytes.size() != depth_size * 5 / 2) throw std::runtime_error(fmt::format("{} has the wrong size", path));
    const viewcast_rgbd_image image{width, height, bytes.data(), reinterpret_cast<const uint8_t*>(&bytes[depth_size])};
    const auto foreground = extraction_timer.measure_call([&] { return extractor.extract_foreground(kCamera, image); });
    auto layers = encoding_timer.measure_call([&] { return encoder.encode_studio_image(kCamera, foreground); });
    for (size_t layer = 0; layer < target_sizes.size(); ++layer) {
      layers.layer_count = layer + 1;
      size_sums[layer] += layers.payload_sizes[layer];
      decoding_timers[layer][0].measure_call([&] { return decoder.decode_image(layers); });
      decoding_timers[layer][1].measure_call([&] { return decoder.decode_layers(layers); });
      if (index >= paths.size() || target_sizes[0] != 0) continue;
      write_text_file(fmt::format("{}.{}", path, layer),
                      {static_cast<const char*>(layers.payloads[layer]), layers.payload_sizes[layer]});
    }
  }
  fmt::print("extraction {:.2f} ms, encoding {:.2f} ms\n", extraction_timer.compute_median_ms(),
             encoding_timer.compute_median_ms());
  for (size_t layer = 0; layer < target_sizes.size(); ++layer) {
    fmt::print("  layer {}: {} bytes; its prefix decodes to images in {:.2f} ms, to points in {:.2f} ms\n", layer,
               size_sums[layer] / kPassCount / paths.size(), decoding_timers[layer][0].compute_median_ms(),
               decoding_timers[layer][1].compute_median_ms());
  }
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) try {
  if (argument_count < 5) throw std::runtime_error("expected WIDTH HEIGHT ROOM_FILE FILE...");
  for (const std::vector<size_t>& target_sizes : {std::vector{viewcast::kFrameSizeAt1Mbps}, {0, 0, 0}}) {
    viewcast::measure_files(target_sizes, std::stoul(arguments[1]), std::stoul(arguments[2]), arguments[3],
                            {arguments + 4, arguments + argument_count});
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "rgbd_bench: {}\n", error.what());
  return 1;
}
