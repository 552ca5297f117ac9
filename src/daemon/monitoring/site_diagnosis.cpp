#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <ranges>

#include "daemon/monitoring/air_response.h"
#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/site_meter.h"
#include "daemon/monitoring/site_usage.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

constexpr float kMaxLossRatio = 0.01F;
// Above it, repair takes so much time and capacity that frames are lost.
constexpr float kMaxHarmlessLossRatio = 0.05F;
constexpr Duration kMaxQueueDelay = 15ms;
// A takeover may cost a viewer 1 s of SiteMeter::kWindow, which must stay below this share.
constexpr float kMaxLostShare = 0.3F;
constexpr float kMaxSkippedShare = kMaxLostShare / 2;
constexpr float kMaxCpuShare = 0.9F;
// A busy gateway's loop turns every 2 ms.
constexpr Duration kMaxTimerDelay = 10ms;
// Cameras start after their gateway, so an outage that ends within this time of that start leaves no event in the log.
constexpr Duration kCameraStartTimeout = 10s;

// An overloaded gateway mistakes its own delay for a queue in its links, and for loss at its viewers.
bool is_overloaded(const HostLoad& load) {
  return load.cpu_share > kMaxCpuShare || load.timer_delay > kMaxTimerDelay;
}

bool has_dead_sibling(const GatewayStatus* gateway) {
  return std::ranges::count(gateway->siblings, false, &SiblingStatus::is_alive) > 0;
}

bool is_linked(const SiteStatus& site) {
  return site.link.has_value();
}

// Whether the site of `gateway` has links, and every linked site reports that it has no session with gateway_index.
bool is_gateway_isolated(const GatewayStatus& gateway, uint16_t gateway_index,
                         const std::vector<const GatewayStatus*>& gateways) {
  const auto lacks_session = [&](const SiteStatus& site) {
    const auto report = std::ranges::find(gateways, site.site_name, &GatewayStatus::site_name);
    if (report == gateways.end()) return false;
    const auto entry = std::ranges::find((*report)->sites, gateway.site_name, &SiteStatus::site_name);
    return entry != (*report)->sites.end() && !entry->connected_gateway_indexes.empty() &&
           std::ranges::count(entry->connected_gateway_indexes, gateway_index) == 0;
  };
  auto linked_sites = gateway.sites | std::views::filter(is_linked);
  return !linked_sites.empty() && std::ranges::all_of(linked_sites, lacks_session);
}

// The indexes of the running standbys at the site of `gateway` that reach no other site.
std::vector<uint16_t> list_isolated_standbys(const GatewayStatus& gateway,
                                             const std::vector<const GatewayStatus*>& gateways) {
  std::vector<uint16_t> indexes;
  if (!gateway.is_active) indexes.push_back(gateway.gateway_index);
  for (const SiblingStatus& sibling : gateway.siblings) {
    if (sibling.is_alive && !sibling.is_active) indexes.push_back(sibling.gateway_index);
  }
  std::erase_if(indexes, [&](uint16_t index) { return !is_gateway_isolated(gateway, index, gateways); });
  return indexes;
}

// The share of its granted quality that `viewer` loses to the missing key frames or skipped ticks of `camera`.
float get_explained_share(const ViewerStatus& viewer, SiteId site, const CameraStatus& camera) {
  const float missing_share = camera.is_keyframe_overdue ? 1 : camera.skipped_share;
  if (missing_share <= kMaxSkippedShare) return 0;
  const auto stream = std::ranges::find(viewer.streams, StreamId{site, camera.camera_index}, &StreamStatus::stream);
  const float granted_quality = get_granted_quality(viewer);
  if (stream == viewer.streams.end() || is_refusal(stream->state) || granted_quality <= 0) return 0;
  const float stream_share = get_stream_share(viewer, static_cast<size_t>(stream - viewer.streams.begin()));
  // viewer.lost_share counts a wait for a key frame, but not the ticks that a camera skips.
  const bool is_delivered =
      !camera.is_keyframe_overdue && !viewer.is_paused &&
      std::ranges::count(viewer.unsynchronized_streams, stream->stream, &StreamStatus::stream) == 0;
  return std::min(is_delivered ? missing_share : viewer.lost_share, missing_share * stream_share / granted_quality);
}

