#include "sdk/client/viewer_conversion.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/viewer/ranking_source.h"
#include "core/wire/view_messages.h"

namespace viewcast {
namespace {

static_assert(VIEWCAST_MAX_RANKING_LENGTH == kMaxRankingLength);

SiteLayout convert_site(const CallerAbi& abi, const viewcast_site_layout& site) {
  if (site.site_name == nullptr) throw InputError("site_name is NULL");
  SiteLayout layout{
      .site_name = site.site_name, .stage = std::to_array(site.stage), .stage_yaw_radians = site.stage_yaw_radians};
  for (const viewcast_camera_layout& camera :
       abi.read_array("cameras", site.cameras, site.camera_count, RankingSource::kMaxLayoutCameraCount)) {
    layout.cameras.push_back({.camera_index = camera.camera_index,
                              .position = std::to_array(camera.pose.position),
                              .orientation = std::to_array(camera.pose.orientation),
                              .horizontal_fov_radians = camera.horizontal_fov_radians,
                              .vertical_fov_radians = camera.vertical_fov_radians});
  }
  check_array("dancer_positions", site.dancer_positions, site.dancer_count, RankingSource::kMaxDancerCountPerSite);
  for (size_t index = 0; index < site.dancer_count; ++index) {
    const float* position = site.dancer_positions + (3 * index);
    layout.dancer_positions.push_back({position[0], position[1], position[2]});
  }
  return layout;
}

}  // namespace

std::vector<std::string> convert_stream_names(const char* const* streams, size_t stream_count) {
  std::vector<std::string> names;
  check_array("streams", static_cast<const void*>(streams), stream_count, kMaxRankingLength);
  for (const char* name : std::span(streams, stream_count)) {
    if (name == nullptr) throw InputError(fmt::format("streams[{}] is NULL", names.size()));
    names.emplace_back(name);
  }
  return names;
}

SpaceLayout convert_layout(const CallerAbi& abi, const viewcast_site_layout* sites, size_t site_count) {
  SpaceLayout layout;
  for (const viewcast_site_layout& site :
       abi.read_array("sites", sites, site_count, RankingSource::kMaxLayoutSiteCount)) {
    layout.sites.push_back(convert_site(abi, site));
  }
  return layout;
}

Viewpoint convert_viewpoint(const viewcast_viewpoint& viewpoint) {
  return {.position = std::to_array(viewpoint.pose.position),
          .orientation = std::to_array(viewpoint.pose.orientation),
          .fov_radians = viewpoint.fov_radians,
          .max_stream_count = viewpoint.max_stream_count,
          .resolution_pixels = viewpoint.resolution_pixels,
          .aspect_ratio = viewpoint.aspect_ratio};
}

viewcast_viewer_status get_viewer_status(const ViewerCore& core) {
  const PlayoutStatistics& statistics = core.get_statistics();
  return {.is_connected = core.get_active_gateway() != PeerId::kNone,
          .instant_count = statistics.instant_count,
          .delivered_frame_count = statistics.delivered_frame_count,
          .late_frame_count = statistics.get_drop_count(FrameDropCause::kLate),
          .expired_frame_count = statistics.get_drop_count(FrameDropCause::kExpired),
          .overtaken_frame_count = statistics.get_drop_count(FrameDropCause::kOvertaken),
          .unranked_frame_count = statistics.get_drop_count(FrameDropCause::kUnranked),
          .rank_order_frame_count = statistics.get_drop_count(FrameDropCause::kRankOrder),
          .unsynchronized_frame_count = statistics.get_drop_count(FrameDropCause::kUnsynchronized),
          .undecodable_frame_count = statistics.get_drop_count(FrameDropCause::kUndecodable),
          .malformed_frame_count = statistics.get_drop_count(FrameDropCause::kMalformed)};
}

}  // namespace viewcast
