// ffmpeg as a child process that encodes pictures and a WAV file as H.264 and AAC in MP4.
#pragma once

#include <filesystem>

#include "core/base/units.h"
#include "platform/files/file_descriptor.h"

namespace viewcast::recording {

struct VideoFormat {
  int width = 0;
  int height = 0;
  Duration period{};  // In the recording.
  double speed = 1;
};

class VideoEncoder {
 public:
  // An empty audio_path gives no sound. Throws InputError if ffmpeg cannot be started.
  VideoEncoder(const VideoFormat& format, const std::filesystem::path& audio_path, const std::filesystem::path& path);
  VideoEncoder(const VideoEncoder&) = delete;
  VideoEncoder& operator=(const VideoEncoder&) = delete;
  ~VideoEncoder() { wait_for_exit(); }

  // These two throw std::runtime_error if ffmpeg fails, or its file is not whole. A picture has red, green and blue of
  // each pixel.
  void write_picture(std::string_view picture);
  void finish_file();

 private:
  // Returns ffmpeg's wait status, or -1.
  int wait_for_exit();
  [[noreturn]] void throw_failure(int status) const;

  std::filesystem::path path_;
  FileDescriptor input_;
  pid_t process_id_ = 0;
};

}  // namespace viewcast::recording