class SiteDiagnosis {
 public:
  SiteDiagnosis(const GatewayStatus& gateway, const std::vector<const GatewayStatus*>& gateways)
      : gateway_(gateway), gateways_(gateways), site_(make_site_id(gateway.site_name)), usage_(gateway) {}

  std::vector<Problem> list_problems() && {
    check_air_state();
    check_host();
    check_siblings();
    check_addresses();
    check_timing();
    check_line("uplink", gateway_.uplink_condition, describe_alternative("downlink"));
    check_line("downlink", gateway_.downlink_condition, describe_alternative("uplink"));
    for (const SiteStatus& site : gateway_.sites) check_link(site);
    for (const CameraStatus& camera : gateway_.cameras) check_camera(camera);
    for (const CameraStatus& camera : gateway_.cameras) check_camera_frames(camera);
    for (const ViewerStatus& viewer : gateway_.viewers) check_viewer(viewer);
    for (const std::string& name : gateway_.lost_viewer_names) add_silent_viewer(name);
    return std::move(problems_);
  }

  std::vector<Problem> list_air_notices() && {
    check_air_state();
    return std::move(problems_);
  }

 private:
  Problem& add_problem(const char* kind, Severity severity, std::string subject, std::string description,
                       std::string remedy) {
    return problems_.emplace_back(
        Problem{kind, severity, gateway_.site_name, std::move(subject), std::move(description), std::move(remedy)});
  }

  // An empty subject stands for the whole site.
  Problem& add_off_air_notice(const std::string& subject, uint64_t on_air_count) {
    Problem& problem =
        add_problem("off_air", Severity::kNotice, subject, (subject.empty() ? "the site" : subject) + " is off the air",
                    "This is no fault. The site returns with its dashboard's button, or `viewcast air on`.");
    if (gateway_.is_off_air_since_start) problem.remedy = kOffSinceStartNotice;
    problem.evidence = Evidence::kSetting;
    problem.gateway_index = gateway_.gateway_index;
    problem.end_count = on_air_count;
    return problem;
  }

  // Without camera_index, for the whole site.
  void add_off_air(std::optional<uint16_t> camera_index, uint64_t on_air_count) {
    Problem& problem = add_off_air_notice(camera_index ? fmt::format("camera {}", *camera_index) : "", on_air_count);
    problem.cost =
        measure_cost(gateways_, [&](const GatewayStatus& viewer_gateway, const ViewerStatus& viewer, StreamId stream) {
          return (&viewer_gateway != &gateway_ || viewer.is_outside) &&
                 stream == StreamId{site_, camera_index.value_or(stream.camera_index)};
        });
  }

  void check_air_state() {
    // Every site starts off the air, but a relay has nothing to withhold. Any other site without sources may
    // be a studio whose publishers have not connected yet.
    const bool is_relay =
        gateway_.is_relay.value_or(false) || !gateway_.listed_edge_names.empty() || !gateway_.edges.empty();
    if (gateway_.is_off_air_since_start && is_relay && gateway_.cameras.empty() && !gateway_.has_track_source) return;
    if (gateway_.is_off_air && std::ranges::all_of(gateway_.cameras, &CameraStatus::is_off_air)) {
      // A camera's count includes the returns of the whole site, unless the camera stayed off meanwhile.
      uint64_t on_air_count = gateway_.on_air_count;
      for (const CameraStatus& camera : gateway_.cameras) {
        on_air_count += camera.on_air_count - std::min(camera.on_air_count, gateway_.on_air_count);
      }
      return add_off_air(std::nullopt, on_air_count);
    }
    if (gateway_.is_off_air) add_off_air_notice("the sound", gateway_.on_air_count);
    for (const CameraStatus& camera : gateway_.cameras) {
      if (camera.is_off_air) add_off_air(camera.camera_index, camera.on_air_count);
    }
  }

