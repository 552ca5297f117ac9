#include "tools/recording/video_encoder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>
#include <ranges>
#include <vector>

#include "core/base/error.h"
#include "platform/files/write_file.h"
#include "tools/audio/opus_codec.h"

namespace viewcast::recording {
namespace {

// Whether the top-level boxes (ISO/IEC 14496-12) fill the file exactly, and include the index. A box starts with its
// big-endian size and its type; the size 1 means that one of 64 bits follows.
bool is_whole_mp4_file(const std::filesystem::path& path) {
  std::ifstream input(path, std::ios::binary);
  const auto read_integer = [&input](int byte_count) {
    uint64_t value = 0;
    for (int index = 0; index < byte_count; ++index) value = (value << 8) | static_cast<uint8_t>(input.get());
    return value;
  };
  constexpr uint64_t kIndexType = 0x6d6f6f76;  // "moov"
  bool has_index = false;
  for (uint64_t offset = 0, end_offset = input ? file_size(path) : 0; offset < end_offset;) {
    input.seekg(static_cast<std::streamoff>(offset));
    uint64_t size = read_integer(4);
    has_index |= read_integer(4) == kIndexType;
    if (size == 1) size = read_integer(8);
    if (!input || size < 8 || size > end_offset - offset) return false;
    offset += size;
  }
  return has_index;
}

std::vector<std::string> list_arguments(const VideoFormat& format, const std::filesystem::path& audio_path,
                                        const std::filesystem::path& path) {
  std::vector<std::string> arguments;
  const auto append_words = [&arguments](std::string_view text) {
    for (const auto word : std::views::split(text, ' ')) arguments.emplace_back(word.begin(), word.end());
  };
  // The sound's rate is an integer, and the pictures' rate follows it exactly, so that the two never drift apart.
  const int64_t sample_rate = std::lround(format.speed * audio::kSamplesPerSecond);
  // Without -xerror, ffmpeg exits with 0 if it cannot write the end of the file.
  append_words(fmt::format(
      "ffmpeg -v error -xerror -n -f rawvideo -pixel_format rgb24 -video_size {}x{} -framerate {}/{} -i pipe:0",
      format.width, format.height, sample_rate * (1s / 1us), audio::kSamplesPerSecond * (format.period / 1us)));
  // The prefix keeps ffmpeg from reading a name as an option or a URL.
  if (!audio_path.empty()) {
    arguments.insert(arguments.end(), {"-i", "file:" + audio_path.string()});
    append_words(fmt::format("-af asetrate={},aresample={} -c:a aac -b:a 192k", sample_rate, audio::kSamplesPerSecond));
  }
  append_words(
      "-vf scale=out_color_matrix=bt709,format=yuv420p -colorspace bt709 -color_primaries bt709 -color_trc bt709 "
      "-c:v libx264 -preset veryfast -crf 18 -movflags +faststart -f mp4");
  arguments.push_back("file:" + path.string());
  return arguments;
}

}  // namespace

VideoEncoder::VideoEncoder(const VideoFormat& format, const std::filesystem::path& audio_path,
                           const std::filesystem::path& path)
    : path_(path) {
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
    throw_failure(wait_for_exit());
  }
}

int VideoEncoder::wait_for_exit() {
  input_ = FileDescriptor();
  int status = 0;
  return process_id_ != 0 && waitpid(std::exchange(process_id_, 0), &status, 0) > 0 ? status : -1;
}

void VideoEncoder::throw_failure(int status) const {
  const std::string cause = WIFSIGNALED(status) ? fmt::format("was ended by signal {}", WTERMSIG(status))
                                                : "has failed; its own message above has the cause";
  throw std::runtime_error(fmt::format("{}: ffmpeg {}", path_.string(), cause));
}

void VideoEncoder::finish_file() {
  if (const int status = wait_for_exit(); status != 0) throw_failure(status);
  if (!is_whole_mp4_file(path_))
    throw std::runtime_error(fmt::format("{}: ffmpeg has not written the whole file", path_.string()));
}

}  // namespace viewcast::recording
