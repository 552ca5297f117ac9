// The raw pipe of docs/capture.md: each frame is a line of JSON, the depths and the colours. Stored rooms and
// calibration snapshots have the same format.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "core/base/error.h"
#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

// The input ends within a frame, as it does when its writer dies.
class TruncatedFrameError : public InputError {
 public:
  using InputError::InputError;
};

class FrameReader {
 public:
  static constexpr size_t kMaxHeaderSize = 4096;

  // Fills the start of the buffer and returns its size, which is 0 only at the end of the input.
  using ReadBytes = std::function<size_t(std::span<char>)>;

  FrameReader(std::string name, ReadBytes read_bytes) : name_(std::move(name)), read_bytes_(std::move(read_bytes)) {}

  // Empty at the end of the input. Throws InputError for a malformed frame, or TruncatedFrameError.
  std::optional<DepthFrame> read_frame();

 private:
  std::optional<std::string> read_header();
  void read_pixels(std::span<char> destination);
  [[noreturn]] void reject_truncated_frame() const;

  std::string name_;
  ReadBytes read_bytes_;
  std::string buffer_;
  uint64_t frame_count_ = 0;
};

std::string format_frame(const DepthFrame& frame);

// The file has at least one frame, and all have one sensor model. Both throw InputError.
std::vector<DepthFrame> load_frames(const std::filesystem::path& path);
// Creates the directory, and replaces the file atomically.
void store_frames(const std::filesystem::path& path, const std::vector<DepthFrame>& frames);

// Creates or replaces a file. After an error or a crash, it has its old or its new content.
void store_file(const std::filesystem::path& path, std::string_view content);

}  // namespace viewcast::capture