  void check_host() {
    const HostLoad& load = gateway_.host_load;
    if (!is_overloaded(load)) return;
    Problem& problem = add_problem(
        "gateway_overloaded", Severity::kWarning, "",
        fmt::format(
            "the active gateway lacks CPU time: it takes {:.0f}% of a core, runs {} ms late, and has dropped {} "
            "datagrams in {} s",
            100 * load.cpu_share, load.timer_delay / 1ms, load.socket_drop_count, SiteMeter::kWindow / 1s),
        "Stop other programs on that machine, give it a faster core, or lower the cameras' rates.");
    for (const ViewerStatus& viewer : gateway_.viewers) {
      if (is_viewing(viewer) && viewer.quality && *viewer.quality < 1 - kMaxLostShare)
        problem.cost.add_viewer(gateway_.site_name, 1 - *viewer.quality);
    }
  }

  void check_siblings() {
    for (const uint16_t index : list_isolated_standbys(gateway_, gateways_)) {
      const std::string subject = fmt::format("gateway {}", index);
      add_problem("standby_isolated", Severity::kWarning, subject,
                  subject + " reaches no other site, so its takeover would cut this site off",
                  "Check that machine's route and firewall, and run `viewcast doctor` on it.");
    }
    for (const SiblingStatus& sibling : gateway_.siblings) {
      if (sibling.is_alive) continue;
      const std::string subject = fmt::format("gateway {}", sibling.gateway_index);
      if (has_serving_sibling(gateway_)) {
        add_problem("gateway_down", Severity::kWarning, subject,
                    fmt::format("{} does not respond, but another gateway is serving the site, so the figures of "
                                "gateway {} are incomplete",
                                subject, gateway_.gateway_index),
                    "Check the network between the site's gateways, and open the other gateway's dashboard.")
            .evidence = Evidence::kOutage;
        continue;
      }
      add_problem("gateway_down", Severity::kWarning, subject, subject + " does not respond, so it cannot take over",
                  "Check that machine and its cable, then `systemctl status viewcast-gateway` on it.")
          .evidence = Evidence::kOutage;
    }
  }

  // An address is silent if its gateway is down or isolated, which are problems of their own, or if its site needs a
  // relay.
  [[nodiscard]] bool is_silence_explained() const {
    return !std::ranges::all_of(gateway_.sites, is_linked) || !gateway_.departed_site_names.empty() ||
           std::ranges::any_of(gateways_, [this](const GatewayStatus* gateway) {
             return has_dead_sibling(gateway) || !list_isolated_standbys(*gateway, gateways_).empty();
           });
  }

  void check_addresses() {
    for (const VersionMismatch& mismatch : gateway_.version_mismatches) {
      const std::string address = format_socket_address(mismatch.address);
      add_problem("version_mismatch", Severity::kWarning, address,
                  fmt::format("no session with {}: {}", address, format_version_mismatch(mismatch)),
                  "Install the same release on both machines.");
    }
    for (const DialFailure& failure : gateway_.dial_failures) {
      if (std::ranges::count(gateway_.version_mismatches, failure.address, &VersionMismatch::address) > 0) continue;
      const std::string address = format_socket_address(failure.address);
      const bool is_silent = failure.reason == DialFailure::kNoAnswerReason;
      if (is_silent && is_silence_explained()) continue;
      add_problem("dial_failure", is_silent ? Severity::kNotice : Severity::kWarning, address,
                  fmt::format("no session with {}: {}", address, failure.reason),
                  "Run `viewcast doctor` on both machines.")
          .is_logged = !is_silent;
    }
    for (const std::string& sentence : gateway_.address_problems) {
      const size_t separator = sentence.rfind("; ");
      const std::string description = sentence.substr(0, separator);
      std::string remedy =
          separator == std::string::npos ? "Correct the address." : sentence.substr(separator + 2) + ".";
      remedy[0] = static_cast<char>(std::toupper(static_cast<unsigned char>(remedy[0])));
      add_problem("address", Severity::kWarning, description, description, std::move(remedy));
    }
  }

