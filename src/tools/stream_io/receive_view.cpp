#include <fcntl.h>
#include <poll.h>

#include <array>
#include <iterator>
#include <sstream>

#include "platform/files/sync_file.h"
#include "platform/log/log.h"
#include "tools/stream_io/connection_log.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/stream_selector.h"
#include "tools/stream_io/view_log.h"

namespace viewcast {
namespace {

constexpr size_t kMaxRankingLineSize = 8192;

// Writes are unbuffered, so a decoder gets each frame at once. While one blocks, the library drops what expires.
class FrameWriter {
 public:
  FrameWriter(const std::string& path, OutputFormat format) : path_(path), format_(format) {
    if (path.empty()) return;
    file_ = FileDescriptor(path == "-" ? dup(STDOUT_FILENO)
                                       : open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
    if (file_.get() < 0) {
      throw InputError(fmt::format("{}: cannot open: {}", path, std::generic_category().message(errno)));
    }
    if (isatty(file_.get()) != 0) throw InputError(fmt::format("--output {} is a terminal; redirect it", path));
  }

  // Returns whether `event` had a frame to write.
  bool write_event(Viewer& viewer, const viewcast_event& event) {
    selector_.record_event(event);
    const std::span frames(event.frames, event.frame_count);
    if (format_ == OutputFormat::kLayered) {
      const viewcast_frame* frame = selector_.select_frame(frames);
      if (frame != nullptr) write_all_layers(*frame);
      selector_.request_keyframes(viewer, frames, layer_count_);
      return frame != nullptr;
    }
    const auto selection = selector_.select_layers(frames);
    if (selection) write_payload(selection->layers, {});
    selector_.request_keyframes(viewer, frames);
    return selection.has_value();
  }

  // Throws the write errors that the kernel deferred.
  void finish_file() {
    if (path_.empty()) return;
    sync_file(file_.get());
    close_file(std::move(file_));
  }

 private:
  void write_all_layers(const viewcast_frame& frame) {
    std::vector<viewcast_layer> layers = get_layers(frame);
    layer_count_ = trim_undecodable_layers(layers, selector_.is_continuous() ? layer_count_ : 0);
    auto remaining_count = static_cast<uint16_t>(layer_count_);
    for (const viewcast_layer& layer : layers) {
      write_payload(
          {&layer, 1},
          {.version = 2, .remaining_layer_count = --remaining_count, .capture_time_us = frame.capture_time_us});
    }
  }

  // Writes the concatenation of `layers` as one payload.
  void write_payload(std::span<const viewcast_layer> layers, FrameHeader header) const {
    if (path_.empty()) return;
    for (const viewcast_layer& layer : layers) header.payload_size += static_cast<uint32_t>(layer.payload_size);
    header.is_keyframe = layers[0].is_keyframe;
    if (format_ != OutputFormat::kRaw) write_bytes(&header, header.get_size());
    for (const viewcast_layer& layer : layers) write_bytes(layer.payload, layer.payload_size);
  }

  void write_bytes(const void* data, size_t size) const {
    for (ByteSpan rest(static_cast<const uint8_t*>(data), size); !rest.empty();) {
      rest = rest.subspan(check_system_call(write(file_.get(), rest.data(), rest.size()), path_.c_str()));
    }
  }

  std::string path_;
  OutputFormat format_;
  FileDescriptor file_;
  StreamSelector selector_;
  size_t layer_count_ = 0;  // Of the last frame.
};

void request_streams(Viewer& viewer, const std::vector<std::string>& ranking, size_t max_layer_count) {
  for (const std::string& stream : ranking) {
    if (max_layer_count != 0) viewer.set_layer_limit(stream, max_layer_count);
  }
  viewer.set_ranking(ranking);
}

// Each line of standard input is a ranking. A bad line is reported, and the view stays.
class RankingReader {
 public:
  explicit RankingReader(const OutputOptions& options)
      : descriptor_(options.reads_rankings ? STDIN_FILENO : -1), max_layer_count_(options.max_layer_count) {}

  // Negative after the end of the input, so that poll ignores it.
  [[nodiscard]] int get_file_descriptor() const { return descriptor_; }

  // Returns at once if no input waits.
  void read_rankings(Viewer& viewer) {
    pollfd request{.fd = descriptor_, .events = POLLIN};
    if (poll(&request, 1, 0) <= 0) return;
    std::array<char, 4096> chunk{};
    const size_t size = check_system_call(read(descriptor_, chunk.data(), chunk.size()), "standard input");
    for (const char character : std::string_view(chunk.data(), size)) {
      if (character == '\n') {
        apply_line(viewer);
      } else if (line_ += character; line_.size() > kMaxRankingLineSize) {
        throw InputError(fmt::format("standard input: a ranking exceeds {} bytes", kMaxRankingLineSize));
      }
    }
    if (size > 0) return;
    apply_line(viewer);
    descriptor_ = -1;
  }

 private:
  void apply_line(Viewer& viewer) {
    constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
    if (line_.starts_with(kByteOrderMark)) line_.erase(0, kByteOrderMark.size());
    std::istringstream words(std::exchange(line_, {}));
    const std::vector<std::string> ranking(std::istream_iterator<std::string>(words), {});
    ++line_number_;
    try {
      if (!ranking.empty()) request_streams(viewer, ranking, max_layer_count_);
    } catch (const Error& error) {
      write_log_line("standard input:{}: {}", line_number_, error.what());
    }
  }

  int descriptor_;
  size_t max_layer_count_;
  std::string line_;
  uint64_t line_number_ = 0;
};

}  // namespace

void receive_view(const ConnectionOptions& connection, const OutputOptions& options) {
  viewcast_viewer_options viewer_options = options.viewer;
  viewer_options.accepts_partial_frames |= options.max_layer_count != 0;
  auto viewer = create_client<Viewer>(connection, viewer_options);
  try {
    request_streams(viewer, options.ranking, options.max_layer_count);
  } catch (const Error& error) {
    throw InputError(fmt::format("--stream: {}", error.what()));
  }
  FrameWriter writer(options.path, options.format);
  RankingReader ranking_reader(options);
  ConnectionLog connection_log(connection);
  ViewLog view_log;
  int64_t frame_count = 0;
  TimePoint last_frame_time = read_process_clock();
  while (frame_count != options.max_frame_count) {
    // An event is always pending while the output's reader is slow.
    ranking_reader.read_rankings(viewer);
    if (const std::optional<viewcast_event> event = viewer.poll_event()) {
      view_log.record_event(*event);
      if (writer.write_event(viewer, *event)) {
        last_frame_time = read_process_clock();
        ++frame_count;
      }
      continue;
    }
    connection_log.record_state(viewer);
    if (options.timeout_s && to_seconds(read_process_clock() - last_frame_time) > *options.timeout_s) {
      throw std::runtime_error(
          fmt::format("no frame within --timeout-s = {} ({})", *options.timeout_s, connection_log.get_state()));
    }
    std::array<pollfd, 2> requests{{{.fd = viewer.get_file_descriptor(), .events = POLLIN},
                                    {.fd = ranking_reader.get_file_descriptor(), .events = POLLIN}}};
    poll(requests.data(), requests.size(), kStatusInterval / 1ms);
  }
  writer.finish_file();
  write_log_line("received {} frames", frame_count);
}

}  // namespace viewcast
