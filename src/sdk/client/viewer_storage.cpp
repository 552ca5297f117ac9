#include "sdk/client/viewer_storage.h"

#include <algorithm>

namespace viewcast {
namespace {

static_assert(VIEWCAST_EVENT_INSTANT == static_cast<int>(ViewerEvent::Type::kInstant));
static_assert(VIEWCAST_REASON_TIMEOUT == static_cast<int>(RefusalReason::kTimeout));
static_assert(VIEWCAST_CAUSE_CPU_FULL == static_cast<int>(kLastRefusalCause));

viewcast_camera_layout convert_camera(const CameraLayout& camera) {
  viewcast_camera_layout layout{.camera_index = camera.camera_index,
                                .horizontal_fov_radians = camera.horizontal_fov_radians,
                                .vertical_fov_radians = camera.vertical_fov_radians};
  std::ranges::copy(camera.orientation, std::begin(layout.pose.orientation));
  std::ranges::copy(camera.position, std::begin(layout.pose.position));
  return layout;
}

}  // namespace

viewcast_event EventStorage::store_event(ViewerEvent event, ViewerEndpoint& endpoint) {
  event_ = std::move(event);
  store_names(endpoint.get_core());
  const bool is_status = event_.type == ViewerEvent::Type::kStreamStatus;
  return {.type = static_cast<viewcast_event_type>(event_.type),
          .view_id = event_.view_id,
          .ranking = event_.ranking.empty() ? nullptr : name_pointers_.data(),
          .ranking_length = event_.ranking.size(),
          .stream = is_status ? name_pointers_.front() : nullptr,
          .is_granted = is_status && event_.reason == RefusalReason::kNone,
          .reason = static_cast<viewcast_reason>(event_.reason),
          .frames = store_frames(endpoint),
          .frame_count = event_.frames.size(),
          .detail = detail_.store_detail(event_.detail, endpoint.get_core()),
          .worst_case_spread_us = event_.worst_case_spread.count(),
          .is_deadline_verified = event_.is_deadline_verified,
          .is_window_verified = event_.is_window_verified};
}

void EventStorage::store_names(const ViewerCore& core) {
  names_.clear();
  if (event_.type == ViewerEvent::Type::kStreamStatus) names_.push_back(core.get_stream_name(event_.stream));
  for (const StreamId stream : event_.ranking) names_.push_back(core.get_stream_name(stream));
  for (const PlayoutFrame& frame : event_.frames) names_.push_back(core.get_stream_name(frame.stream));
  name_pointers_.clear();
  for (const std::string& name : names_) name_pointers_.push_back(name.c_str());
}

const viewcast_frame* EventStorage::store_frames(ViewerEndpoint& endpoint) {
  frames_.clear();
  for (const PlayoutFrame& frame : event_.frames) {
    std::vector<viewcast_layer>& layers = upper_layers_.at(frames_.size());
    layers.clear();
    for (const FrameLayer& layer : frame.upper_layers) {
      layers.push_back(
          {.payload = layer.payload.data(), .payload_size = layer.payload.size(), .is_keyframe = layer.is_keyframe});
    }
    frames_.push_back(
        {.stream = name_pointers_[frames_.size()],
         .payload = frame.payload.data(),
         .payload_size = frame.payload.size(),
         .epoch = frame.epoch,
         .sequence = frame.sequence,
         .capture_time_us = endpoint.to_api_time_us(frame.capture_time),
         .source_capture_time_us = frame.source_capture_time.time_since_epoch().count(),
         .is_keyframe = frame.is_keyframe,
         .upper_layers = abi_.pack_array(layers),
         .upper_layer_count = layers.size(),
         .published_layer_count = frame.published_layer_count,
         .missing_layer = missing_layers_.at(frames_.size()).store_detail(frame.missing_layer, endpoint.get_core())});
  }
  return abi_.pack_array(frames_);
}

const viewcast_refusal_detail* DetailStorage::store_detail(const RefusalDetail& detail, const ViewerCore& core) {
  // A cause of a later version has no value in viewcast_cause.
  if (detail.cause == RefusalCause::kNone || detail.cause > kLastRefusalCause) return nullptr;
  strings_ = {core.get_site_name(detail.site), core.get_site_name(detail.peer_site),
              core.format_refusal_detail(detail)};
  const auto& [site, peer_site, message] = strings_;
  detail_ = {.cause = static_cast<viewcast_cause>(detail.cause),
             .site = site.c_str(),
             .peer_site = peer_site.c_str(),
             .delay_us = detail.delay.count(),
             .message = message.c_str(),
             .delay_limit_us = detail.delay_limit.count(),
             .capacity_bits_per_second = to_api_rate(detail.capacity),
             .loss_percent = detail.loss_percent};
  return &detail_;
}

const viewcast_site_layout* LayoutStorage::store_layout(const SpaceLayout& layout) {
  layout_ = layout;
  sites_.clear();
  cameras_.assign(layout_.sites.size(), {});
  for (const SiteLayout& site : layout_.sites) {
    std::vector<viewcast_camera_layout>& cameras = cameras_[sites_.size()];
    std::ranges::transform(site.cameras, std::back_inserter(cameras), convert_camera);
    sites_.push_back({.site_name = site.site_name.c_str(),
                      .stage = {site.stage[0], site.stage[1], site.stage[2]},
                      .cameras = abi_.pack_array(cameras),
                      .camera_count = cameras.size(),
                      .dancer_positions = site.dancer_positions.empty() ? nullptr : site.dancer_positions[0].data(),
                      .dancer_count = site.dancer_positions.size(),
                      .stage_yaw_radians = site.stage_yaw_radians});
    if (!abi_.has_stage_yaw()) omitted_yaws_[make_site_id(site.site_name)] = site.stage_yaw_radians;
  }
  return abi_.pack_array(sites_);
}

SpaceLayout LayoutStorage::restore_stage_yaws(SpaceLayout layout) const {
  for (SiteLayout& site : layout.sites) {
    const auto entry = omitted_yaws_.find(make_site_id(site.site_name));
    if (entry != omitted_yaws_.end()) site.stage_yaw_radians = entry->second;
  }
  return layout;
}

const SiteLayout* LayoutStorage::find_site(std::string_view site_name) const {
  const auto site = std::ranges::find(layout_.sites, make_site_id(site_name),
                                      [](const SiteLayout& candidate) { return make_site_id(candidate.site_name); });
  return site == layout_.sites.end() ? nullptr : &*site;
}

}  // namespace viewcast
