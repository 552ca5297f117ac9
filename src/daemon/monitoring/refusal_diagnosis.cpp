// Groups the refusals of all viewers by their cause, such as one full uplink. Every refused stream belongs to some
// problem, unless its site or a credential withholds it.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "core/viewer/refusal_text.h"
#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/site_usage.h"

namespace viewcast {
namespace {

// A stream that one viewer lacks, or its upper layers.
struct ViewerRefusal {
  const GatewayStatus* gateway = nullptr;
  const ViewerStatus* viewer = nullptr;
  TrackId track;  // The lowest refused layer.
  TrackDescriptor descriptor;
  RefusalDetail detail;
  float lost_share = 0;
  uint32_t viewer_count = 1;  // More for an audience.
};

struct LineUsage {
  std::string name;
  BitRate rate;
  BitRate capacity;
};

// The line's figures may be newer than the refusal of refused_rate.
std::string describe_full_line(const LineUsage& line, BitRate refused_rate) {
  // Packet headers, loss repair and the reserve for bursts take the remainder.
  constexpr double kPayloadShare = 0.8;
  const std::string usage =
      fmt::format("with {:.1f} of {:.1f} Mbps in use", line.rate.to_mbps(), line.capacity.to_mbps());
  if (refused_rate == BitRate()) return fmt::format("{} is full, {}", line.name, usage);
  if (line.rate + refused_rate < line.capacity * kPayloadShare)
    return fmt::format("{} was full, but its newest estimate has room, {}", line.name, usage);
  return fmt::format("{} is full: another {:.1f} Mbps and packet overhead do not fit, {}", line.name,
                     refused_rate.to_mbps(), usage);
}

// A line that has room for the track's rate, and is too slow for its largest frames.
bool is_slow_transfer(const RefusalDetail& detail) {
  return detail.capacity > BitRate() && detail.delay > detail.delay_limit;
}

// Returns a frame size that meets delay_limit. Each byte removed saves at least its transfer time at detail.capacity.
// The predicted delay omits packet headers, queues and the viewer's last hop, so the size leaves room for them.
double get_fitting_size(const ViewerRefusal& refusal) {
  constexpr double kUsableShare = 0.85;
  const RefusalDetail& detail = refusal.detail;
  return kUsableShare *
         (refusal.descriptor.burst_size - detail.capacity.get_byte_count(detail.delay - detail.delay_limit));
}

size_t count_links(const GatewayStatus& gateway) {
  return std::ranges::count_if(gateway.sites, [](const SiteStatus& site) { return site.link.has_value(); });
}

class RefusalDiagnosis {
 public:
  RefusalDiagnosis(const std::vector<const GatewayStatus*>& gateways, const SiteNames& names)
      : gateways_(gateways), names_(names) {}

  void add_stream(const GatewayStatus& gateway, const ViewerStatus& viewer, size_t index, float stream_share,
                  uint32_t viewer_count) {
    const auto layers = get_requested_layers(viewer, index);
    const auto layer = std::ranges::find_if(layers, is_refusal, &LayerStatus::state);
    ViewerRefusal refusal{.gateway = &gateway,
                          .viewer = &viewer,
                          .track = make_track_id(viewer.streams[index].stream, 0),
                          .lost_share = stream_share,
                          .viewer_count = viewer_count};
    if (layer != layers.end()) {
      refusal.track.layer = static_cast<uint8_t>(layer - layers.begin());
      refusal.descriptor = layer->descriptor;
    }
    if (const StreamStatus* stream = find_refusal(viewer, index)) {
      refusal.detail = stream->detail;
      add_refusal(refusal, Severity::kWarning);
    } else if (layer != layers.end()) {
      refusal.detail = layer->detail;
      refusal.lost_share *= sum_utilities({layer, layers.end()});
      add_refusal(refusal, Severity::kNotice);
    }
  }

