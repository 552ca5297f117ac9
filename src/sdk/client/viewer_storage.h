// Owns what the pointers in a viewer's results refer to.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "core/wire/view_messages.h"
#include "sdk/client/caller_abi.h"
#include "sdk/client/viewer_endpoint.h"

namespace viewcast {

class DetailStorage {
 public:
  // Null if `detail` has no cause.
  const viewcast_refusal_detail* store_detail(const RefusalDetail& detail, const ViewerCore& core);

 private:
  std::array<std::string, 3> strings_;
  viewcast_refusal_detail detail_{};
};

class EventStorage {
 public:
  explicit EventStorage(const CallerAbi& abi) : abi_(abi) {}

  viewcast_event store_event(ViewerEvent event, ViewerEndpoint& endpoint);
  void clear_event() { event_ = {}; }

 private:
  void store_names(const ViewerCore& core);
  const viewcast_frame* store_frames(ViewerEndpoint& endpoint);

  CallerAbi abi_;
  ViewerEvent event_;
  std::vector<std::string> names_;  // Of the event's stream, ranking or frames: it has only one of them.
  std::vector<const char*> name_pointers_;
  std::vector<viewcast_frame> frames_;
  std::array<std::vector<viewcast_layer>, kMaxRankingLength> upper_layers_;  // By index in frames_.
  std::array<DetailStorage, kMaxRankingLength> missing_layers_;              // By index in frames_.
  DetailStorage detail_;
};

class LayoutStorage {
 public:
  explicit LayoutStorage(const CallerAbi& abi) : abi_(abi) {}

  const viewcast_site_layout* store_layout(const SpaceLayout& layout);
  // A program of 0.5.0 or earlier has no stage_yaw_radians in its structs. Each site of its `layout` gets the yaw with
  // which store_layout last saw that site.
  [[nodiscard]] SpaceLayout restore_stage_yaws(SpaceLayout layout) const;
  // In the stored layout. Null if it lacks the site.
  [[nodiscard]] const SiteLayout* find_site(std::string_view site_name) const;

 private:
  CallerAbi abi_;
  SpaceLayout layout_;
  std::vector<viewcast_site_layout> sites_;
  std::vector<std::vector<viewcast_camera_layout>> cameras_;  // By index in sites_.
  std::map<SiteId, float> omitted_yaws_;                      // Empty if the caller's structs have the yaw.
};

}  // namespace viewcast
