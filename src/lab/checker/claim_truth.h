// What the scenario and the histories show about one refusal, over the kEvidenceLifetime before it.
#pragma once

#include <algorithm>
#include <functional>

#include "lab/checker/network_timeline.h"
#include "lab/checker/path_delays.h"
#include "lab/checker/run_index.h"

namespace viewcast::checker {

// The time within which an estimate must follow a change.
inline constexpr Duration kEvidenceLifetime = 5s;
// Headers, parity and control traffic add up to a quarter to a stream's rate, and an estimate may be a sixth too low.
inline constexpr double kCapacityMargin = 1.5;
// The gateway and the viewer each repeat a stated delay until it has changed by 4 ms.
inline constexpr double kReportingErrorMs = 2 * 4;
// A site and its last hop each keep a route's delay until it has changed by 8 ms.
inline constexpr double kDelayMarginMs = kReportingErrorMs + (2 * 8);
// From this loss on, heartbeats may time out.
inline constexpr double kSilencingLossPercent = 10;
// What jitter and the hops inside both sites add to a clock error that packets prove.
inline constexpr double kUnreferencedErrorMs = 10;

struct RefusalClaim {
  const scenario::Viewer& viewer;
  const StreamRecord& stream;  // Of a camera that exists.
  const history::StreamStatus& status;
  Duration status_time;
  Duration time;  // At which the status still stands.
};

struct Request {
  Interval interval;
  Ranking ranking;
};

// By the site of the viewer. Each viewer that uses an access line needs its own copies, and has a further entry.
using SiteRequests = std::vector<std::vector<Request>>;

struct ClaimTruth {
  const RunIndex& run;
  const history::RunHistory& history;
  const NetworkTimeline& network;
  PathDelays& path_delays;
  const SiteRequests& requests;
  const RefusalClaim& claim;

  const scenario::Scenario& scenario = run.get_scenario();
  const history::RefusalDetail& detail = claim.status.detail;
  Interval window{claim.time - kEvidenceLifetime, claim.time};
  size_t source = claim.stream.site_index.value();
  size_t site = scenario.find_site(detail.site).value_or(source);
  size_t peer_site = scenario.find_site(detail.peer_site).value_or(claim.viewer.site_index);

  template <typename... Kinds>
  [[nodiscard]] bool has_recent_event() const {
    return network.has_event(window, [](const scenario::Event& event) { return event.is_any_of<Kinds...>(); });
  }

  // The start of the run counts, since the sites are still connecting.
  [[nodiscard]] bool has_recent_outage() const;
  [[nodiscard]] double get_max_camera_setting(const auto& get_value, const StreamRecord* stream = nullptr) const {
    const scenario::CameraTimeline& camera = (stream == nullptr ? claim.stream : *stream).camera;
    double value = std::invoke(get_value, camera.get_settings(window.start));
    for (const scenario::CameraSettings& settings : camera.get_entries()) {
      if (window.contains(settings.start_time)) value = std::max(value, std::invoke(get_value, settings));
    }
    return value;
  }

  [[nodiscard]] double get_publish_delay_ms() const;
  // Without a time reference, a gateway cannot tell the two directions apart.
  [[nodiscard]] double get_max_path_delay_ms(size_t first_site, size_t second_site) const;
  // A sender that has one receiver cannot tell the link from the two access lines.
  [[nodiscard]] double get_min_path_mbps(size_t sender, size_t receiver) const;
  // The uncertainty of a capture time of `site_index` at the viewer, at worst.
  [[nodiscard]] double get_clock_error_ms(size_t site_index) const;
  // Unless both sites have a time source, a capture time of `site_index` is also uncertain by the return delay.
  [[nodiscard]] double get_packet_error_ms(size_t site_index) const;
  // A spectator's frames must also reach their origin within the space's deadline.
  [[nodiscard]] double get_deadline_ms() const;
  // Packets bound the clock error of each hop from the origin to a spectator, so it is at most that path's delay.
  [[nodiscard]] double get_edge_error_ms() const;
  // Of `site_index` and the viewer's site. Edges use none.
  [[nodiscard]] bool have_time_sources(size_t site_index) const;
  [[nodiscard]] bool is_endpoint(std::optional<size_t> site_index, size_t source_index) const;
  // Whether the references of `site_index` and the viewer's site are certain to keep their stated errors. A gateway
  // takes changed delays in both directions of its own links for a step of its reference.
  [[nodiscard]] bool has_references(size_t site_index) const;
  [[nodiscard]] double get_max_period_ms() const;
  // Whether the stream's largest frame crosses the fastest path at `mbps` with time to spare.
  [[nodiscard]] bool is_timely(double mbps) const;
  [[nodiscard]] double get_max_stream_mbps(const StreamRecord& stream) const;
  // The rate of one copy of each recently requested stream for each site that requested it, or of one copy in all for a
  // `receiver`, which may relay to any site. The sum stops once it exceeds limit_mbps.
  [[nodiscard]] double get_demand_mbps(std::optional<size_t> receiver, double limit_mbps) const;
  [[nodiscard]] bool may_be_full(double mbps, std::optional<size_t> receiver) const;
};

}  // namespace viewcast::checker