  [[nodiscard]] std::vector<Problem> list_problems() const {
    std::vector<Problem> problems;
    for (const Group& group : std::views::values(groups_)) {
      Problem& problem = problems.emplace_back(group.problem);
      problem.is_logged = problem.severity != Severity::kNotice;
      problem.description =
          fmt::format("{}; {} {}", describe_cause(group.example), format_count(group.streams.size(), "stream"),
                      problem.severity == Severity::kNotice ? "at a lower resolution" : "refused");
      for (const auto& [key, lost_share] : group.lost_shares) {
        const auto& [gateway, viewer, viewer_count] = key;
        problem.cost.add_viewer(gateway->site_name, lost_share, viewer_count);
      }
    }
    return problems;
  }

 private:
  // The refusals of one cause that have the highest severity.
  struct Group {
    Problem problem;
    ViewerRefusal example;
    std::set<StreamId> streams;
    std::map<std::tuple<const GatewayStatus*, const ViewerStatus*, uint32_t>, float> lost_shares;
  };

  [[nodiscard]] const char* get_uplink_remedy(SiteId site) const {
    if (names_.is_edge_site(site)) return "Check that edge's line and its uplink_mbps, or add an edge.";
    const bool is_limited = std::ranges::any_of(gateways_, [site](const GatewayStatus* gateway) {
      return make_site_id(gateway->site_name) == site &&
             is_at_uplink_limit(gateway->uplink_capacity, gateway->uplink_limit);
    });
    // A site that has not reported may have a limit too.
    return is_limited ? "Raise the site's uplink_limit_mbps, or lower the cameras' rates."
                      : "Raise the site's uplink_limit_mbps if it has one. Otherwise stop other uploads there, "
                        "lower the cameras' rates, or buy a faster uplink.";
  }

  void add_refusal(const ViewerRefusal& refusal, Severity severity) {
    if (is_intended_refusal(refusal.detail.cause)) return;
    // A gateway that has missed three heartbeats of every site is being cut off, which is a problem of its own.
    constexpr Duration kMinOutageSilence = 250ms;
    if (refusal.detail.cause == RefusalCause::kNoFrames && refusal.gateway->remote_silence > kMinOutageSilence &&
        refusal.track.site != make_site_id(refusal.gateway->site_name))
      return;
    const Problem problem = identify_problem(refusal, severity);
    Group& group = groups_[problem.get_key()];
    if (group.streams.empty() || severity > group.problem.severity) group = {.problem = problem, .example = refusal};
    if (severity < group.problem.severity) return;
    if (is_slow_transfer(refusal.detail) && get_fitting_size(refusal) < get_fitting_size(group.example))
      group.example = refusal;
    group.streams.insert(refusal.track.get_stream());
    group.lost_shares[{refusal.gateway, refusal.viewer, refusal.viewer_count}] += refusal.lost_share;
  }

