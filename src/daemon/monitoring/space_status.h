// The operator's view of a space, and its three text forms. docs/monitoring.md describes each.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/gateway_context/gateway_status.h"
#include "daemon/monitoring/problem.h"

namespace viewcast {

inline constexpr int kStatusVersion = 1;

struct SpaceStatus {
  GatewayStatus gateway;                       // The gateway that was asked.
  std::vector<GatewayStatus> remote_gateways;  // The active gateways of other sites that have answered, by name.
  // The own site's gateway whose cameras, viewers, links and trees are in `gateway`. Empty if none is active.
  std::optional<uint16_t> active_index;
  TimePoint time;
  Duration unix_offset{};  // Converts a TimePoint to the time since 1970.
  std::vector<Problem> problems;
  std::vector<std::string> site_urls;  // Of the gateways of its site.
  uint64_t browser_session_count = 0;
  bool has_successor = false;  // As Gateway::has_successor.
  std::string state_error;     // Why `gateway` cannot store its state. Empty if it can.

  // `gateway`, then the others.
  [[nodiscard]] std::vector<const GatewayStatus*> list_gateways() const;
  [[nodiscard]] const GatewayStatus* find_gateway(const std::string& site_name) const;
  [[nodiscard]] std::optional<uint16_t> get_active_index(const GatewayStatus& entry) const {
    return &entry == &gateway ? active_index : entry.gateway_index;
  }
};

// A standby measures nothing, so it takes the site's figures from the active gateway's entry in `reports`.
SpaceStatus merge_reports(TimePoint now, GatewayStatus own_status, std::vector<GatewayStatus> reports);

// Whether another site follows a sibling of the active `gateway`, which is then active too.
bool has_serving_sibling(const GatewayStatus& gateway);

// The refusal of viewer.streams[index] by the gateway or by the viewer itself, or null.
const StreamStatus* find_refusal(const ViewerStatus& viewer, size_t index);
std::vector<StreamStatus> list_refusals(const ViewerStatus& viewer);
// The mean over the viewers that rank a stream and report their quality.
std::optional<float> get_site_quality(const GatewayStatus& gateway);

// With the viewer's address if the gateway has several of that name, as it has of browsers.
std::string format_viewer_name(const GatewayStatus& gateway, const ViewerStatus& viewer);
// "eu" for "eu/0".
inline std::string get_edge_site_name(const std::string& edge_name) {
  return edge_name.substr(0, edge_name.find('/'));
}
// "1 stream" or "2 streams".
std::string format_count(size_t count, const char* noun);
// Such as "31 viewers lose 67% of their view". Empty if no viewer loses anything.
std::string format_cost(const ProblemCost& cost);

class SiteNames {
 public:
  explicit SiteNames(const SpaceStatus& status);
  // Whether `site` is one of gateways.
  [[nodiscard]] bool contains(SiteId site) const { return names_.contains(site); }
  [[nodiscard]] bool is_edge_site(SiteId site) const { return edge_site_names_.contains(site); }
  // "#" and the identifier for a site that no gateway names.
  [[nodiscard]] std::string get_name(SiteId site) const;

 private:
  std::map<SiteId, std::string> names_;
  std::map<SiteId, std::string> edge_site_names_;
};

// Also joins the sites' tree nodes into one tree per stream.
std::string format_status_json(const SpaceStatus& status);

// The Prometheus text format, version 0.0.4, for status.gateway and status.problems.
std::string format_metrics(const SpaceStatus& status);

// Renders the output of format_status_json for a terminal. Throws std::runtime_error for any other text.
std::string format_status_text(std::string_view status_json);

// "joining", "flowing", "bandwidth", "unreachable" or "offline"; "unknown" for a state of a later version.
std::string_view get_track_state_name(StreamState state);

}  // namespace viewcast
