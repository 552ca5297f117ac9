// The raw pipe of `viewcast capture` is arbitrary bytes. FrameReader accepts the same frames at any chunk size, and
// each accepted frame is safe to sample.
#include "core/base/error.h"
#include "tools/depth_frames/frame_stream.h"

namespace viewcast::capture {
namespace {

struct ReadResult {
  std::vector<DepthFrame> frames;
  std::string error_message;  // Empty if the input ends after a whole frame.
};

ReadResult read_frames(std::string_view input, size_t chunk_size) {
  FrameReader reader("pipe", [&](std::span<char> buffer) {
    const size_t size = input.copy(buffer.data(), std::min(buffer.size(), chunk_size));
    input.remove_prefix(size);
    return size;
  });
  ReadResult result;
  try {
    while (std::optional<DepthFrame> frame = reader.read_frame()) result.frames.push_back(std::move(*frame));
  } catch (const InputError& error) {
    result.error_message = error.what();
  }
  return result;
}

bool have_equal_images(const DepthFrame& left, const DepthFrame& right) {
  return left.sensor == right.sensor && left.depths == right.depths && left.colors == right.colors;
}

void sample_frame(const DepthFrame& frame) {
  VIEWCAST_ASSERT(frame.depths.size() == frame.sensor.depth.get_pixel_count());
  if (frame.colors.empty()) return;
  VIEWCAST_ASSERT(frame.colors.size() == 3 * frame.sensor.color.get_pixel_count());
  const std::vector<Eigen::Vector3f> rays = frame.sensor.depth.compute_rays();
  for (size_t index = 0; index < rays.size(); ++index) {
    const auto pixel = frame.sensor.find_color_pixel(rays[index] * frame.get_depth_meters(index));
    if (pixel) std::ignore = frame.sample_color(*pixel);
  }
}

void run_input(std::string_view input) {
  const ReadResult whole = read_frames(input, input.size());
  const ReadResult chunked = read_frames(input, 1 + (input.size() % 5));
  VIEWCAST_ASSERT(whole.error_message == chunked.error_message);
  VIEWCAST_ASSERT(std::ranges::equal(whole.frames, chunked.frames, have_equal_images));
  for (const DepthFrame& frame : whole.frames) {
    sample_frame(frame);
    // A stored room or snapshot must be readable again.
    const ReadResult stored = read_frames(format_frame(frame), FrameReader::kMaxHeaderSize);
    VIEWCAST_ASSERT(stored.frames.size() == 1 && have_equal_images(stored.frames[0], frame));
  }
}

}  // namespace
}  // namespace viewcast::capture

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::capture::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
