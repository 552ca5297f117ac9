#include "lab/fault_search/relayed_space.h"

#include <fmt/core.h>

#include <algorithm>

#include "lab/fault_search/draws.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;

// Further studios have one gateway and no camera, which keeps a large space cheap.
constexpr size_t kMaxFullStudioCount = 4;

struct SpaceShape {
  size_t relay_count = 1;
  size_t studio_count = 0;
  double dial_out_probability = 0;
  size_t viewer_count = 0;
};

SpaceShape draw_shape(Random& random) {
  const double choice = random.draw_uniform();
  if (choice < 0.04) {
    const size_t studio_count = 29 + random.draw_index(5);
    return {.studio_count = studio_count, .dial_out_probability = 1, .viewer_count = studio_count};
  }
  const size_t relay_count = draw_element<size_t>(random, {1, 1, 2});
  const size_t studio_count = choice < 0.12 ? 17 + random.draw_index(5) : 2 + random.draw_index(3);
  return {relay_count, studio_count, draw_element(random, {0.0, 0.0, 0.5, 1.0}), 2 + random.draw_index(4)};
}

void add_direct_link(Scenario& scenario, std::array<size_t, 2> site_indexes, double ample_mbps, Random& random) {
  if (scenario.sites[site_indexes[0]].is_behind_nat && scenario.sites[site_indexes[1]].is_behind_nat) return;
  scenario::LinkSettings settings{.mbps = ample_mbps, .delay_ms = draw_rounded(random, 2, 60)};
  const double choice = random.draw_uniform();
  if (choice < 0.2) return;
  if (choice < 0.45) {
    settings.delay_ms += scenario.deadline_ms - 20;
  } else if (choice < 0.7) {
    settings.mbps = draw_rounded(random, 0.8, 2.5);
  }
  scenario.links.push_back({site_indexes, settings});
}

}  // namespace

void add_relayed_space(Scenario& scenario, Random& random) {
  const SpaceShape shape = draw_shape(random);
  // Each viewer ranks at most 4 streams.
  const double ample_mbps = std::ceil(static_cast<double>(shape.viewer_count + 2) * 10 * scenario.stream.mbps);
  for (size_t index = 0; index < shape.relay_count; ++index) {
    scenario.sites.push_back({.name = fmt::format("r{}", index),
                              .uplink_mbps = ample_mbps,
                              .downlink_mbps = ample_mbps,
                              .gateway_count = draw_element(random, {1, 2, 2})});
  }
  for (size_t index = 0; index < shape.studio_count; ++index) {
    const size_t site_index = scenario.sites.size();
    const bool is_full_studio = index < kMaxFullStudioCount;
    scenario.sites.push_back({.name = fmt::format("s{}", index),
                              .uplink_mbps = ample_mbps,
                              .downlink_mbps = ample_mbps,
                              .gateway_count = is_full_studio ? draw_element(random, {1, 2, 2, 2, 3, 3}) : 1,
                              .camera_count = is_full_studio ? draw_element(random, {1, 2, 3}) : 0,
                              .is_behind_nat = draw_boolean(random, shape.dial_out_probability)});
    for (size_t relay_index = 0; relay_index < shape.relay_count; ++relay_index) {
      scenario.links.push_back(
          {{relay_index, site_index}, {.mbps = ample_mbps, .delay_ms = draw_rounded(random, 2, 45)}});
    }
    for (size_t peer_index = shape.relay_count; peer_index < site_index; ++peer_index)
      add_direct_link(scenario, {peer_index, site_index}, ample_mbps, random);
  }
  for (size_t index = 0; index < shape.viewer_count; ++index) {
    scenario.viewers.push_back(
        {.name = fmt::format("v{}", index), .site_index = shape.relay_count + (index % shape.studio_count)});
  }
}

}  // namespace viewcast::fault_search