  // A site that loses streams only because of another site's reference has nothing to fix.
  void check_timing() {
    const TimeStatus& time = gateway_.time;
    if (TimeReference{.state = time.reference_state, .error = time.reference_error}.is_verifying()) return;
    const bool is_wrong = time.reference_state == ReferenceState::kContradicted;
    add_problem(is_wrong ? "clock_wrong" : "timing_unverified", is_wrong ? Severity::kWarning : Severity::kNotice, "",
                describe_time_status(time),
                "Run chronyd on the site's gateways, and check `chronyc tracking`. `viewcast doctor` says what "
                "reference the space needs.")
        .is_logged = time.has_time_source;
  }

  // With one link, the measurements cannot tell the own line from the line at its other end.
  [[nodiscard]] std::string describe_alternative(const char* remote_line_name) const {
    if (std::ranges::count_if(gateway_.sites, is_linked) != 1) return "";
    return fmt::format(" or the {} of {}", remote_line_name,
                       std::ranges::find_if(gateway_.sites, is_linked)->site_name);
  }

  void check_line(const std::string& line_name, const LineCondition& condition, const std::string& alternative = "") {
    auto problem = describe_line_problem("the " + line_name + alternative, condition);
    if (!problem) return;
    const bool has_queue = condition.competing_delay > 0us;
    add_problem(has_queue ? "line_queue" : "line_policed", has_queue ? Severity::kWarning : Severity::kNotice,
                line_name, std::move(problem->description), std::move(problem->remedy));
  }

  // The queue and the light loss of a link that carries no track come from the gateway's own probes. Heavy loss counts
  // there too, because it is why the trees have left the link.
  void check_link(const SiteStatus& site) {
    if (!site.link) return;
    const LinkStatus& link = *site.link;
    const std::string subject = "link to " + site.site_name;
    if (link.loss_ratio > kMaxHarmlessLossRatio) {
      add_problem("path_lossy", Severity::kWarning, subject,
                  fmt::format("the {} loses {:.0f}% of its packets", subject, 100 * link.loss_ratio), kLossyPathRemedy);
      return;
    }
    if (usage_.get_link_rate(site.site) == BitRate()) return;
    check_line(subject, link.condition);
    if (link.condition.competing_delay > 0us || gateway_.uplink_condition.competing_delay > 0us) return;
    if (is_overloaded(gateway_.host_load)) return;
    std::vector<std::string> symptoms;
    if (link.loss_ratio >= kMaxLossRatio)
      symptoms.push_back(fmt::format("loses {:.1f}% of its packets", 100 * link.loss_ratio));
    if (link.queue_delay >= kMaxQueueDelay)
      symptoms.push_back(fmt::format("queues its packets for {} ms", link.queue_delay / 1ms));
    if (symptoms.empty()) return;
    add_problem("link_degraded", Severity::kNotice, subject,
                fmt::format("the {} {}", subject, fmt::join(symptoms, " and ")),
                "If viewers lose frames, look for other traffic on both sites' lines, and tell the providers.");
  }

  void check_camera(const CameraStatus& camera) {
    const std::string subject = fmt::format("camera {}", camera.camera_index);
    const Duration stated_delay = camera.publish_delay - camera.link_delay;
    if (camera.is_slow && camera.link_delay > stated_delay) {
      add_problem(
          "camera_slow", Severity::kWarning, subject,
          fmt::format("the frames of {} take {} ms from their publication to the gateway, of a deadline of {} ms",
                      subject, camera.link_delay / 1ms, gateway_.deadline / 1ms),
          "Give it a faster link to the gateway, or lower its rate as the library advises.");
    } else if (camera.is_slow) {
      add_problem("camera_slow", Severity::kWarning, subject,
                  fmt::format("{} publishes {} ms after capture, of a deadline of {} ms", subject, stated_delay / 1ms,
                              gateway_.deadline / 1ms),
                  kSlowCameraRemedy);
    } else if (!camera.is_publishing) {
      Problem& problem =
          add_problem("camera_offline", Severity::kWarning, subject,
                      subject + (camera.is_connected ? " is connected, but publishes nothing" : " is not connected"),
                      kOfflineCameraRemedy);
      problem.evidence = Evidence::kOutage;
      problem.is_logged = gateway_.uptime > kCameraStartTimeout;
    }
    if (!camera.is_publishing) {
      problems_.back().cost =
          measure_cost(gateways_, [&](const GatewayStatus& /*viewer_gateway*/, const ViewerStatus& /*viewer*/,
                                      StreamId stream) { return stream == StreamId{site_, camera.camera_index}; });
    }
    if (!camera.is_off_grid) return;
    const bool is_slow_sensor = camera.sensor_period_s > 0 && std::round(1 / camera.sensor_period_s) < 30;
    add_problem("camera_off_grid", Severity::kWarning, subject,
                fmt::format("{} captures {} ms from the space's tick, and may not fit the sync window", subject,
                            std::chrono::abs(camera.grid_offset) / 1ms),
                is_slow_sensor ? "Run its sensor at 30 fps or more, or view with sync_scope = site."
                               : "Capture on the library's ticks, or publish the exposures that it selects.");
  }

