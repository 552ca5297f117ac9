#include "daemon/monitoring/site_meter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "daemon/monitoring/view_shares.h"

namespace viewcast {
namespace {

// Just above the heartbeat interval of an idle session, which is at most 1.2 s.
constexpr Duration kIsolationTimeout = 1300ms;
// A running camera has connected to a gateway this long after that gateway became active.
constexpr Duration kCameraConnectionTimeout = 2s;
constexpr Duration kLostViewerLifetime = 1h;
constexpr size_t kMaxLostViewerCount = 64;
// A newly granted stream waits up to 2 s for a key frame, and a viewer's report covers the second before it.
constexpr Duration kMaxJoinDuration = 3s;
// The loss ratio covers at least kWindow, and more time up to kMaxLossWindow until it has kLossPacketCount packets.
constexpr Duration kMaxLossWindow = 15s;
constexpr int64_t kLossPacketCount = 3000;
constexpr int64_t kMinLossPacketCount = 100;
// Below this estimate of random loss, a burst is a single short outage.
constexpr float kMinRandomLossRatio = 0.01F;

template <typename Sample>
void add_to_window(std::deque<Sample>& samples, const Sample& sample) {
  samples.push_back(sample);
  while (samples.front().time <= sample.time - SiteMeter::kWindow) samples.pop_front();
}

bool has_link_in_use(const SiteStatus& site) {
  return site.link && site.link->is_in_use;
}

}  // namespace

void SiteMeter::record_status(TimePoint now, const GatewayStatus& status, const HostSample& host) {
  const Duration elapsed = host_samples_.empty() ? Duration() : now - host_samples_.back().time;
  add_to_window(host_samples_, {now, host});
  record_cameras(now, elapsed, status);
  record_links(now, status.sites);
  if (!status.is_active) {
    viewers_.clear();
    return;
  }
  record_viewers(now, status.viewers);
  if (std::ranges::any_of(status.sites, has_link_in_use)) link_use_uptime_ = status.uptime;
  if (is_isolated(status)) isolation_duration_ += elapsed;
}

void SiteMeter::record_viewers(TimePoint now, const std::vector<ViewerStatus>& viewers) {
  std::map<ViewerKey, Viewer> previous_viewers = std::exchange(viewers_, {});
  for (const ViewerStatus& status : viewers) {
    const ViewerKey key(status.viewer_name, status.address);
    viewers_.insert(previous_viewers.extract(key));
    Viewer& viewer = viewers_[key];
    viewer.is_paused = status.is_paused;
    if (is_viewing(status) && status.quality) {
      if (viewer.samples.empty()) viewer.start_time = now;
      const float granted_quality = get_granted_quality(status);
      float expected_quality = granted_quality;
      for (const QualitySample& sample : viewer.samples) {
        if (sample.time >= now - kMaxJoinDuration)
          expected_quality = std::min(expected_quality, sample.granted_quality);
      }
      add_to_window(viewer.samples, {now, std::clamp(*status.quality, 0.0F, 1.0F), granted_quality, expected_quality});
    } else {
      viewer.samples.clear();
    }
  }
  // A viewer that exits closes its session while it still responds. The session of one that has died times out.
  for (const auto& [key, viewer] : previous_viewers) {
    if (viewer.is_paused && viewer_loss_times_.size() < kMaxLostViewerCount) viewer_loss_times_[key.first] = now;
  }
  std::erase_if(viewer_loss_times_, [&](const auto& loss) {
    return now > loss.second + kLostViewerLifetime ||
           std::ranges::count(viewers, loss.first, &ViewerStatus::viewer_name) > 0;
  });
}

void SiteMeter::record_links(TimePoint now, const std::vector<SiteStatus>& sites) {
  std::map<SiteId, Link> previous_links = std::exchange(links_, {});
  for (const SiteStatus& site : sites) {
    if (!site.link) continue;
    links_.insert(previous_links.extract(site.site));
    auto& [gateway_index, samples] = links_[site.site];
    const LossCounts& counts = site.link->loss_counts;
    const bool is_new_session = std::exchange(gateway_index, site.link->gateway_index) != site.link->gateway_index ||
                                (!samples.empty() && counts.packet_count < samples.back().counts.packet_count);
    if (is_new_session) samples.clear();
    samples.push_back({now, counts});
    std::erase_if(samples, [&](const LossSample& sample) {
      const bool has_enough_packets = counts.packet_count - sample.counts.packet_count > kLossPacketCount;
      return now - sample.time > (has_enough_packets ? kWindow : kMaxLossWindow);
    });
  }
}

// link.loss_ratio is the estimate for loss repair, which leaves out the bursts that are too long to repair.
float SiteMeter::get_loss_ratio(SiteId site, const LinkStatus& link) const {
  const auto entry = links_.find(site);
  if (entry == links_.end() || link.loss_ratio < kMinRandomLossRatio) return link.loss_ratio;
  const LossCounts& first = entry->second.samples.front().counts;
  const LossCounts& last = entry->second.samples.back().counts;
  const int64_t packet_count = last.packet_count - first.packet_count;
  if (packet_count < kMinLossPacketCount) return link.loss_ratio;
  return std::max(0.0F, static_cast<float>(last.lost_count - first.lost_count) / static_cast<float>(packet_count));
}

void SiteMeter::record_cameras(TimePoint now, Duration elapsed, const GatewayStatus& status) {
  // A sibling that does not respond may be active too. A camera that says that it publishes may then send to that one.
  const bool has_silent_sibling = !std::ranges::all_of(status.siblings, &SiblingStatus::is_alive);
  for (const CameraStatus& entry : status.cameras) {
    Camera& camera = cameras_[entry.camera_index];
    if (std::exchange(camera.frame_count, entry.frame_count) != entry.frame_count) camera.frame_time = now;
    if (!status.is_active) camera.frame_time = kNever;
    camera.start_time = status.is_active ? std::min(camera.start_time, now) : kNever;
    if (has_silent_sibling && entry.is_publishing) continue;
    const Duration period = entry.layers.empty() ? Duration() : entry.layers.front().period;
    const bool is_missing_since_start =
        camera.frame_time == kNever && !entry.is_publishing && now - kCameraConnectionTimeout > camera.start_time;
    if (is_missing_since_start || now - (2 * period) > camera.frame_time) camera.outage_duration += elapsed;
  }
}

// A link in use carries several packets a second, so kIsolationTimeout of silence proves isolation. On idle links the
// same silence may be one lost heartbeat, so the site is then isolated only once all links have timed out.
bool SiteMeter::is_isolated(const GatewayStatus& status) const {
  if (!status.is_active || status.sites.empty()) return false;
  const bool was_link_in_use = link_use_uptime_ >= status.uptime - status.remote_silence - kSampleInterval;
  return (was_link_in_use && status.remote_silence > kIsolationTimeout) ||
         std::ranges::none_of(status.sites, [](const SiteStatus& site) { return site.link.has_value(); });
}

HostLoad SiteMeter::get_host_load() const {
  if (host_samples_.size() < 2) return {};
  const auto& [first_time, first] = host_samples_.front();
  const auto& [last_time, last] = host_samples_.back();
  std::vector<Duration> delays;
  delays.reserve(host_samples_.size());
  for (const TimedHostSample& sample : host_samples_) delays.push_back(sample.host.timer_delay);
  std::ranges::sort(delays);
  return {.cpu_share = static_cast<float>(to_seconds(last.cpu_time - first.cpu_time) /
                                          to_seconds(std::max(last_time - first_time, kSampleInterval))),
          .timer_delay = delays[(delays.size() - 1) / 2],
          .socket_drop_count = last.socket_drop_count - first.socket_drop_count};
}

void SiteMeter::add_measurements(GatewayStatus& status) const {
  status.host_load = get_host_load();
  status.is_isolated = is_isolated(status);
  status.isolation_duration = isolation_duration_;
  for (const std::string& name : std::views::keys(viewer_loss_times_)) status.lost_viewer_names.push_back(name);
  for (SiteStatus& site : status.sites) {
    if (site.link) site.link->loss_ratio = get_loss_ratio(site.site, *site.link);
  }
  for (CameraStatus& camera : status.cameras) {
    const auto entry = cameras_.find(camera.camera_index);
    if (entry != cameras_.end()) camera.outage_duration = entry->second.outage_duration;
  }
  for (ViewerStatus& viewer : status.viewers) {
    const auto entry = viewers_.find({viewer.viewer_name, viewer.address});
    if (entry == viewers_.end() || entry->second.samples.empty()) continue;
    const std::deque<QualitySample>& samples = entry->second.samples;
    float reported_sum = 0;
    float expected_sum = 0;
    for (const QualitySample& sample : samples) {
      reported_sum += sample.reported_quality;
      expected_sum += sample.expected_quality;
    }
    const auto sample_count = static_cast<float>(samples.size());
    viewer.quality = reported_sum / sample_count;
    // A viewer's first join would dominate a shorter window.
    if (samples.back().time < entry->second.start_time + kWindow) continue;
    // The divisor is the peak of granted_quality, not its mean. A refusal lowers the mean, which would exaggerate the
    // share of the frames lost just before it.
    const float peak = std::ranges::max(samples, {}, &QualitySample::granted_quality).granted_quality;
    if (expected_sum > reported_sum) viewer.lost_share = (expected_sum - reported_sum) / (peak * sample_count);
  }
}

}  // namespace viewcast
