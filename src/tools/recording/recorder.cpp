#include "tools/recording/recorder.h"

#include <thread>

#include "tools/recording/recorded_layout.h"

namespace viewcast::recording {
namespace {

constexpr Duration kChunkInterval = 1s;
constexpr Duration kPollInterval = 10ms;
// Beyond the deadline and the frame period, for the frame or report that ends a source. It outlasts a failover.
constexpr Duration kDrainTimeout = 2s;

}  // namespace

int64_t read_wall_clock_offset_us() {
  return (std::chrono::system_clock::now().time_since_epoch() - read_api_clock()) / Duration(1);
}

Recorder::Recorder(const RecordOptions& options, TimePoint track_start_time)
    : options_(options),
      streams_(options, read_process_clock()),
      tracks_(options, track_start_time),
      connection_log_(options.connection),
      flush_time_(read_process_clock() + kChunkInterval) {}

void Recorder::poll_sources(RecordingSink& sink) {
  std::this_thread::sleep_for(kPollInterval);
  const std::vector<Capture> captures = streams_.take_captures();
  const SessionState& state = streams_.get_session_state();
  connection_log_.record_state(state.is_connected, state.connection_error);
  for (const Capture& capture : captures) write_capture(sink, capture);
  std::vector<std::string> site_names;
  for (const SiteLayout& site : streams_.get_layout().sites) site_names.push_back(site.site_name);
  tracks_.write_messages(sink, unix_offset_us_, site_names);
  if (read_process_clock() >= flush_time_) {
    flush_time_ = read_process_clock() + kChunkInterval;
    write_changed_layout(sink);
    sink.flush_chunk();
  }
  sink.poll_tasks();
}

Verdict Recorder::finish_recording(RecordingSink& sink) {
  const TimePoint stop_time = read_process_clock();
  tracks_.stop_recording();
  streams_.stop_recording(stop_time);
  const SessionState& state = streams_.get_session_state();
  const TimePoint timeout_time = stop_time + state.deadline + state.tick_period + kDrainTimeout;
  do {
    poll_sources(sink);
  } while ((streams_.expects_frames() || tracks_.get_completeness().expects_messages()) &&
           read_process_clock() < timeout_time);
  for (const Capture& capture : streams_.take_remaining_captures()) write_capture(sink, capture);
  Verdict verdict;
  streams_.append_verdict(options_.tolerances, verdict);
  if (frame_count_ == 0 && verdict.failures.empty() && (options_.viewpoint || !options_.ranking.empty()))
    verdict.failures.emplace_back(verdict.details.empty() ? "the viewpoint ranks no stream" : "it has no frame");
  tracks_.get_completeness().append_verdict(options_.tolerances, verdict);
  write_changed_layout(sink);
  return verdict;
}

std::vector<SourceAccount> Recorder::list_accounts() {
  std::vector<SourceAccount> accounts;
  streams_.append_accounts(accounts);
  const auto convert_time = [](TimePoint& time) { time = TimePoint(to_api_time(time)); };
  for (SourceAccount& account : accounts) {
    convert_time(account.last_item_time);
    if (account.item_count > 0) convert_time(account.first_item_time);
    for (Gap& gap : account.gaps) {
      convert_time(gap.start_time);
      convert_time(gap.end_time);
    }
  }
  tracks_.get_completeness().append_accounts(accounts);
  return accounts;
}

uint64_t Recorder::to_unix_ns(TimePoint time) const {
  return static_cast<uint64_t>(to_api_time(time).count() + unix_offset_us_) * 1000;
}

// The sites' ticks differ by their clock errors, so the first capture of a tick states the time of its instant.
void Recorder::write_capture(RecordingSink& sink, const Capture& capture) {
  const Duration period = streams_.get_session_state().tick_period;
  if (std::chrono::abs(capture.get_tick_time() - instant_time_) >= period / 2) {
    instant_time_ = capture.get_tick_time();
    instant_time_ns_ = to_unix_ns(instant_time_);
  }
  std::vector<RecordedLayer> layers;
  for (const auto& layer : capture.layers) {
    if (layer) layers.push_back({layer->is_keyframe, layer->payload});
  }
  sink.write_frame({.stream_name = streams_.get_stream_name(capture.stream),
                    .instant_time_ns = instant_time_ns_,
                    .capture_time_ns = to_unix_ns(capture.capture_time),
                    .epoch = capture.envelope.epoch,
                    .sequence = capture.envelope.sequence,
                    .is_keyframe = layers.front().is_keyframe,
                    .payload = layers.front().payload,
                    .upper_layers = {layers.begin() + 1, layers.end()},
                    .tick_period_us = static_cast<uint32_t>(period.count())},
                   capture.is_private);
  ++frame_count_;
}

// Writes the layout if it differs from the last one in more than its dancers, which may move all the time.
void Recorder::write_changed_layout(RecordingSink& sink) {
  SpaceLayout fixed_layout = streams_.get_layout();
  for (SiteLayout& site : fixed_layout.sites) site.dancer_positions.clear();
  const std::string fixed_text = format_layout(fixed_layout);
  if (fixed_layout.sites.empty() || std::exchange(fixed_layout_text_, fixed_text) == fixed_text) return;
  sink.write_layout(to_unix_ns(read_process_clock()), streams_.get_layout());
}

}  // namespace viewcast::recording