  void check_camera_frames(const CameraStatus& camera) {
    const std::string subject = fmt::format("camera {}", camera.camera_index);
    if (camera.is_keyframe_overdue) {
      add_problem("keyframe_overdue", Severity::kWarning, subject,
                  subject + " does not send the key frames that viewers wait for",
                  "Make its encoder answer key frame requests, or send a key frame at least every 2 s.");
    } else if (camera.skipped_share > kMaxSkippedShare && !camera.is_slow) {
      add_problem(
          "camera_skipping", Severity::kWarning, subject,
          fmt::format("{} skips ticks, and has no frame for {:.0f}% of the time", subject, 100 * camera.skipped_share),
          "Check the CPU load and the cable of its machine, or give it a lower, steady frame rate.");
    } else {
      return;
    }
    for (const GatewayStatus* gateway : gateways_) {
      for (const ViewerStatus& viewer : gateway->viewers) {
        if (const float share = get_explained_share(viewer, site_, camera); share > 0)
          problems_.back().cost.add_viewer(gateway->site_name, share);
      }
    }
  }

  [[nodiscard]] float get_unexplained_share(const ViewerStatus& viewer) const {
    float share = viewer.lost_share;
    for (const GatewayStatus* source : gateways_) {
      const SiteId site = make_site_id(source->site_name);
      for (const CameraStatus& camera : source->cameras) share -= get_explained_share(viewer, site, camera);
    }
    return share;
  }

  void add_silent_viewer(const std::string& name) {
    add_problem("viewer_silent", Severity::kNotice, "viewer " + name, "viewer " + name + " has stopped responding",
                "Check its application and its network connection.")
        .evidence = Evidence::kOutage;
  }

  void check_viewer(const ViewerStatus& viewer) {
    if (viewer.is_paused) return add_silent_viewer(viewer.viewer_name);
    if (viewer.lost_share <= kMaxLostShare || is_overloaded(gateway_.host_load)) return;
    if (get_unexplained_share(viewer) <= kMaxLostShare) return;
    const std::string subject = "viewer " + viewer.viewer_name;
    add_problem(
        "viewer_losing_frames", Severity::kWarning, subject,
        fmt::format(
            "viewer {} loses frames of granted streams: its quality is {:.2f}, and it is sent {:.1f} of {:.1f} Mbps",
            format_viewer_name(gateway_, viewer), viewer.quality.value_or(0),
            usage_.get_last_hop_rate(viewer).to_mbps(), viewer.capacity.to_mbps()),
        "Unless another problem explains it, check the viewer's Wi-Fi or cable, and the CPU load of viewer and "
        "gateways.")
        .cost.add_viewer(gateway_.site_name, viewer.lost_share);
  }

  const GatewayStatus& gateway_;
  const std::vector<const GatewayStatus*>& gateways_;
  SiteId site_;
  SiteUsage usage_;
  std::vector<Problem> problems_;
};

}  // namespace

std::vector<Problem> diagnose_air_state(const GatewayStatus& gateway) {
  return SiteDiagnosis(gateway, {}).list_air_notices();
}

std::vector<Problem> diagnose_site(const GatewayStatus& gateway, const std::vector<const GatewayStatus*>& gateways) {
  return SiteDiagnosis(gateway, gateways).list_problems();
}

}  // namespace viewcast
