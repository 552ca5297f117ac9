// Writes the subscribed frames and messages, with a chunk at least once a second, and then the verdict.
#include <algorithm>
#include <thread>

#include "platform/log/log.h"
#include "sdk/client/socket_host.h"
#include "tools/recording/output_file.h"
#include "tools/recording/recorded_layout.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_writer.h"
#include "tools/recording/stream_recorder.h"
#include "tools/recording/track_recorder.h"
#include "tools/stream_io/connection_log.h"

namespace viewcast::recording {
namespace {

constexpr Duration kChunkInterval = 1s;
constexpr Duration kPollInterval = 10ms;
// Beyond the deadline, for the frame or report that ends a source: the slowest camera's period, and a failover.
constexpr Duration kDrainTimeout = 2s;

SocketHost create_socket_host(const ConnectionOptions& connection) {
  const std::vector<const char*> addresses = detail::get_c_strings(connection.gateway_addresses);
  return SocketHost({addresses.data(), addresses.size(), connection.credential_path.c_str()});
}

class Recorder {
 public:
  explicit Recorder(const RecordOptions& options)
      : options_(options),
        host_(create_socket_host(options.connection)),
        streams_(host_.get_client_host(), options, read_process_clock()),
        tracks_(options),
        file_(options.file),
        connection_log_(options.connection) {
    host_.start_thread(streams_);
  }
  ~Recorder() {
    streams_.request_leave();
    host_.stop_thread();
  }

  [[nodiscard]] uint64_t get_frame_count() const { return frame_count_; }

  // The client's thread keeps receiving while the disk or the log blocks this one, so neither is used under its mutex.
  void poll_sources() {
    std::this_thread::sleep_for(kPollInterval);
    auto lock = streams_.lock_state();
    const std::vector<Capture> captures = streams_.take_captures();
    const std::vector<std::string> log_lines = streams_.take_log_lines();
    const bool is_connected = streams_.get_subscription().get_active_gateway() != PeerId::kNone;
    const char* connection_error = streams_.get_connection_error();
    std::vector<std::string> site_names;
    for (const SiteLayout& site : streams_.get_layout().sites) site_names.push_back(site.site_name);
    lock.unlock();
    if (const char* error = host_.get_thread_error()) throw std::runtime_error(error);
    host_.request_advance();
    connection_log_.record_state(is_connected, connection_error);
    for (const std::string& line : log_lines) write_log_line("{}", line);
    for (const Capture& capture : captures) write_capture(capture);
    tracks_.write_messages(writer_, unix_offset_us_, site_names);
    if (read_process_clock() >= flush_time_) {
      flush_time_ = read_process_clock() + kChunkInterval;
      write_changed_layout();
      writer_.flush_chunk();
    }
    file_.poll_tasks();
  }

  // Receives what was captured until now, and finishes the file.
  Verdict finish_recording() {
    const TimePoint stop_time = read_process_clock();
    tracks_.stop_recording();
    auto lock = streams_.lock_state();
    streams_.stop_recording(stop_time);
    const TimePoint timeout_time = stop_time + streams_.get_subscription().get_deadline() + kDrainTimeout;
    do {
      lock.unlock();
      poll_sources();
      lock.lock();
    } while ((streams_.expects_frames() || tracks_.get_completeness().expects_messages()) &&
             read_process_clock() < timeout_time);
    const std::vector<Capture> captures = streams_.take_remaining_captures();
    Verdict verdict;
    streams_.append_verdict(options_.tolerances, verdict);
    lock.unlock();
    for (const Capture& capture : captures) write_capture(capture);
    if (frame_count_ == 0 && verdict.failures.empty() && (options_.viewpoint || !options_.ranking.empty()))
      verdict.failures.emplace_back(verdict.details.empty() ? "the viewpoint ranks no stream" : "it has no frame");
    tracks_.get_completeness().append_verdict(options_.tolerances, verdict);
    write_changed_layout();
    writer_.finish_file();
    file_.finish_file();
    return verdict;
  }

 private:
  [[nodiscard]] uint64_t to_unix_ns(TimePoint time) const {
    return static_cast<uint64_t>(to_api_time(time).count() + unix_offset_us_) * 1000;
  }

  // The sites' ticks differ by their clock errors, so the first capture of a tick states the time of its instant.
  void write_capture(const Capture& capture) {
    auto lock = streams_.lock_state();
    const std::string stream_name = streams_.get_stream_name(capture.stream);
    const Duration period = streams_.get_subscription().get_tick_period();
    lock.unlock();
    if (std::chrono::abs(capture.get_tick_time() - instant_time_) >= period / 2) {
      instant_time_ = capture.get_tick_time();
      instant_time_ns_ = to_unix_ns(instant_time_);
    }
    std::vector<RecordedLayer> layers;
    for (const auto& layer : capture.layers) {
      if (layer) layers.push_back({layer->is_keyframe, layer->payload});
    }
    writer_.write_frame({.stream_name = stream_name,
                         .instant_time_ns = instant_time_ns_,
                         .capture_time_ns = to_unix_ns(capture.capture_time),
                         .epoch = capture.envelope.epoch,
                         .sequence = capture.envelope.sequence,
                         .is_keyframe = layers.front().is_keyframe,
                         .payload = layers.front().payload,
                         .upper_layers = {layers.begin() + 1, layers.end()},
                         .tick_period_us = static_cast<uint32_t>(period.count())});
    ++frame_count_;
  }

  // Writes the layout if it differs from the last one in more than its dancers, which may move all the time.
  void write_changed_layout() {
    auto lock = streams_.lock_state();
    const SpaceLayout layout = streams_.get_layout();
    lock.unlock();
    SpaceLayout fixed_layout = layout;
    for (SiteLayout& site : fixed_layout.sites) site.dancer_positions.clear();
    const std::string fixed_text = format_layout(fixed_layout);
    if (layout.sites.empty() || std::exchange(fixed_layout_text_, fixed_text) == fixed_text) return;
    writer_.write_layout(to_unix_ns(read_process_clock()), format_layout(layout));
  }

  const RecordOptions& options_;
  SocketHost host_;
  StreamRecorder streams_;
  TrackRecorder tracks_;
  OutputFile file_;
  RecordingWriter writer_{[this](ByteSpan bytes) { file_.append_bytes(bytes); }};
  ConnectionLog connection_log_;
  // Adding it converts the library's clock to Unix time.
  int64_t unix_offset_us_ = (std::chrono::system_clock::now().time_since_epoch() - read_api_clock()) / Duration(1);
  TimePoint flush_time_ = read_process_clock() + kChunkInterval;
  TimePoint instant_time_ = kDistantPast;
  uint64_t instant_time_ns_ = 0;
  std::string fixed_layout_text_;
  uint64_t frame_count_ = 0;
};

}  // namespace

bool record_view(const RecordOptions& options, const std::function<bool(uint64_t)>& should_stop) {
  Recorder recorder(options);
  while (!should_stop(recorder.get_frame_count())) recorder.poll_sources();
  const Verdict verdict = recorder.finish_recording();
  write_log_line("recorded {} frames", recorder.get_frame_count());
  for (const std::string& line : verdict.details) write_log_line("{}", line);
  for (const std::string& failure : verdict.failures)
    write_log_line("viewcast: {} is incomplete: {}", options.file.string(), failure);
  return verdict.failures.empty();
}

}  // namespace viewcast::recording
