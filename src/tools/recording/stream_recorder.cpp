#include "tools/recording/stream_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/viewer/refusal_text.h"
#include "core/wire/codec.h"
#include "sdk/client/viewer_conversion.h"

namespace viewcast::recording {
namespace {

// Bounds what a loss, or a viewer that joins a replay, costs an inter-coded layer.
constexpr Duration kKeyframeInterval = 2s;
// From a camera's entry into the layout to the ranking that results. The site's live dancers arrive after its layout.
constexpr Duration kMaxRankingDelay = 1s;
// The transport completes a frame whose last segment started before the deadline.
constexpr Duration kArrivalMargin = 100ms;

}  // namespace

StreamRecorder::StreamRecorder(const ClientHost& host, const RecordOptions& options, TimePoint start_time)
    : ClientEndpoint(host, Role::kViewer),
      subscription_({.site = get_identity().get_site_id(),
                     .deadline = Duration(options.viewer.deadline_us),
                     .accepts_partial_frames = options.viewer.accepts_partial_frames,
                     .keyframe_interval = kKeyframeInterval},
                    *this),
      source_(create_ranker("")),
      completeness_(start_time),
      has_viewpoint_(options.viewpoint) {
  const auto error = options.viewpoint ? source_.set_viewpoint(start_time, convert_viewpoint(*options.viewpoint))
                                       : source_.set_stream_names(options.ranking);
  if (error) throw InputError(*error);
  update_required_streams(start_time);
}

void StreamRecorder::on_gateway_connected(TimePoint now, PeerId gateway, uint16_t gateway_index) {
  subscription_.add_gateway(now, gateway, gateway_index);
  send_state(now, gateway, Topic::kLayoutRequest, std::array{uint8_t{1}});
}

void StreamRecorder::on_gateway_disconnected(TimePoint /*now*/, PeerId gateway) {
  subscription_.remove_gateway(gateway);
  layout_messages_.erase(gateway);
}

void StreamRecorder::on_gateway_message(TimePoint /*now*/, PeerId gateway, Topic topic, ByteSpan message) {
  subscription_.receive_message(gateway, topic, message);
  if (topic == Topic::kSpaceLayout || topic == Topic::kDancerPositions)
    layout_messages_[gateway][topic].assign(message.begin(), message.end());
}

TimePoint StreamRecorder::advance_client(TimePoint now) {
  const TimePoint next_time = subscription_.advance(now);
  if (subscription_.get_deadline() > 0us) get_transport().set_deadline(subscription_.get_deadline());
  return next_time;
}

void StreamRecorder::on_frame_completed(TimePoint now, PeerId /*peer*/, const FramePointer& frame) {
  if (const auto parsed = subscription_.parse_frame(now, frame->get_info(), frame->get_bytes()))
    queue_.add_frame(*parsed, now + subscription_.get_deadline() + kArrivalMargin);
}

void StreamRecorder::send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) {
  get_transport().set_state(now, gateway, topic, value);
}

void StreamRecorder::send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) {
  get_transport().send_event(now, gateway, topic, event);
}

TimePoint StreamRecorder::get_last_receive_time(PeerId gateway) const {
  return get_transport().get_last_receive_time(gateway);
}

std::vector<Capture> StreamRecorder::take_captures() {
  const TimePoint now = get_time();
  follow_layout(now);
  update_required_streams(now);
  report_refusals(now);
  return release_captures(now);
}

void StreamRecorder::follow_layout(TimePoint now) {
  if (subscription_.get_active_gateway() == PeerId::kNone) return;
  for (const std::string& name : subscription_.get_status().site_names) source_.record_site_name(name);
  source_.record_statuses(now, subscription_.get_status().streams);
  std::map<Topic, ByteVector>& messages = layout_messages_[subscription_.get_active_gateway()];
  if (const ByteVector& message = messages[Topic::kDancerPositions];
      message != applied_messages_[Topic::kDancerPositions]) {
    applied_messages_[Topic::kDancerPositions] = message;
    source_.set_live_dancers(now, decode_message<SpaceDancers>(message).value_or(SpaceDancers{}));
  }
  const ByteVector& message = messages[Topic::kSpaceLayout];
  if (message.empty() || message == applied_messages_[Topic::kSpaceLayout]) return;
  applied_messages_[Topic::kSpaceLayout] = message;
  auto layout = decode_message<SpaceLayout>(message);
  if (!layout || source_.set_layout(now, std::move(*layout)) || !has_viewpoint_) return;
  for (const SiteLayout& site : get_layout().sites) {
    for (const CameraLayout& camera : site.cameras)
      layout_entry_times_.try_emplace({make_site_id(site.site_name), camera.camera_index}, now);
  }
}

