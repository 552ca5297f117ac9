#include "core/last_hop/show.h"

#include <numeric>

#include "core/wire/frame_envelope.h"

namespace viewcast {
namespace {

// The viewers' clocks are unrelated to the LastHop's.
constexpr Duration kViewerClockOffset = 1234s;
constexpr Duration kAudioPeriod = 20ms;
constexpr uint32_t kKeyframeInterval = 30;

DataTrackDescriptor make_audio_descriptor(const ShowOptions& options, size_t index) {
  const std::string name = "audio" + std::to_string(index);
  return {"nyc", index == 0 ? options.first_audio_track_name.value_or(name) : name, "opus", 64000, 50, 1};
}

}  // namespace

void ShowViewer::set_ranking(const std::vector<uint16_t>& camera_indexes) {
  pending_ranking_.emplace();
  for (const uint16_t index : camera_indexes) pending_ranking_->push_back("nyc/" + std::to_string(index));
  next_time_ = kDistantPast;
}

void ShowViewer::activate_socket() {
  is_standby = false;
  next_time_ = TimePoint(time_ + kViewerClockOffset);
  browser_.activate_socket(next_time_, id);
}

void ShowViewer::reconnect(LastHop& last_hop, PeerId session, LinkOptions link) {
  browser_.close_socket(TimePoint(time_ + kViewerClockOffset), id);
  last_hop.close_session(TimePoint(time_), std::exchange(id, session));
  EXPECT_EQ(last_hop.open_session(TimePoint(time_), id, {}), std::nullopt);
  link_ = ModelledLink(std::move(link));
  is_open_ = false;
}

void ShowViewer::send_message(PeerId /*socket*/, ByteSpan message) {
  if (message[0] == static_cast<uint8_t>(RecordType::kAcknowledgment)) ++counts.acknowledgment_count;
  link_.send_upstream(time_, message);
}

void ShowViewer::send_message(Duration time, const StreamMessage& message) {
  ByteVector bytes;
  for (const ByteSpan part : message.parts) bytes.insert(bytes.end(), part.begin(), part.end());
  EXPECT_EQ(bytes.size(), message.size);
  ++counts.message_count;
  counts.received_size += bytes.size();
  link_.send_downstream(time, std::move(bytes));
}

void ShowViewer::advance(Duration time, LastHop& last_hop) {
  time_ = time;
  const TimePoint now(time + kViewerClockOffset);
  if (!std::exchange(is_open_, true)) browser_.open_socket(now, id, is_standby);
  while (const auto message = link_.take_upstream(time)) last_hop.receive_message(TimePoint(time), id, *message);
  while (auto message = link_.take_downstream(time)) {
    if (!error) error = browser_.receive_message(now, id, std::make_shared<ByteVector>(std::move(*message)));
    next_time_ = now;
  }
  ViewerCore* core = browser_.get_core();
  if (core == nullptr || now < next_time_) return;
  if (const auto ranking = std::exchange(pending_ranking_, {})) {
    EXPECT_FALSE(core->set_ranking(now, *ranking));
  }
  if (is_listening && !std::exchange(has_subscribed_, true)) {
    EXPECT_FALSE(browser_.get_subscriber().set_patterns(now, std::vector<std::string>{"*/*"}, DataDeliveryMode::kLive));
  }
  browser_.advance(now);
  while (const auto event = core->poll_event(now)) record_event(now, *event);
  while (has_subscribed_) {
    const auto message = browser_.get_subscriber().poll_message(now);
    if (!message) break;
    ++counts.audio_count;
    counts.skipped_audio_count += record_sequence(message->descriptor.name, message->message.sequence);
  }
  next_time_ = browser_.advance(now);
}

uint64_t ShowViewer::record_sequence(const std::string& name, uint64_t sequence) {
  const auto [entry, is_first] = last_sequences_.try_emplace(name, sequence);
  return is_first ? 0 : sequence - std::exchange(entry->second, sequence) - 1;
}

void ShowViewer::record_event(TimePoint now, const ViewerEvent& event) {
  if (event.type == ViewerEvent::Type::kStreamStatus) {
    causes_[event.stream.camera_index] = event.detail.cause;
    if (event.reason != RefusalReason::kNone) refusal_reasons.insert(event.reason);
  }
  if (event.type != ViewerEvent::Type::kInstant) return;
  ++counts.instant_count;
  const TimePoint capture_time = event.frames.at(0).source_capture_time;
  if (std::exchange(last_capture_time_, capture_time) >= capture_time) ++counts.out_of_order_count;
  std::vector<StreamId> streams;
  for (const PlayoutFrame& frame : event.frames) {
    streams.push_back(frame.stream);
    counts.skipped_frame_counts[frame.stream.camera_index] +=
        record_sequence(browser_.get_core()->get_stream_name(frame.stream), frame.sequence);
    for (size_t layer = 0; layer < frame.get_layer_count(); ++layer)
      ++counts.frames[frame.stream.camera_index].at(layer);
    counts.max_latency = std::max(counts.max_latency, now - frame.capture_time);
    causes_[frame.stream.camera_index] = frame.missing_layer.cause;
    EXPECT_EQ(frame.payload.back(), static_cast<uint8_t>(frame.sequence));
  }
  if (std::exchange(last_streams_, streams) != streams) ++counts.stream_set_change_count;
  counts.max_gap = std::max(counts.max_gap, now - std::exchange(last_instant_time_, now).value_or(now));
}

RefusalCause ShowViewer::get_cause(uint16_t camera_index) const {
  return causes_.contains(camera_index) ? causes_.at(camera_index) : RefusalCause::kNone;
}

Show::Show(ShowOptions show_options) : options(std::move(show_options)), last_hop(options.config) {
  const SpaceTiming timing{.deadline = options.deadline,
                           .frames_per_second = static_cast<float>(1 / to_seconds(kPeriod)),
                           .clock_id = kClockId};
  send_input(UpstreamState{Topic::kGatewayRole, encode_message(GatewayRole{.is_active = true, .term = 1})});
  send_input(UpstreamState{Topic::kSpaceTiming, encode_message(timing)});
  send_input(UpstreamClock{kClockId, encode_message(GatewayClock{})});
  UpstreamStatuses statuses;
  for (size_t index = 0; index < options.cameras.size(); ++index) statuses.streams.push_back(make_status(index));
  send_input(statuses);
  DataCatalog catalog;
  for (size_t index = 0; index < options.audio_track_count; ++index)
    catalog.routes.push_back({.descriptor = make_audio_descriptor(options, index)});
  send_input(UpstreamState{Topic::kDataCatalog, encode_message(catalog)});
}

StreamStatus Show::make_status(uint16_t camera_index) const {
  const CameraOptions& camera = options.cameras.at(camera_index);
  StreamStatus status{.stream = {kSite, camera_index}, .state = StreamState::kFlowing};
  for (size_t layer = 0; layer < camera.layer_sizes.size(); ++layer) {
    const bool is_inter_coded = camera.keyframe_size > 0 && layer + 1 == camera.layer_sizes.size();
    const size_t size = camera.layer_sizes[layer];
    const size_t mean_size = is_inter_coded ? size + (camera.keyframe_size / kKeyframeInterval) : size;
    status.layers.push_back(
        {.state = StreamState::kFlowing,
         .descriptor = {.rate = BitRate::from_transfer(static_cast<double>(mean_size), kPeriod),
                        .burst_size = static_cast<uint32_t>(is_inter_coded ? camera.keyframe_size : size),
                        .period = kPeriod,
                        .utility = 1.0F / static_cast<float>(camera.layer_sizes.size()),
                        .layer_count = static_cast<uint8_t>(camera.layer_sizes.size()),
                        .is_inter_coded = is_inter_coded}});
  }
  return status;
}

ShowViewer& Show::add_viewer(LinkOptions link, const ViewerConfig& config, ViewerSessionConfig session) {
  const PeerId id{static_cast<uint32_t>(viewers.size() + 1)};
  EXPECT_EQ(last_hop.open_session(get_time(), id, std::move(session)), std::nullopt);
  ShowViewer& viewer = *viewers.emplace_back(std::make_unique<ShowViewer>(id, std::move(link), config));
  std::vector<uint16_t> ranking(options.cameras.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  viewer.set_ranking(ranking);
  viewer.is_listening = options.audio_track_count > 0;
  return viewer;
}

void Show::publish_frames() {
  for (size_t index = 0; index < options.cameras.size(); ++index) {
    const CameraOptions& camera = options.cameras[index];
    if ((time_ - camera.delay) % kPeriod != 0us) continue;
    const TimePoint capture_time(time_ - camera.delay);
    const auto number = static_cast<uint32_t>(capture_time.time_since_epoch() / kPeriod);
    const auto layer_count = static_cast<uint8_t>(camera.layer_sizes.size());
    const bool has_keyframe =
        (keyframe_cameras_.erase(index) > 0 && camera.answers_requests) || number % kKeyframeInterval == 0;
    const bool is_dependent = camera.keyframe_size > 0 && !has_keyframe;
    const FrameEnvelope envelope{
        .epoch = 1,
        .sequence = number,
        .capture_time = capture_time,
        .site_stamp = {kClockId, capture_time},
        .grid_state = GridState::kOnGrid,
        .layer_count = layer_count,
        .dependent_layer_mask = static_cast<uint8_t>(is_dependent ? 1 << (layer_count - 1) : 0)};
    for (uint8_t layer = 0; layer < layer_count; ++layer) {
      const bool is_last = layer + 1 == layer_count;
      const bool is_large = is_last && camera.keyframe_size > 0 && has_keyframe;
      ByteVector bytes = encode_frame_envelope(envelope);
      bytes.resize(is_large ? camera.keyframe_size : camera.layer_sizes[layer], static_cast<uint8_t>(number));
      send_input(make_shared_frame({.track = {kSite, static_cast<uint16_t>(index), layer},
                                    .frame_number = number,
                                    .capture_time = capture_time,
                                    .size = static_cast<uint32_t>(bytes.size()),
                                    .is_keyframe = !(is_last && is_dependent),
                                    .sender_stamp = {kClockId, capture_time},
                                    .is_private = camera.is_private},
                                   bytes));
    }
  }
}

void Show::publish_audio() {
  for (size_t index = 0; index < options.audio_track_count; ++index) {
    const Duration capture_time = time_ - options.audio_delay;
    if ((capture_time + (index * 7ms)) % kAudioPeriod != 0us) continue;
    const auto number = static_cast<uint64_t>(capture_time / kAudioPeriod);
    const CaptureStamp stamp{kClockId, TimePoint(capture_time)};
    send_input(make_shared_packet({.track = make_audio_descriptor(options, index).get_id(),
                                   .epoch = 1,
                                   .packet_number = number,
                                   .sequence = number,
                                   .capture_time = stamp.capture_time,
                                   .payload = ByteVector(options.audio_size),
                                   .site_stamp = stamp},
                                  stamp));
  }
}

void Show::run_for(Duration duration) {
  for (const Duration end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
    publish_frames();
    publish_audio();
    for (const auto& viewer : viewers) viewer->advance(time_, last_hop);
    last_hop.advance(get_time());
    for (const PeerId session : last_hop.take_ready_sessions()) {
      const auto viewer = std::ranges::find(viewers, session, &ShowViewer::id);
      if (viewer == viewers.end()) continue;  // The test serves a session that it has opened itself.
      while (const auto message = last_hop.take_message(get_time(), session)) (*viewer)->send_message(time_, *message);
    }
    const std::optional<LastHopReport> report = last_hop.take_report();
    if (!report) continue;
    demand.add_demand(report->demand_change);
    for (const KeyframeRequest& request : report->keyframe_requests)
      keyframe_cameras_.insert(request.track.camera_index);
    keyframe_request_count += static_cast<int>(report->keyframe_requests.size());
  }
}

void Show::reset_counts() {
  for (const auto& viewer : viewers) viewer->counts = {};
}

void Show::measure(Duration warmup_time, Duration duration) {
  run_for(warmup_time);
  reset_counts();
  run_for(duration);
}

}  // namespace viewcast