  [[nodiscard]] Problem identify_problem(const ViewerRefusal& refusal, Severity severity) const {
    const RefusalDetail& detail = refusal.detail;
    const std::string source_name = names_.get_name(refusal.track.site);
    if (!names_.contains(refusal.track.site)) {
      return {"stream_missing",
              severity,
              refusal.gateway->site_name,
              "streams of unknown sites",
              "",
              "Correct the site's name in the viewer's ranking, or start that site's gateways."};
    }
    if (is_slow_transfer(detail)) {
      return {"keyframe_too_large",
              severity,
              source_name,
              "key frames",
              "",
              "Cap the size of the encoders' key frames, as the library advises, or raise deadline_ms."};
    }
    const auto make_problem = [&](const char* kind, std::string subject, const char* remedy) {
      return Problem{kind, severity, names_.get_name(detail.site), std::move(subject), "", remedy};
    };
    const std::string link = "link to " + names_.get_name(detail.peer_site);
    const std::string camera = fmt::format("camera {}", refusal.track.camera_index);
    switch (detail.cause) {
      case RefusalCause::kUplinkFull:
      case RefusalCause::kOutsideShareFull:
        return make_problem("uplink_full", "uplink", get_uplink_remedy(detail.site));
      case RefusalCause::kDownlinkFull:
        return make_problem("downlink_full", "downlink",
                            "Stop other downloads there, view fewer streams, or buy a faster downlink.");
      case RefusalCause::kLinkFull:
        return make_problem("link_full", link,
                            names_.is_edge_site(detail.peer_site)
                                ? "Check the line to that edge, or lower the cameras' rates."
                                : "Lower the cameras' rates, or add a relay that both sites reach.");
      case RefusalCause::kLastHopFull:
        return make_problem("last_hop_full", "viewer " + refusal.viewer->viewer_name,
                            "Connect the viewer by cable or faster Wi-Fi, or let it rank fewer streams.");
      case RefusalCause::kCpuFull:
        return make_problem("cpu_full", "gateway", "Give the gateway a faster core, or move viewers to another one.");
      case RefusalCause::kSiteDown:
        return make_problem("no_path", "link to " + refusal.gateway->site_name,
                            "Run `viewcast doctor` at both sites, and check their firewalls.");
      case RefusalCause::kPathTooLong:
        return make_problem("path_too_long", link, "Raise deadline_ms, or shorten the cameras' publish delay.");
      case RefusalCause::kPathLossy:
        return make_problem("path_lossy", link, kLossyPathRemedy);
      case RefusalCause::kSlowCamera:
        return make_problem("camera_slow", camera, kSlowCameraRemedy);
      case RefusalCause::kClockError:
        return make_problem("clock_error", "",
                            "Give the site a more precise time reference, or view with sync_scope = site. `viewcast "
                            "doctor` says more.");
      case RefusalCause::kPhaseGap:
        return make_problem(
            "rig_out_of_phase", camera,
            "Wire each studio's cameras to one sync master and run them at 30 fps or more, or view with sync_scope "
            "= site.");
      default:
        return {
            "stream_missing",
            severity,
            refusal.gateway->site_name,
            "streams of " + source_name,
            "",
            "Unless another problem explains it, check the stream's name, and run `viewcast doctor` at both sites."};
    }
  }

  [[nodiscard]] std::string describe_cause(const ViewerRefusal& refusal) const {
    const RefusalDetail& detail = refusal.detail;
    const std::string site_name = names_.get_name(detail.site);
    const std::string peer_name = names_.get_name(detail.peer_site);
    if (!names_.contains(refusal.track.site))
      return fmt::format("viewer {} requests a stream of a site that is not in the space", refusal.viewer->viewer_name);
    if (is_slow_transfer(detail))
      return describe_large_frames(refusal) + ": " + format_refusal_text(detail, site_name, peer_name);
    switch (detail.cause) {
      case RefusalCause::kLastHopFull:
        return describe_full_line(
            {"the last hop to viewer " + format_viewer_name(*refusal.gateway, *refusal.viewer),
             SiteUsage(*refusal.gateway).get_last_hop_rate(*refusal.viewer), refusal.viewer->capacity},
            refusal.descriptor.rate);
      case RefusalCause::kPhaseGap:
        return fmt::format("the selected exposure of camera {} is {} ms away from one at {}",
                           refusal.track.camera_index, detail.delay / 1ms, peer_name);
      case RefusalCause::kSiteDown:
        return refusal.gateway->site_name + " cannot reach it";
      case RefusalCause::kNone:
      case RefusalCause::kCameraOffline:
        return fmt::format("viewer {} requests {}/{}, which does not arrive", refusal.viewer->viewer_name,
                           names_.get_name(refusal.track.site), refusal.track.camera_index);
      default:
        const std::optional<LineUsage> line = find_line_usage(detail);
        return line ? describe_full_line(*line, refusal.descriptor.rate)
                    : format_refusal_text(detail, site_name, peer_name);
    }
  }

