#include "tools/recording/video_encoder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <vector>

#include "core/base/error.h"
#include "platform/files/write_file.h"

namespace viewcast::recording {
namespace {

constexpr const char* kFailureMessage = "ffmpeg has failed; it needs the encoders libx264 and aac";

std::vector<std::string> list_arguments(const VideoFormat& format, const std::filesystem::path& audio_path,
                                        const std::filesystem::path& path) {
  std::vector<std::string> arguments;
  const auto append_words = [&arguments](std::string_view text) {
    for (const auto word : std::views::split(text, ' ')) arguments.emplace_back(word.begin(), word.end());
  };
  // A period of 66,667 us stands for 15 pictures a second.
  append_words(
      fmt::format("ffmpeg -v error -n -f rawvideo -pixel_format rgb24 -video_size {}x{} -framerate {:.4g} -i pipe:0",
                  format.width, format.height, 1 / to_seconds(format.period)));
  // The prefix keeps ffmpeg from reading a name as an option or a URL.
  if (!audio_path.empty())
    arguments.insert(arguments.end(), {"-i", "file:" + audio_path.string(), "-c:a", "aac", "-b:a", "192k"});
  append_words(
      "-vf scale=out_color_matrix=bt709,format=yuv420p -colorspace bt709 -color_primaries bt709 -color_trc bt709 "
      "-c:v libx264 -preset veryfast -crf 18 -movflags +faststart -f mp4");
  arguments.push_back("file:" + path.string());
  return arguments;
}

}  // namespace

VideoEncoder::VideoEncoder(const VideoFormat& format, const std::filesystem::path& audio_path,
                           const std::filesystem::path& path) {
  std::signal(SIGPIPE, SIG_IGN);
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(ends[0]);
  input_ = FileDescriptor(ends[1]);
  std::vector<std::string> arguments = list_arguments(format, audio_path, path);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, read_end.get(), STDIN_FILENO);
  const int error = posix_spawnp(&process_id_, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw InputError(fmt::format("an MP4 file needs the package ffmpeg: {}", std::generic_category().message(error)));
}

void VideoEncoder::write_picture(std::string_view picture) {
  try {
    write_all_bytes(input_.get(), picture);
  } catch (const std::system_error&) {
    throw std::runtime_error(kFailureMessage);
  }
}

bool VideoEncoder::wait_for_exit() {
  input_ = FileDescriptor();
  int status = 0;
  return process_id_ != 0 && waitpid(std::exchange(process_id_, 0), &status, 0) > 0 && status == 0;
}

void VideoEncoder::finish_file() {
  if (!wait_for_exit()) throw std::runtime_error(kFailureMessage);
}

}  // namespace viewcast::recording
