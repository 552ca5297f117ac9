#include "core/viewer/refusal_text.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

std::string format_delay(Duration delay) {
  return std::to_string(delay / 1ms) + " ms";
}

// Has one decimal below 10 Mbps.
std::string format_rate(BitRate rate) {
  const int64_t tenth_count = std::llround(std::clamp(rate.to_mbps(), 0.1, 1e9) * 10);
  if (tenth_count >= 100) return std::to_string((tenth_count + 5) / 10) + " Mbps";
  return std::to_string(tenth_count / 10) + "." + std::to_string(tenth_count % 10) + " Mbps";
}

std::string format_limit(const RefusalDetail& detail) {
  return detail.delay_limit > Duration() ? "; the limit is " + format_delay(detail.delay_limit) : "";
}

std::string format_full_resource(std::string resource_name, const RefusalDetail& detail) {
  if (detail.capacity > BitRate()) resource_name += " (estimated at " + format_rate(detail.capacity) + ")";
  if (detail.delay <= Duration()) return resource_name + " does not admit the requested rate";
  return resource_name + " would complete the largest frames " + format_delay(detail.delay) + " after capture" +
         format_limit(detail);
}

}  // namespace

std::string format_refusal_text(const RefusalDetail& detail, std::string site_name, std::string peer_site_name) {
  if (site_name.empty()) site_name = "a site";
  if (peer_site_name.empty()) peer_site_name = "another site";
  const std::string path = "from " + site_name + " to " + peer_site_name;
  const std::string camera = "the camera at " + site_name;
  const std::string delay = format_delay(detail.delay);
  switch (detail.cause) {
    case RefusalCause::kNone:
      break;
    case RefusalCause::kUplinkFull:
      return format_full_resource("the uplink of " + site_name, detail);
    case RefusalCause::kLinkFull:
      return format_full_resource("the link " + path, detail);
    case RefusalCause::kDownlinkFull:
      return format_full_resource("the downlink of " + site_name, detail);
    case RefusalCause::kLastHopFull:
      return format_full_resource("the connection from the gateway of " + site_name + " to this viewer", detail);
    case RefusalCause::kOutsideShareFull:
      return "the viewer counts as outside the studio, and " +
             format_full_resource("the share for such viewers of the uplink of " + site_name, detail);
    case RefusalCause::kCpuFull:
      return "the gateway or edge at " + site_name + " has no CPU time left for this stream";
    case RefusalCause::kSiteDown:
      return "no gateway of " + site_name + " can be reached";
    case RefusalCause::kPathTooLong:
      return "the fastest path " + path + " takes at least " + delay + format_limit(detail);
    case RefusalCause::kSlowCamera:
      return camera + " needs " + delay + " from capture to its gateway" + format_limit(detail);
    case RefusalCause::kPathLossy:
      return std::to_string(detail.loss_percent) + "% of the recent packets " + path + " were lost";
    case RefusalCause::kLateFrames:
      return "frames of " + camera + " arrive up to " + delay + " after capture" + format_limit(detail);
    case RefusalCause::kMissedInstants:
      return "frames of " + camera + " arrive up to " + delay + " after capture, and miss their instants";
    case RefusalCause::kFrameMissing:
      return "the next instant has no frame of " + camera + "; keep its last frame";
    case RefusalCause::kNoFrames:
      return detail.delay > Duration() ? "no frames from " + camera + " for " + delay
                                       : "the requested frames from " + camera + " have not arrived";
    case RefusalCause::kClockError:
      return "the capture times of " + site_name +
             (detail.delay == Duration() ? " are unknown" : " are uncertain by " + delay) +
             (detail.peer_site == SiteId::kNone ? "" : " relative to those of " + peer_site_name) +
             "; it needs a better time reference, or its camera a tighter bound on the capture delay";
    case RefusalCause::kCameraOffline:
      return "the camera is not publishing to the reachable gateway of " + site_name;
    case RefusalCause::kCameraStalled:
      return camera + " is connected, but publishes no frames";
    case RefusalCause::kOffAir:
      return site_name + " has taken the camera off the air";
    case RefusalCause::kNotPermitted:
      return "the credential or ticket of this viewer excludes " + site_name + ", or is no longer valid";
    case RefusalCause::kPhaseGap:
      return "the selected exposure of " + camera + " is " + delay + " away from one at " + peer_site_name;
    case RefusalCause::kBetweenCaptures:
      return camera + " captures only every " + delay + "; keep its last frame until the next";
    case RefusalCause::kKeyframeWait:
      return "the layer waits for a key frame from " + camera;
    case RefusalCause::kLayerLimit:
      return "this viewer does not request the layer: the dancer is far away, or the application has set a limit";
  }
  return "";
}

}  // namespace viewcast
