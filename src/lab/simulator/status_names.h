// Names for the identifiers in a GatewayStatus.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <string>

#include "core/gateway_context/gateway_status.h"
#include "core/wire/refusal_detail.h"

namespace viewcast::simulator {

inline const char* get_track_state_name(StreamState state) {
  constexpr std::array kNames{"joining", "rejoining", "flowing", "no_bandwidth", "unreachable", "offline"};
  return kNames.at(static_cast<size_t>(state));
}

inline std::string get_site_name(const GatewayStatus& status, SiteId site) {
  const auto entry = std::ranges::find(status.sites, site, &SiteStatus::site);
  return entry != status.sites.end() ? entry->site_name : status.site_name;
}

// "SITE/INDEX" for layer 0, and "SITE/INDEX#LAYER" for the others.
inline std::string format_track_name(const std::string& site_name, TrackId track) {
  return fmt::format("{}/{}{}", site_name, track.camera_index, track.layer > 0 ? fmt::format("#{}", track.layer) : "");
}

inline std::string get_track_name(const GatewayStatus& status, TrackId track) {
  return format_track_name(get_site_name(status, track.site), track);
}

// Such as "uplink_full at nyc". Empty without a cause.
inline std::string format_detail(const GatewayStatus& status, const RefusalDetail& detail) {
  if (detail.cause == RefusalCause::kNone) return "";
  return std::string(get_cause_name(detail.cause)) + " at " + get_site_name(status, detail.site);
}

}  // namespace viewcast::simulator
