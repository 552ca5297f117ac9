// Groups the refusals of all viewers by their cause, such as one full uplink.
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/viewer/refusal_text.h"
#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/site_usage.h"

namespace viewcast {
namespace {

std::string format_count(size_t count, const char* noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_usage(BitRate rate, BitRate capacity) {
  return fmt::format(", with {:.1f} of {:.1f} Mbps in use", rate.to_mbps(), capacity.to_mbps());
}

struct CauseText {
  const char* kind;
  const char* remedy;
};

// Returns nothing for a cause that the camera's own site reports.
std::optional<CauseText> find_cause_text(RefusalCause cause) {
  switch (cause) {
    case RefusalCause::kUplinkFull:
      return {{"uplink_full", "Stop other uploads there, lower the cameras' rates, or buy a faster uplink."}};
    case RefusalCause::kDownlinkFull:
      return {{"downlink_full", "Stop other downloads there, view fewer streams, or buy a faster downlink."}};
    case RefusalCause::kLinkFull:
      return {{"link_full", "Lower the cameras' rates, or add a relay that both sites reach."}};
    case RefusalCause::kLastHopFull:
      return {{"last_hop_full", "Connect the viewer by cable or faster Wi-Fi, or let it rank fewer streams."}};
    case RefusalCause::kSiteDown:
      return {{"no_path", "Run `viewcast doctor` at both sites, and check their firewalls."}};
    case RefusalCause::kPathTooLong:
      return {{"path_too_long", "Raise deadline_ms, or shorten the cameras' publish delay."}};
    case RefusalCause::kPathLossy:
      return {{"path_lossy", "Look for other traffic on both sites' lines, and tell the providers."}};
    case RefusalCause::kClockError:
      return {{"clock_error", "Give the site a more precise time reference. `viewcast doctor` says which."}};
    case RefusalCause::kPhaseGap:
      return {{"rig_out_of_phase",
               "Wire each studio's cameras to one sync master and run them at 30 fps or more, or view with sync_scope "
               "= site."}};
    default:
      return std::nullopt;
  }
}

// Why the stream's lowest refused layer is refused. If the site has that layer, the viewer's last hop lacks the room.
RefusalDetail find_layer_refusal(const GatewayStatus& gateway, const StreamStatus& stream) {
  const auto layer = std::ranges::find_if(stream.layers, is_refusal, &LayerStatus::state);
  if (layer == stream.layers.end()) return {};
  const TrackId track = make_track_id(stream.stream, static_cast<uint8_t>(layer - stream.layers.begin()));
  const auto node = std::ranges::find(gateway.tree_nodes, track, &TreeNodeStatus::track);
  if (node != gateway.tree_nodes.end() && is_refusal(node->state)) return node->detail;
  if (layer->state != StreamState::kNoBandwidth) return {};
  return layer->detail;
}

class RefusalDiagnosis {
 public:
  RefusalDiagnosis(const std::vector<const GatewayStatus*>& gateways, const SiteNames& names)
      : gateways_(gateways), names_(names) {}

  void add_viewer(const GatewayStatus& gateway, const ViewerStatus& viewer) {
    for (const StreamStatus& stream : list_refusals(viewer)) {
      add_refusal({&gateway, &viewer, stream.stream, stream.detail}, Severity::kWarning);
    }
    for (const StreamStatus& stream : viewer.streams) {
      if (is_refusal(stream.state)) continue;
      add_refusal({&gateway, &viewer, stream.stream, find_layer_refusal(gateway, stream)}, Severity::kNotice);
    }
  }

  [[nodiscard]] std::vector<Problem> list_problems() const {
    std::vector<Problem> problems;
    for (const auto& [key, group] : groups_) {
      problems.emplace_back(group.problem).description =
          fmt::format("{}; {} {} for {}", describe_cause(group.example), format_count(group.streams.size(), "stream"),
                      group.problem.severity == Severity::kNotice ? "at a lower resolution" : "refused",
                      format_count(group.viewers.size(), "viewer"));
    }
    return problems;
  }

 private:
  struct ViewerRefusal {
    const GatewayStatus* gateway = nullptr;
    const ViewerStatus* viewer = nullptr;
    StreamId stream;
    RefusalDetail detail;
  };
  // The refusals of one cause that have the highest severity.
  struct Group {
    Problem problem;
    ViewerRefusal example;
    std::set<StreamId> streams;
    std::set<const ViewerStatus*> viewers;
  };

  void add_refusal(const ViewerRefusal& refusal, Severity severity) {
    const std::optional<CauseText> text = find_cause_text(refusal.detail.cause);
    if (!text) return;
    const Problem problem{text->kind,           severity, names_.get_name(refusal.detail.site),
                          get_subject(refusal), "",       text->remedy};
    Group& group = groups_[problem.get_key()];
    if (group.streams.empty() || severity > group.problem.severity) group = {.problem = problem, .example = refusal};
    if (severity < group.problem.severity) return;
    group.streams.insert(refusal.stream);
    group.viewers.insert(refusal.viewer);
  }

  [[nodiscard]] std::string get_subject(const ViewerRefusal& refusal) const {
    switch (refusal.detail.cause) {
      case RefusalCause::kUplinkFull:
        return "uplink";
      case RefusalCause::kDownlinkFull:
        return "downlink";
      case RefusalCause::kLastHopFull:
        return "viewer " + refusal.viewer->viewer_name;
      case RefusalCause::kPhaseGap:
        return fmt::format("camera {}", refusal.stream.camera_index);
      case RefusalCause::kClockError:
        return "";
      case RefusalCause::kSiteDown:
        return "link to " + refusal.gateway->site_name;
      default:
        return "link to " + names_.get_name(refusal.detail.peer_site);
    }
  }

  [[nodiscard]] std::string describe_cause(const ViewerRefusal& refusal) const {
    const RefusalDetail& detail = refusal.detail;
    const std::string peer_name = names_.get_name(detail.peer_site);
    switch (detail.cause) {
      case RefusalCause::kLastHopFull:
        return fmt::format(
            "the last hop to {} is full{}", get_subject(refusal),
            format_usage(SiteUsage(*refusal.gateway).get_last_hop_rate(*refusal.viewer), refusal.viewer->capacity));
      case RefusalCause::kPhaseGap:
        return fmt::format("{} captures {} ms away from one at {}", get_subject(refusal), detail.delay / 1ms,
                           peer_name);
      case RefusalCause::kSiteDown:
        return refusal.gateway->site_name + " cannot reach it";
      default:
        return format_refusal_text(detail, names_.get_name(detail.site), peer_name) + describe_line_usage(detail);
    }
  }

  // Empty unless the cause is a full line of a site that has reported.
  [[nodiscard]] std::string describe_line_usage(const RefusalDetail& detail) const {
    const auto entry = std::ranges::find(gateways_, names_.get_name(detail.site), &GatewayStatus::site_name);
    if (entry == gateways_.end()) return "";
    const GatewayStatus& gateway = **entry;
    const SiteUsage usage(gateway);
    if (detail.cause == RefusalCause::kUplinkFull)
      return format_usage(usage.get_uplink_rate(), gateway.uplink_capacity);
    if (detail.cause == RefusalCause::kDownlinkFull) {
      return format_usage(usage.get_downlink_rate(), gateway.downlink_capacity);
    }
    const auto peer = std::ranges::find(gateway.sites, detail.peer_site, &SiteStatus::site);
    if (detail.cause != RefusalCause::kLinkFull || peer == gateway.sites.end()) return "";
    const std::optional<LinkStatus>& link = peer->link;
    return link ? format_usage(usage.get_link_rate(detail.peer_site), link->capacity) : "";
  }

  const std::vector<const GatewayStatus*>& gateways_;
  const SiteNames& names_;
  std::map<Problem::Key, Group> groups_;
};

}  // namespace

std::vector<Problem> diagnose_refusals(const std::vector<const GatewayStatus*>& gateways, const SiteNames& names) {
  RefusalDiagnosis diagnosis(gateways, names);
  for (const GatewayStatus* gateway : gateways) {
    for (const ViewerStatus& viewer : gateway->viewers) {
      if (!viewer.is_paused) diagnosis.add_viewer(*gateway, viewer);
    }
  }
  return diagnosis.list_problems();
}

}  // namespace viewcast
