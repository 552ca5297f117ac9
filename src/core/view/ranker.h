// A ranker orders a space's cameras by what each adds to the picture from one viewpoint.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "core/wire/client_messages.h"

namespace viewcast {

// Metres, right-handed, +Y up, looking along -Z, as in OpenXR.
struct Viewpoint {
  std::array<float, 3> position{};
  std::array<float, 4> orientation{0, 0, 0, 1};  // x, y, z, w; of length 1.
  float fov_radians = 0;                         // The full angle of the cone around the look direction.
  size_t max_stream_count = 0;
  // The display's pixels across fov_radians. Unless it is 0, dancers that appear small get fewer layers.
  uint32_t resolution_pixels = 0;
  // Width / height of a rectangular picture whose diagonal spans fov_radians. 0 if the picture is the whole cone.
  double aspect_ratio = 0;
};

// At least one.
inline std::span<const std::array<float, 3>> get_dancer_positions(const SiteLayout& site) {
  return site.dancer_positions.empty() ? std::span(&site.stage, 1) : site.dancer_positions;
}

class Ranker {
 public:
  virtual ~Ranker() = default;
  virtual void set_layout(const SpaceLayout& layout) = 0;
  // Replaces the site of that name, whose dancers have moved. Ignores a site that is not in the layout.
  virtual void update_site(const SiteLayout& site) = 0;
  // The ranking that the viewer has requested. A ranker may prefer its streams, since each change costs a join.
  virtual void set_current_ranking(std::span<const StreamId> /*ranking*/) {}
  // Streams whose cameras send nothing. Returns whether the ranker avoids them.
  virtual bool set_offline_streams(std::span<const StreamId> /*streams*/) { return false; }
  // Sites whose frames cannot meet the viewer's deadline. Returns whether the ranker demotes them.
  virtual bool set_late_sites(std::span<const SiteId> /*sites*/) { return false; }
  // At most viewpoint.max_stream_count distinct streams, best first.
  virtual std::vector<StreamId> rank_streams(const Viewpoint& viewpoint) = 0;
};

// "contribution" or "coverage"; an empty name selects "coverage". Returns null for an unknown name.
std::unique_ptr<Ranker> create_ranker(std::string_view name);

}  // namespace viewcast