void StreamRecorder::update_required_streams(TimePoint now) {
  std::vector<StreamId> ranking = source_.get_ranking();
  // The ranker replaces an offline stream within its site, and the recording then lacks that stream.
  std::vector<StreamId> required = ranking;
  std::ranges::copy_if(source_.get_avoided_streams(), std::back_inserter(required),
                       [&](StreamId stream) { return std::ranges::count(ranking, stream.site, &StreamId::site) > 0; });
  // A site that stops leaves the layout before its last frames arrive, which must not end its streams' intervals.
  std::ranges::copy_if(required_streams_, std::back_inserter(required), [&](StreamId stream) {
    const auto is_source = [&](const SiteLayout& site) { return make_site_id(site.site_name) == stream.site; };
    return has_viewpoint_ && std::ranges::none_of(get_layout().sites, is_source) &&
           std::ranges::count(required, stream) == 0;
  });
  required_streams_ = required;
  if (stop_time_ == kNever) {
    completeness_.set_required_streams(now, required);
    if (std::exchange(logged_ranking_, ranking) != ranking) {
      std::string& line = log_lines_.emplace_back("view:");
      for (const StreamId stream : ranking) line += " " + source_.get_stream_name(stream);
    }
  } else {
    completeness_.set_required_streams(stop_time_, {});
  }
  for (auto& [stream, entry_time] : layout_entry_times_) {
    if (entry_time >= stop_time_ || (stop_time_ == kNever && now - entry_time < kMaxRankingDelay)) continue;
    if (std::ranges::count(logged_ranking_, stream) > 0) completeness_.record_late_camera(stream, entry_time);
    entry_time = kNever;
  }
  std::vector<StreamId> retained = source_.get_avoided_streams();
  for (const StreamId stream : completeness_.list_subscribed_streams()) {
    if (std::ranges::count(ranking, stream) == 0) ranking.push_back(stream);
    std::erase(retained, stream);
  }
  subscription_.set_streams(std::move(ranking), std::move(retained));
}

StreamRefusal StreamRecorder::describe_refusal(StreamState state, const RefusalDetail& detail) const {
  if (!is_refusal(state)) return {};
  const std::string text =
      format_refusal_text(detail, source_.get_site_name(detail.site), source_.get_site_name(detail.peer_site));
  return {.text = text.empty() ? "the gateway states no cause" : text, .cause = detail.cause};
}

void StreamRecorder::report_refusals(TimePoint now) {
  const std::vector<StreamStatus>& statuses = subscription_.get_status().streams;
  for (const StreamId stream : completeness_.list_subscribed_streams()) {
    StreamRefusal refusal;
    if (subscription_.get_active_gateway() == PeerId::kNone) refusal.text = "no active gateway answers";
    if (const auto status = std::ranges::find(statuses, stream, &StreamStatus::stream); status != statuses.end()) {
      refusal = describe_refusal(status->state, status->detail);
      if (!refusal.text.empty()) log_stream_state(stream, fmt::format("refused ({})", refusal.text));
      if (status->state == StreamState::kFlowing) log_stream_state(stream, "granted");
      for (const LayerStatus& layer : status->layers) {
        if (refusal.text.empty()) refusal = describe_refusal(layer.state, layer.detail);
      }
    }
    completeness_.record_refusal(now, stream, refusal);
  }
}

void StreamRecorder::log_stream_state(StreamId stream, const std::string& state) {
  if (std::exchange(logged_states_[stream], state) != state)
    log_lines_.push_back(fmt::format("stream {}: {}", source_.get_stream_name(stream), state));
}

std::vector<StreamId> StreamRecorder::list_flowing_streams() const {
  if (subscription_.get_active_gateway() == PeerId::kNone) return {};
  std::vector<StreamId> streams = completeness_.list_subscribed_streams();
  for (const StreamStatus& status : subscription_.get_status().streams) {
    if (is_refusal(status.state)) std::erase(streams, status.stream);
  }
  return streams;
}

std::vector<Capture> StreamRecorder::release_captures(TimePoint now) {
  std::vector<Capture> captures;
  while (auto capture = queue_.take_capture(now, subscription_.get_tick_period(), list_flowing_streams())) {
    const size_t layer_count = completeness_.record_capture(*capture);
    std::ranges::fill(std::span(capture->layers).subspan(layer_count), std::nullopt);
    if (layer_count > 0) captures.push_back(std::move(*capture));
  }
  return captures;
}

void StreamRecorder::append_verdict(const Tolerances& tolerances, Verdict& verdict) {
  completeness_.append_verdict(
      stop_time_, tolerances, [this](StreamId stream) { return get_stream_name(stream); }, verdict);
}

const std::string& StreamRecorder::get_stream_name(StreamId stream) {
  std::string& name = stream_names_[stream];
  if (name.empty()) name = fmt::format("{}/{}", source_.get_site_name(stream.site), stream.camera_index);
  return name;
}

}  // namespace viewcast::recording
