// Adds to a gateway's status what happened between two readings of it.
//
// Other sites read a status only every few seconds, so they would miss a short or periodic fault. The meter samples
// the status at its source. It adds up the outages in counters, and averages the other figures over kWindow.
#pragma once

#include <deque>
#include <map>

#include "core/gateway_context/gateway_status.h"

namespace viewcast {

// The counters are cumulative.
struct HostSample {
  Duration timer_delay{};  // How late this sample was taken.
  Duration cpu_time{};     // Of the protocol thread.
  uint64_t socket_drop_count = 0;
};

class SiteMeter {
 public:
  static constexpr Duration kSampleInterval = 500ms;
  // Covers the interval between the reports of a space of up to 10 sites.
  static constexpr Duration kWindow = 5s;

  // Call it every kSampleInterval.
  void record_status(TimePoint now, const GatewayStatus& status, const HostSample& host = {});
  void add_measurements(GatewayStatus& status) const;

 private:
  struct QualitySample {
    TimePoint time;
    float reported_quality = 0;
    float granted_quality = 0;
    float expected_quality = 0;  // The part of granted_quality that the viewer has had time to join.
  };
  struct Viewer {
    std::deque<QualitySample> samples;
    TimePoint start_time;  // Of its first sample.
    bool is_paused = false;
  };
  struct Camera {
    uint64_t frame_count = 0;
    TimePoint frame_time = kNever;  // Of the last sample in which frame_count had risen.
    TimePoint start_time = kNever;  // Of the first sample with this camera since the gateway became active.
    Duration outage_duration{};
  };
  struct LossSample {
    TimePoint time;
    LossCounts counts;
  };
  struct Link {
    uint16_t gateway_index = 0;
    std::deque<LossSample> samples;
  };
  struct TimedHostSample {
    TimePoint time;
    HostSample host;
  };
  using ViewerKey = std::pair<std::string, SocketAddress>;

  void record_viewers(TimePoint now, const std::vector<ViewerStatus>& viewers);
  void record_cameras(TimePoint now, Duration elapsed, const GatewayStatus& status);
  void record_links(TimePoint now, const std::vector<SiteStatus>& sites);
  [[nodiscard]] float get_loss_ratio(SiteId site, const LinkStatus& link) const;
  [[nodiscard]] bool is_isolated(const GatewayStatus& status) const;
  [[nodiscard]] HostLoad get_host_load() const;

  std::deque<TimedHostSample> host_samples_;
  std::map<ViewerKey, Viewer> viewers_;
  std::map<std::string, TimePoint> viewer_loss_times_;
  std::map<uint16_t, Camera> cameras_;
  std::map<SiteId, Link> links_;
  std::optional<Duration> link_use_uptime_;  // The uptime of the last sample with a link in use.
  Duration isolation_duration_{};
};

}  // namespace viewcast
