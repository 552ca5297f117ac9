#include "core/forwarding/camera_service.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/forest/local_camera.h"
#include "core/session/session_table.h"
#include "core/wire/time_reference.h"

namespace viewcast {
namespace {

// Two triggered cameras that are off their tick by less than this, in opposite directions, fit the 33 ms window.
constexpr Duration kMaxGridOffset = 10ms;
// A rig may expose anywhere in the window.
constexpr Duration kMaxRigOffset = 17ms;
constexpr Duration kPublishingTimeout = 1s;
constexpr Duration kRenewalInterval = 200ms;
constexpr Duration kHeartbeatTimeout = 1200ms;
// Exceeds the interval between repeated key frame requests, which is 2 s at the lowest frame rate.
constexpr Duration kKeyframeTimeout = 2500ms;
// A viewer's mean quality shows a wait for a key frame for this long.
constexpr Duration kOverdueHoldTime = 5s;
constexpr Duration kSkippedShareTimeConstant = 3s;

bool is_valid_state(const CameraState& state) {
  const std::vector<float>& utilities = state.layer_utilities;
  return utilities.size() <= kMaxLayerCount &&
         (utilities.empty() || (utilities.front() > 0 && utilities.back() == 1)) &&
         std::ranges::adjacent_find(utilities, std::greater_equal()) == utilities.end() && state.publish_delay >= 0us &&
         is_valid_clock_value(state.publish_delay) && is_valid_clock_value(state.start_time.time_since_epoch()) &&
         is_valid_clock_value(state.exposure_time.time_since_epoch());
}

// A session's state is empty until the camera has sent one.
bool is_known(const CameraState& state) {
  return !state.layer_utilities.empty();
}

}  // namespace

CameraService::CameraService(GatewayContext& context) : context_(context), renewal_timer_(kRenewalInterval) {
  update_layout();
}

void CameraService::update_layout() {
  const std::vector<CameraLayout>& layouts = context_.config.layout.cameras;
  std::erase_if(cameras_, [&](const auto& entry) {
    return entry.second.is_in_layout && entry.second.sessions.empty() &&
           std::ranges::count(layouts, entry.first, &CameraLayout::camera_index) == 0;
  });
  std::erase_if(changed_cameras_, [this](uint16_t camera_index) { return !cameras_.contains(camera_index); });
  for (const CameraLayout& layout : layouts) cameras_[layout.camera_index].is_in_layout = true;
}

void CameraService::add_camera(TimePoint now, PeerId peer) {
  Camera& camera = cameras_[get_camera_index(peer)];
  camera.sessions.try_emplace(peer);
  camera.credential = context_.transport.get_session_table().get_credential(peer);
  report_camera(now, get_camera_index(peer));
}

void CameraService::remove_camera(TimePoint now, PeerId peer) {
  cameras_.at(get_camera_index(peer)).sessions.erase(peer);
  report_camera(now, get_camera_index(peer));
}

void CameraService::receive_state(PeerId peer, ByteSpan message) {
  auto state = context_.parse_message<CameraState>(message);
  if (!state) return;
  if (!is_valid_state(*state)) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  cameras_.at(get_camera_index(peer)).sessions.at(peer) = std::move(*state);
  changed_cameras_.push_back(get_camera_index(peer));
}

void CameraService::report_cameras(TimePoint now) {
  for (const uint16_t camera_index : std::views::keys(cameras_)) report_camera(now, camera_index);
}

// The time of the turn counts, and not that of a frame's arrival: a stalled gateway has forwarded nothing.
void CameraService::acknowledge_frames(TimePoint now) {
  for (const FrameInfo& info : completed_frames_) {
    if (!context_.forest || now + info.clock_error > info.capture_time + context_.config.deadline) continue;
    Camera& camera = cameras_[info.track.camera_index];
    camera.receipt.add_frame(info.track.layer, info.frame_number);
    if (std::ranges::any_of(std::views::values(camera.sessions), &CameraState::needs_receipt))
      changed_cameras_.push_back(info.track.camera_index);
  }
  completed_frames_.clear();
}

void CameraService::advance(TimePoint now) {
  acknowledge_frames(now);
  for (const uint16_t camera_index : std::exchange(changed_cameras_, {})) report_camera(now, camera_index);
  if (!renewal_timer_.poll_expiry(now)) return;
  read_time_ = std::min(now, std::min(read_time_, now) + (2 * kRenewalInterval));
  report_cameras(now);
  remove_revoked_cameras();
}

void CameraService::remove_revoked_cameras() {
  const SecurityProvider& security = context_.transport.get_session_table().get_security();
  std::erase_if(cameras_, [&](const auto& entry) {
    const auto& [camera_index, camera] = entry;
    return camera.sessions.empty() && camera.credential && security.is_revoked(*camera.credential) &&
           std::ranges::count(context_.config.layout.cameras, camera_index, &CameraLayout::camera_index) == 0;
  });
}

void CameraService::report_camera(TimePoint now, uint16_t camera_index) {
  Camera& camera = cameras_.at(camera_index);
  if (!context_.is_serving()) camera.status.advice = {};
  const std::vector<LayerAdvice>& advice = camera.status.advice;
  for (const Session& session : camera.sessions) {
    // A handle that does not publish neither replaces another nor is replaced.
    const bool is_replaced = session.second.is_publishing && has_newer_publisher(camera, session);
    context_.send_state(
        now, session.first, Topic::kCameraGrant,
        CameraGrant{.is_replaced = is_replaced,
                    .layer_advice = advice,
                    .receipt = session.second.needs_receipt ? std::optional(camera.receipt) : std::nullopt});
  }
  if (!context_.is_serving() || camera.sessions.empty()) camera.wait_start_time = now;
  if (!context_.is_serving()) return;
  CameraReport report;
  if (const Session* session = find_current_session(camera)) {
    const CameraState& state = session->second;
    report = {.is_connected = true,
              .is_publishing = is_publishing(*session),
              .utilities = state.layer_utilities,
              .publish_delay = state.publish_delay};
    // A camera also drops a frame that is published in time but cannot arrive in time.
    const bool is_late =
        state.publish_delay >= context_.config.deadline ||
        (state.publish_delay > get_publish_delay_limit(context_.config.deadline, context_.frame_period) &&
         now > std::max(camera.last_frame_time, camera.wait_start_time) + context_.frame_period + kPublishingTimeout);
    if (report.is_publishing && is_late) report.late_publish_delay = state.publish_delay;
    report.is_stalled = !report.is_publishing && state.is_capturing && has_recent_packet(session->first);
    report.is_publishing |= report.is_stalled;
  }
  if (const auto layer = std::ranges::find(advice, false, &LayerAdvice::is_requested); layer != advice.end()) {
    report.first_resting_layer = static_cast<uint8_t>(std::max<ptrdiff_t>(layer - advice.begin(), 1));
  }
  context_.forest->set_camera_report(now, camera_index, report);
}

uint16_t CameraService::get_camera_index(PeerId peer) const {
  return context_.peers.at(peer).get_stream().camera_index;
}

bool CameraService::has_recent_packet(PeerId peer) const {
  return read_time_ < context_.transport.get_last_receive_time(peer) + kHeartbeatTimeout;
}

bool CameraService::has_recent_frame(TimePoint now, const Camera& camera) const {
  return now < camera.last_frame_time + context_.frame_period + kPublishingTimeout;
}

bool CameraService::is_publishing(const Session& session) const {
  return session.second.is_publishing && has_recent_packet(session.first);
}

TimePoint CameraService::get_start_time(const Session& session) const {
  return context_.transport.to_local_time(session.first, session.second.start_time);
}

const CameraService::Session* CameraService::find_current_session(const Camera& camera) const {
  const auto current = std::ranges::max_element(camera.sessions, {}, [this](const Session& session) {
    return std::tuple(is_publishing(session), is_known(session.second), get_start_time(session));
  });
  return current == camera.sessions.end() ? nullptr : &*current;
}

bool CameraService::has_newer_publisher(const Camera& camera, const Session& session) const {
  const Session& current = *find_current_session(camera);
  return is_known(session.second) && is_publishing(current) && get_start_time(current) > get_start_time(session);
}

bool CameraService::accept_frame(PeerId peer, const FrameInfo& info) {
  Camera& camera = cameras_.at(get_camera_index(peer));
  const Session& session = *camera.sessions.find(peer);
  if (has_newer_publisher(camera, session)) return false;
  if (is_known(session.second)) {
    const auto previous_start_time = std::exchange(camera.publisher_start_time, session.second.start_time);
    if (previous_start_time && previous_start_time != camera.publisher_start_time) {
      camera.predecessor_end_time = camera.last_capture_time + (context_.frame_period / 2);
    }
  }
  if (info.capture_time < camera.predecessor_end_time) return false;
  camera.last_capture_time = std::max(camera.last_capture_time, info.capture_time);
  return true;
}

void CameraService::update_skipped_share(Camera& camera, const FrameInfo& info) const {
  if (!context_.is_serving() || info.capture_time <= camera.base_capture_time) return;
  const TimePoint previous_time = std::exchange(camera.base_capture_time, info.capture_time);
  const Duration period = std::max(context_.get_descriptor(info.track).period, context_.frame_period);
  // A longer interval is an outage.
  if (info.capture_time > previous_time + period + kPublishingTimeout) return;
  const Duration interval = info.capture_time - previous_time;
  // Rounding steady captures to ticks lengthens an interval by up to one tick: 12 fps gives 67 or 133 ms at 15 ticks
  // per second. A further quarter of a tick allows for jitter.
  const Duration max_steady_interval = period + (context_.frame_period * 5 / 4);
  const double share = interval > max_steady_interval ? 1 - (to_seconds(period) / to_seconds(interval)) : 0;
  const double weight = std::min(to_seconds(interval) / to_seconds(kSkippedShareTimeConstant), 1.0);
  camera.status.skipped_share += static_cast<float>(weight * (share - camera.status.skipped_share));
}

void CameraService::record_frame(TimePoint now, const FrameInfo& info, Duration grid_offset) {
  Camera& camera = cameras_[info.track.camera_index];
  completed_frames_.push_back(info);
  if (info.is_keyframe) camera.unanswered_requests.erase(info.track.layer);
  if (info.track.layer > 0) return;
  update_skipped_share(camera, info);
  camera.last_frame_time = now;
  camera.previous_grid_offset = std::exchange(camera.status.grid_offset, grid_offset);
  camera.status.publish_delay = now - info.capture_time;
  ++camera.status.frame_count;
}

void CameraService::send_keyframe_request(TimePoint now, const KeyframeRequest& request) {
  const auto entry = cameras_.find(request.track.camera_index);
  if (entry == cameras_.end()) return;
  Camera& camera = entry->second;
  ++camera.status.keyframe_request_count;
  UnansweredRequests& requests = camera.unanswered_requests[request.track.layer];
  const bool is_repetition = now < std::exchange(requests.last_time, now) + kKeyframeTimeout;
  if (!is_repetition || !has_recent_frame(now, camera)) requests.first_time = now;
  if (now > requests.first_time + kKeyframeTimeout) camera.keyframe_overdue_time = now;
  for (const PeerId peer : std::views::keys(camera.sessions)) {
    context_.transport.send_event(now, peer, Topic::kKeyframeRequest, encode_message(request));
  }
}

void CameraService::set_advice(TimePoint now, uint16_t camera_index, std::vector<LayerAdvice> advice) {
  std::vector<LayerAdvice>& current = cameras_.at(camera_index).status.advice;
  if (advice == current) return;
  current = std::move(advice);
  report_camera(now, camera_index);
}

std::vector<uint16_t> CameraService::list_camera_indexes() const {
  const auto indexes = std::views::keys(cameras_);
  return {indexes.begin(), indexes.end()};
}

std::vector<RigPhase> CameraService::get_rigs(TimePoint now) const {
  std::vector<RigPhase> rigs;
  for (const Camera& camera : std::views::values(cameras_)) {
    const Session* session = find_current_session(camera);
    if (session == nullptr || session->second.sensor_period_s <= 0 || !has_recent_packet(session->first)) continue;
    const auto& [peer, state] = *session;
    rigs.push_back({.offset = context_.transport.to_local_time(peer, state.exposure_time) - now,
                    .period_s = state.sensor_period_s});
  }
  return rigs;
}

std::vector<CameraStatus> CameraService::get_statuses(TimePoint now) const {
  std::vector<CameraStatus> statuses;
  for (const auto& [camera_index, camera] : cameras_) {
    CameraStatus& status = statuses.emplace_back(camera.status);
    status.camera_index = camera_index;
    if (!has_recent_frame(now, camera)) status.skipped_share = 0;
    const Session* session = find_current_session(camera);
    if (session == nullptr) continue;
    const CameraState& state = session->second;
    const bool has_frames = has_recent_frame(now, camera);
    status.is_keyframe_overdue = has_frames && now < camera.keyframe_overdue_time + kOverdueHoldTime;
    status.is_connected = true;
    status.sensor_period_s = state.sensor_period_s;
    status.is_publishing = has_frames || (is_publishing(*session) && state.publish_delay < context_.config.deadline);
    if (!has_frames && is_publishing(*session)) status.publish_delay = state.publish_delay;
    if (is_publishing(*session)) status.link_delay = std::max(status.publish_delay - state.publish_delay, 0us);
    // A sensor that is faster than the space may also send the exposures between ticks.
    const Duration offset =
        std::min(std::chrono::abs(status.grid_offset), std::chrono::abs(camera.previous_grid_offset));
    status.is_off_grid = has_frames && offset > (state.sensor_period_s > 0 ? kMaxRigOffset : kMaxGridOffset);
  }
  return statuses;
}

}  // namespace viewcast