  static std::string describe_large_frames(const ViewerRefusal& refusal) {
    const double fitting_size_kb = std::floor(get_fitting_size(refusal) / 1000);
    return fmt::format("layer {} of camera {} has {} of {} kB, too large for the path to {}{}", refusal.track.layer,
                       refusal.track.camera_index, refusal.descriptor.is_inter_coded ? "key frames" : "frames",
                       refusal.descriptor.burst_size / 1000, refusal.gateway->site_name,
                       fitting_size_kb > 0 ? fmt::format(", where {:.0f} kB would fit", fitting_size_kb) : "");
  }

  // Empty unless the cause is a full line of a site that has reported.
  [[nodiscard]] std::optional<LineUsage> find_line_usage(const RefusalDetail& detail) const {
    const auto entry = std::ranges::find(gateways_, names_.get_name(detail.site), &GatewayStatus::site_name);
    if (entry == gateways_.end()) return std::nullopt;
    const GatewayStatus& gateway = **entry;
    const SiteUsage usage(gateway);
    if (detail.cause == RefusalCause::kUplinkFull)
      return LineUsage{"the uplink of " + gateway.site_name, usage.get_uplink_rate(), gateway.uplink_capacity};
    if (detail.cause == RefusalCause::kDownlinkFull) {
      return LineUsage{"the downlink of " + gateway.site_name, usage.get_downlink_rate(), gateway.downlink_capacity};
    }
    const auto peer = std::ranges::find(gateway.sites, detail.peer_site, &SiteStatus::site);
    if (detail.cause != RefusalCause::kLinkFull || peer == gateway.sites.end()) return std::nullopt;
    const std::optional<LinkStatus>& link = peer->link;
    if (!link) return std::nullopt;
    std::string name = fmt::format("the link from {} to {}", gateway.site_name, peer->site_name);
    // The measurements cannot tell a site's only link from its own line.
    if (count_links(gateway) == 1) name += " or the uplink of " + gateway.site_name;
    const auto receiver = std::ranges::find(gateways_, peer->site_name, &GatewayStatus::site_name);
    if (receiver != gateways_.end() && count_links(**receiver) == 1) name += " or the downlink of " + peer->site_name;
    return LineUsage{std::move(name), usage.get_link_rate(detail.peer_site), link->capacity};
  }

  const std::vector<const GatewayStatus*>& gateways_;
  const SiteNames& names_;
  std::map<Problem::Key, Group> groups_;
};

}  // namespace

std::vector<Problem> diagnose_refusals(const std::vector<const GatewayStatus*>& gateways, const SiteNames& names,
                                       const StreamFilter& is_explained) {
  RefusalDiagnosis diagnosis(gateways, names);
  std::map<const GatewayStatus*, std::vector<Audience>> audiences;  // `diagnosis` points into them.
  for (const GatewayStatus* gateway : gateways) {
    for (const ViewerStatus& viewer : gateway->viewers) {
      for (size_t index = 0; !viewer.is_paused && index < viewer.streams.size(); ++index) {
        if (!is_explained(*gateway, viewer, viewer.streams[index].stream))
          diagnosis.add_stream(*gateway, viewer, index, get_stream_share(viewer, index), 1);
      }
    }
    audiences[gateway] = list_audiences(*gateway);
    for (const auto& [viewer, shares, spectator_count] : audiences[gateway]) {
      for (size_t index = 0; index < shares.size(); ++index) {
        const StreamStatus& stream = viewer.streams[index];
        // Any spectator can request a stream that does not exist, and the operator cannot correct that.
        if (!names.contains(stream.stream.site) || stream.detail.cause == RefusalCause::kCameraOffline) continue;
        if (!is_explained(*gateway, viewer, stream.stream))
          diagnosis.add_stream(*gateway, viewer, index, shares[index], spectator_count);
      }
    }
  }
  return diagnosis.list_problems();
}

}  // namespace viewcast
