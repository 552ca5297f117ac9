#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "core/gateway/site_demand.h"
#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/site_usage.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

constexpr float kMaxLossRatio = 0.01F;
constexpr Duration kMaxQueueDelay = 15ms;
// Of the quality that the gateway sends to a viewer.
constexpr double kMinDeliveredShare = 0.7;
// A viewer may have limited a layered stream to layer 0, whose utility is assumed to be at least this.
constexpr double kMinBaseUtility = 0.1;

// A lower bound.
double get_sent_quality(const ViewerStatus& viewer) {
  double total_weight = 0;
  double sent_weight = 0;
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const StreamStatus& stream = viewer.streams[index];
    total_weight += get_rank_weight(index);
    if (stream.state != StreamState::kFlowing) continue;
    if (std::ranges::count(viewer.unsynchronized_streams, stream.stream, &StreamStatus::stream) > 0) continue;
    sent_weight += get_rank_weight(index) * (stream.layers.size() > 1 ? kMinBaseUtility : 1);
  }
  return total_weight > 0 ? sent_weight / total_weight : 0;
}

class SiteDiagnosis {
 public:
  explicit SiteDiagnosis(const GatewayStatus& gateway) : gateway_(gateway), usage_(gateway) {}

  std::vector<Problem> list_problems() && {
    check_siblings();
    check_addresses();
    check_timing();
    check_line("uplink", gateway_.uplink_condition, describe_alternative("downlink"));
    check_line("downlink", gateway_.downlink_condition, describe_alternative("uplink"));
    for (const SiteStatus& site : gateway_.sites) check_link(site);
    for (const CameraStatus& camera : gateway_.cameras) check_camera(camera);
    for (const ViewerStatus& viewer : gateway_.viewers) check_viewer(viewer);
    return std::move(problems_);
  }

 private:
  void add_problem(const char* kind, Severity severity, std::string subject, std::string description,
                   std::string remedy) {
    problems_.push_back(
        {kind, severity, gateway_.site_name, std::move(subject), std::move(description), std::move(remedy)});
  }

  void check_siblings() {
    for (const SiblingStatus& sibling : gateway_.siblings) {
      if (sibling.is_alive) continue;
      const std::string subject = fmt::format("gateway {}", sibling.gateway_index);
      add_problem("gateway_down", Severity::kWarning, subject, subject + " does not respond, so it cannot take over",
                  "Check that machine and its cable, then `systemctl status viewcast-gateway` on it.");
    }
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
      // Silence usually follows from a gateway that is down, which is a problem of its own site.
      const bool is_silent = failure.reason == DialFailure::kNoAnswerReason;
      add_problem("dial_failure", is_silent ? Severity::kNotice : Severity::kWarning, address,
                  fmt::format("no session with {}: {}", address, failure.reason),
                  "Run `viewcast doctor` on both machines.");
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

  // A site that is unverified only because of another site's reference has nothing to fix.
  void check_timing() {
    TimeStatus time = gateway_.time;
    time.unverified_site_count = 0;
    if (TimeReference{.state = time.reference_state, .error = time.reference_error}.is_verifying()) return;
    const bool is_wrong = time.reference_state == ReferenceState::kContradicted;
    add_problem(
        is_wrong ? "clock_wrong" : "timing_unverified", is_wrong ? Severity::kWarning : Severity::kNotice, "",
        describe_time_status(time),
        "Check `chronyc tracking` on the site's gateways. `viewcast doctor` says what reference the space needs.");
  }

  // With one link, the measurements cannot tell the own line from the line at its other end.
  [[nodiscard]] std::string describe_alternative(const char* remote_line_name) const {
    const auto is_linked = [](const SiteStatus& site) { return site.link.has_value(); };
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

  // The queue and the losses of a link that carries no track come from the gateway's own probes.
  void check_link(const SiteStatus& site) {
    if (!site.link || usage_.get_link_rate(site.site) == BitRate()) return;
    const LinkStatus& link = *site.link;
    const std::string subject = "link to " + site.site_name;
    check_line(subject, link.condition);
    if (link.condition.competing_delay > 0us || gateway_.uplink_condition.competing_delay > 0us) return;
    if (link.loss_ratio < kMaxLossRatio && link.queue_delay < kMaxQueueDelay) return;
    add_problem("link_degraded", Severity::kNotice, subject,
                fmt::format("the {} loses {:.1f}% of its packets and queues them for {} ms", subject,
                            100 * link.loss_ratio, link.queue_delay / 1ms),
                "If viewers lose frames, look for other traffic on both sites' lines, and tell the providers.");
  }

  void check_camera(const CameraStatus& camera) {
    const std::string subject = fmt::format("camera {}", camera.camera_index);
    if (camera.is_slow) {
      add_problem("camera_slow", Severity::kWarning, subject,
                  fmt::format("{} publishes {} ms after capture, of a deadline of {} ms", subject,
                              camera.publish_delay / 1ms, gateway_.deadline / 1ms),
                  "Shorten its capture or encoding, or raise the space's deadline_ms.");
    } else if (!camera.is_publishing) {
      add_problem("camera_offline", Severity::kWarning, subject,
                  subject + (camera.is_connected ? " is connected, but publishes nothing" : " is not connected"),
                  "Check the camera and its cable, and restart its capture program.");
    }
    if (!camera.is_off_grid) return;
    const bool is_slow_sensor = camera.sensor_period_s > 0 && std::round(1 / camera.sensor_period_s) < 30;
    add_problem("camera_off_grid", Severity::kWarning, subject,
                fmt::format("{} captures {} ms from the space's tick, and may not fit the sync window", subject,
                            std::chrono::abs(camera.grid_offset) / 1ms),
                is_slow_sensor ? "Run its sensor at 30 fps or more, or view with sync_scope = site."
                               : "Capture on the library's ticks, or publish the exposures that it selects.");
  }

  void check_viewer(const ViewerStatus& viewer) {
    const std::string subject = "viewer " + viewer.viewer_name;
    if (viewer.is_paused) {
      add_problem("viewer_silent", Severity::kNotice, subject, subject + " has stopped responding",
                  "Check its application and its network connection.");
    } else if (viewer.quality < kMinDeliveredShare * get_sent_quality(viewer)) {
      add_problem(
          "viewer_losing_frames", Severity::kWarning, subject,
          fmt::format("{} loses frames of granted streams: its quality is {:.2f}, and it is sent {:.1f} of {:.1f} Mbps",
                      subject, viewer.quality, usage_.get_last_hop_rate(viewer).to_mbps(), viewer.capacity.to_mbps()),
          "Unless another problem explains it, check the viewer's Wi-Fi or cable and its CPU load.");
    }
  }

  const GatewayStatus& gateway_;
  SiteUsage usage_;
  std::vector<Problem> problems_;
};

}  // namespace

std::vector<Problem> diagnose_site(const GatewayStatus& gateway) {
  return SiteDiagnosis(gateway).list_problems();
}

}  // namespace viewcast
