#include "lab/checker/cause_oracle.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

namespace viewcast::checker {
namespace {

using namespace scenario;

// The time within which an estimate must follow a change.
constexpr Duration kEvidenceLifetime = 5s;
// Headers, parity and control traffic add up to a quarter to a stream's rate, and an estimate may be a sixth too low.
constexpr double kCapacityMargin = 1.5;
// The gateway and the viewer each repeat a stated delay until it has changed by 4 ms.
constexpr double kReportingErrorMs = 2 * 4;
// A publish delay includes the frame's transfer inside the site.
constexpr double kPublishDelayErrorMs = kReportingErrorMs + 8;
// A site and its last hop each keep a route's delay until it has changed by 8 ms.
constexpr double kDelayMarginMs = kReportingErrorMs + (2 * 8);
// A loss ratio that is estimated from nine lost packets has a standard error of a third.
constexpr double kLossMargin = 2;
// Below this, loss repair delivers nearly every frame. From the second figure, heartbeats may time out.
constexpr double kHarmfulLossPercent = 1;
constexpr double kSilencingLossPercent = 10;
// From this loss on, a gateway may reserve time for repair.
constexpr double kMinLossPercent = 0.01;
// What jitter and the hops inside both sites add to a clock error that packets prove.
constexpr double kUnreferencedErrorMs = 10;

}  // namespace

class CauseOracle::Query {
 public:
  Query(const CauseOracle& oracle, const RefusalClaim& claim)
      : oracle_(oracle),
        scenario_(oracle.run_.get_scenario()),
        network_(oracle.network_),
        claim_(claim),
        detail_(claim.status.detail),
        window_{claim.time - kEvidenceLifetime, claim.time},
        source_(claim.stream.site_index.value()),
        site_(scenario_.find_site(detail_.site).value_or(source_)),
        peer_site_(scenario_.find_site(detail_.peer_site).value_or(claim.viewer.site_index)) {}

  [[nodiscard]] std::string find_refutation() const {
    const std::string& cause = detail_.cause;
    if (cause == "no_frames") return refute_unreachable();
    if (cause == "late_frames") return refute_lateness();
    if (cause == "missed_instants") return refute_missed_instants();
    if (detail_.site.empty()) return "";
    if (cause == "uplink_full") return refute_full(network_.get_min_uplink_mbps(site_, window_), std::nullopt);
    if (cause == "downlink_full") return refute_full(network_.get_min_downlink_mbps(site_, window_), site_);
    if (cause == "link_full") return refute_full(get_min_path_mbps(site_, peer_site_), peer_site_);
    if (cause == "last_hop_full") return claim_.viewer.last_hop ? "" : "the viewer has no shaped last hop";
    if (cause == "outside_share_full") return refute_outside_share();
    if (cause == "site_down") return refute_site_down();
    if (cause == "path_too_long") return refute_path_delay();
    if (cause == "slow_camera") return refute_delay(get_publish_delay_ms(), kPublishDelayErrorMs);
    if (cause == "path_lossy") return refute_loss();
    if (cause == "clock_error") return refute_clock_error();
    if (cause == "phase_gap") return refute_phase_gap();
    if (cause == "between_captures") return refute_capture_interval();
    return "";
  }

 private:
  template <typename... Kinds>
  [[nodiscard]] bool has_recent_event() const {
    return network_.has_event(window_, [](const Event& event) { return event.is_any_of<Kinds...>(); });
  }

  // The start of the run counts, since the sites are still connecting.
  [[nodiscard]] bool has_recent_outage() const {
    return window_.start < 0s || has_recent_event<GatewayFault, CutGateway, Partition, PartitionGateways, RebindNat>();
  }

  [[nodiscard]] double get_max_camera_setting(const auto& get_value, const StreamRecord* stream = nullptr) const {
    const CameraTimeline& camera = (stream == nullptr ? claim_.stream : *stream).camera;
    double value = std::invoke(get_value, camera.get_settings(window_.start));
    for (const CameraSettings& settings : camera.get_entries()) {
      if (window_.contains(settings.start_time)) value = std::max(value, std::invoke(get_value, settings));
    }
    return value;
  }

  [[nodiscard]] double get_publish_delay_ms() const {
    return std::max(
        to_milliseconds(claim_.stream.camera.get_pipeline_delay(window_.start)),
        get_max_camera_setting([](const CameraSettings& settings) { return to_milliseconds(settings.publish_delay); }));
  }

  // Without a time reference, a gateway cannot tell the two directions apart.
  [[nodiscard]] double get_max_path_delay_ms(size_t first_site, size_t second_site) const {
    if (scenario_.sites[second_site].is_edge())
      return oracle_.path_delays_.compute_max_delay_ms(first_site, second_site, window_.start, window_.end);
    return std::max(oracle_.path_delays_.compute_max_delay_ms(first_site, second_site, window_.start, window_.end),
                    oracle_.path_delays_.compute_max_delay_ms(second_site, first_site, window_.start, window_.end));
  }

  // Other traffic may keep an uplink's and a downlink's queue full.
  [[nodiscard]] double get_standing_queue_ms() const {
    return has_recent_event<CrossTraffic, TcpTransfer>() ? 2 * scenario_.queue_ms : 0;
  }

  // A sender that has one receiver cannot tell the link from the two access lines.
  [[nodiscard]] double get_min_path_mbps(size_t sender, size_t receiver) const {
    double mbps =
        std::min(network_.get_min_uplink_mbps(sender, window_), network_.get_min_downlink_mbps(receiver, window_));
    for (const LinkSettings& link : network_.list_link_settings(sender, receiver, window_))
      mbps = std::min(mbps, link.mbps * scenario_.rate_scale);
    return mbps;
  }

  // The uncertainty of a capture time of `site_index` at the viewer, at worst.
  [[nodiscard]] double get_clock_error_ms(size_t site_index) const {
    const auto get_error_ms = [this](size_t index) {
      return scenario_.sites[index].wall_clock_error_ms.value_or(kUnreferencedErrorMs / 2);
    };
    return 2 * (get_error_ms(site_index) + get_error_ms(claim_.viewer.site_index));
  }

  // Unless both sites have a time source, a capture time of `site_index` is also uncertain by the return delay.
  [[nodiscard]] double get_packet_error_ms(size_t site_index) const {
    const size_t viewer_site = claim_.viewer.site_index;
    return have_time_sources(site_index) ? 0 : get_max_path_delay_ms(site_index, viewer_site);
  }

  // The viewer's site, or the origin whose refusal a spectator has got.
  [[nodiscard]] size_t get_observer_site() const {
    return scenario_.is_spectator(claim_.viewer) ? peer_site_ : claim_.viewer.site_index;
  }

  // A spectator's frames must also reach their origin within the space's deadline.
  [[nodiscard]] double get_deadline_ms() const {
    const double deadline_ms = to_milliseconds(scenario_.get_deadline(claim_.viewer));
    const bool is_at_edge =
        (detail_.cause == "late_frames" || detail_.cause == "missed_instants") && scenario_.sites[peer_site_].is_edge();
    return is_at_edge ? deadline_ms : std::min(deadline_ms, scenario_.deadline_ms);
  }

  // Packets bound the clock error of each hop from the origin to a spectator, so it is at most that path's delay.
  [[nodiscard]] double get_edge_error_ms() const {
    double error_ms = 0;
    for (const Link& link : scenario_.links) {
      const auto [first, second] = link.site_indexes;
      if (scenario_.sites[first].is_edge() || scenario_.sites[second].is_edge())
        error_ms = std::max(error_ms, link.settings.delay_ms);
    }
    const double last_hop_ms = claim_.viewer.last_hop ? claim_.viewer.last_hop->delay_ms : 0;
    return scenario_.is_spectator(claim_.viewer) ? (2 * error_ms) + last_hop_ms : 0;
  }

  // Of `site_index` and the viewer's site. Edges use none.
  [[nodiscard]] bool have_time_sources(size_t site_index) const {
    const Site& viewer_site = scenario_.sites[claim_.viewer.site_index];
    return scenario_.sites[site_index].wall_clock_error_ms && viewer_site.wall_clock_error_ms && !viewer_site.is_edge();
  }

  // The most by which the viewer takes a capture of any site to be earlier than it was.
  [[nodiscard]] double get_max_capture_error_ms() const {
    double error_ms = 0;
    for (size_t index = 0; index < scenario_.sites.size(); ++index) {
      const double delay_ms = get_max_path_delay_ms(index, claim_.viewer.site_index);
      error_ms = std::max(error_ms, get_clock_error_ms(index) + (has_references(index) ? 0 : delay_ms));
    }
    return error_ms;
  }

  [[nodiscard]] bool is_endpoint(std::optional<size_t> site_index, size_t source_index) const {
    return site_index == source_index || site_index == claim_.viewer.site_index;
  }

  // Whether the references of `site_index` and the viewer's site are certain to keep their stated errors. A gateway
  // takes changed delays in both directions of its own links for a step of its reference.
  [[nodiscard]] bool has_references(size_t site_index) const {
    const auto is_delay_change = [&](const Event& event) {
      const auto* action = std::get_if<SetLink>(&event.action);
      return action != nullptr && action->is_one_way && event.time_s > 0 && event.get_start_time() < window_.end &&
             std::ranges::count(action->change.assignments, &LinkSettings::delay_ms, &LinkChange::Assignment::field) >
                 0 &&
             std::ranges::any_of(action->site_indexes, [&](size_t index) { return is_endpoint(index, site_index); });
    };
    return have_time_sources(site_index) &&
           !network_.has_event({0s, window_.end}, std::mem_fn(&Event::is_any_of<SetClock>)) &&
           std::ranges::count_if(scenario_.events, is_delay_change) < 2;
  }

  [[nodiscard]] double get_max_period_ms() const {
    return get_max_camera_setting([](const CameraSettings& settings) { return 1000 / settings.fps; });
  }

  // Whether the stream's largest frame crosses the fastest path at `mbps` with time to spare.
  [[nodiscard]] bool is_timely(double mbps) const {
    const double size = scenario_.get_max_frame_size(get_max_camera_setting(&CameraSettings::rate_factor));
    const double transfer_ms = size * 8 / (mbps * 1e3);
    return get_publish_delay_ms() + get_max_path_delay_ms(source_, claim_.viewer.site_index) +
               (transfer_ms * kCapacityMargin) + get_clock_error_ms(source_) + get_packet_error_ms(source_) +
               kDelayMarginMs <
           get_deadline_ms();
  }

  [[nodiscard]] double get_max_stream_mbps(const StreamRecord& stream) const {
    return scenario_.stream.mbps * scenario_.rate_scale *
           get_max_camera_setting(&CameraSettings::rate_factor, &stream) *
           get_max_camera_setting(&CameraSettings::fps, &stream) / scenario_.stream.fps;
  }

  // The rate of one copy of each recently requested stream for each site that requested it, or of one copy in all for a
  // `receiver`, which may relay to any site. The sum stops once it exceeds limit_mbps.
  [[nodiscard]] double get_demand_mbps(std::optional<size_t> receiver, double limit_mbps) const {
    double mbps = 0;
    std::set<StreamIndex> streams;
    for (size_t site_index = 0; site_index < oracle_.requests_.size() && mbps <= limit_mbps; ++site_index) {
      if (!receiver) streams.clear();
      for (const Request& request : oracle_.requests_[site_index]) {
        for (const StreamIndex stream : request.interval.overlaps(window_) ? request.ranking : Ranking()) {
          const StreamRecord& record = oracle_.run_.get_stream(stream);
          if (record.site_index == site_index || record.site_index == receiver || !streams.insert(stream).second)
            continue;
          mbps += get_max_stream_mbps(record);
        }
      }
    }
    return mbps;
  }

  [[nodiscard]] bool may_be_full(double mbps, std::optional<size_t> receiver) const {
    return get_demand_mbps(receiver, mbps) * kCapacityMargin >= mbps;
  }

  // An estimate needs kEvidenceLifetime to follow a change of the network, and heavy loss looks like a full link.
  [[nodiscard]] bool is_estimate_uncertain() const {
    return has_recent_outage() || has_recent_event<SetSite, SetLink, CrossTraffic, TcpTransfer>() ||
           network_.has_impaired_link(window_, kSilencingLossPercent);
  }

  [[nodiscard]] std::string refute_full(double mbps, std::optional<size_t> receiver) const {
    if (is_estimate_uncertain() || may_be_full(mbps, receiver) || !is_timely(mbps)) return "";
    return fmt::format("it has {:.1f} Mbps for a demand of at most {:.1f} Mbps", mbps, get_demand_mbps(receiver, mbps));
  }

  // A gateway counts a viewer as outside unless its round trips are those of a LAN.
  [[nodiscard]] std::string refute_outside_share() const {
    const bool is_possible = claim_.viewer.last_hop || claim_.viewer.uses_access_line || has_recent_outage();
    if (!is_possible) return "the viewer is on its gateway's LAN";
    // Such viewers together get at least the share of one more site. Each needs its own copies.
    const double share_mbps =
        network_.get_min_uplink_mbps(site_, window_) / static_cast<double>(scenario_.sites.size());
    double demand_mbps = 0;
    for (const Request& request : oracle_.requests_[site_]) {
      for (const StreamIndex stream : request.interval.overlaps(window_) ? request.ranking : Ranking())
        demand_mbps += get_max_stream_mbps(oracle_.run_.get_stream(stream));
    }
    if (is_estimate_uncertain() || demand_mbps * kCapacityMargin >= share_mbps) return "";
    return fmt::format("its share is {:.1f} Mbps for a demand of at most {:.1f} Mbps", share_mbps, demand_mbps);
  }

  [[nodiscard]] std::string refute_site_down() const {
    const bool is_possible = has_recent_outage() ||
                             std::isinf(get_max_path_delay_ms(site_, claim_.viewer.site_index)) ||
                             has_recent_event<SetSite, SetLink, SetLastHop, CrossTraffic, TcpTransfer, ViewerFault>() ||
                             network_.has_impaired_link(window_, kSilencingLossPercent);
    return is_possible ? "" : "the site runs and has a path";
  }

  [[nodiscard]] std::string refute_delay(double true_delay_ms, double margin_ms = kDelayMarginMs) const {
    const double claimed_ms = to_milliseconds(detail_.delay);
    const bool is_possible = true_delay_ms > 0 && claimed_ms <= true_delay_ms + margin_ms;
    return is_possible ? "" : fmt::format("the delay is {:.0f} ms, not {:.0f} ms", true_delay_ms, claimed_ms);
  }

  // While sessions fail over, the fastest path that works may be a detour.
  [[nodiscard]] std::string refute_path_delay() const {
    // A gateway adds up to a quarter of a period for the transfer, and a round trip for loss repair.
    const double claimed_ms = to_milliseconds(detail_.delay);
    const double addend_ms =
        (get_max_period_ms() / 4) + (network_.has_impaired_link(window_, kMinLossPercent) ? 2 * claimed_ms : 0);
    if (claimed_ms + addend_ms + get_publish_delay_ms() + get_max_capture_error_ms() + kDelayMarginMs <
        get_deadline_ms())
      return fmt::format("{:.0f} ms meet the deadline", claimed_ms);
    if (has_recent_outage()) return "";
    const double path_delay_ms = get_max_path_delay_ms(site_, peer_site_);
    // The space's own traffic can fill a queue, which a measured delay includes. That may raise the figure of a path
    // that is too long without it, but must not be the cause.
    const bool may_include_own_queue = path_delay_ms > get_deadline_ms() - get_publish_delay_ms() &&
                                       may_be_full(get_min_path_mbps(site_, peer_site_), std::nullopt);
    return refute_delay(path_delay_ms +
                        std::max(get_standing_queue_ms(), may_include_own_queue ? scenario_.queue_ms : 0));
  }

  [[nodiscard]] std::string refute_loss() const {
    double percent = 0;
    for (const LinkSettings& link : network_.list_link_settings(site_, peer_site_, window_))
      percent = std::max(percent, link.loss_percent + link.corrupt_percent);
    // A line that is slower than its gateways were told drops packets too.
    const bool may_overflow =
        network_.get_min_uplink_mbps(site_, window_) < scenario_.sites[site_].uplink_mbps * scenario_.rate_scale ||
        network_.get_min_downlink_mbps(peer_site_, window_) <
            scenario_.sites[peer_site_].downlink_mbps * scenario_.rate_scale;
    // So does a policer whose rate the demand can reach, since it has no queue.
    const auto is_policer = [](const QueueSettings& queue) { return queue.queue_ms == 0 && queue.burst_kb > 0; };
    const bool is_policed = (is_policer(scenario_.sites[site_].uplink_queue) &&
                             may_be_full(network_.get_min_uplink_mbps(site_, window_), std::nullopt)) ||
                            (is_policer(scenario_.sites[peer_site_].downlink_queue) &&
                             may_be_full(network_.get_min_downlink_mbps(peer_site_, window_), peer_site_));
    const bool is_possible =
        percent * kLossMargin >= std::max(detail_.loss_percent, 1) || has_recent_outage() || may_overflow || is_policed;
    return is_possible ? "" : fmt::format("the link loses {}% of its packets", percent);
  }

  [[nodiscard]] bool has_recent_interval(const StreamRecord& stream, const auto& is_match) const {
    const auto is_matching_pair = [&](const history::CapturedFrame* first, const history::CapturedFrame* second) {
      return window_.contains(second->capture_time) && is_match(second->capture_time - first->capture_time);
    };
    return std::ranges::adjacent_find(stream.frames, is_matching_pair) != stream.frames.end();
  }

  [[nodiscard]] bool was_requested(StreamIndex stream) const {
    return std::ranges::any_of(oracle_.requests_[claim_.viewer.site_index], [&](const Request& request) {
      return request.interval.overlaps(window_) && std::ranges::count(request.ranking, stream) > 0;
    });
  }

  // A change of phase gives a camera other intervals than its frame rate does. Returns whether the histories have
  // `interval` for the stream, and a clearly different one for another camera. A faster camera is between its captures
  // in an instant of a slower one, which the viewer's site must have requested.
  [[nodiscard]] bool is_recorded_interval(Duration interval) const {
    const auto is_close = [&](Duration other) { return std::chrono::abs(other - interval) <= interval / 16; };
    const auto is_shorter = [&](Duration other) { return other <= interval * 15 / 16; };
    const auto is_longer = [&](Duration other) { return interval <= other * 15 / 16; };
    if (!has_recent_interval(claim_.stream, is_close)) return false;
    for (size_t site_index = 0; site_index < scenario_.sites.size(); ++site_index) {
      for (int index = 0; index < scenario_.sites[site_index].camera_count; ++index) {
        const StreamIndex stream = oracle_.run_.get_first_stream(site_index) + index;
        const StreamRecord& other = oracle_.run_.get_stream(stream);
        if (&other == &claim_.stream) continue;
        if (has_recent_interval(other, is_shorter) || (was_requested(stream) && has_recent_interval(other, is_longer)))
          return true;
      }
    }
    return false;
  }

  [[nodiscard]] std::string refute_capture_interval() const {
    if (is_recorded_interval(detail_.delay)) return "";
    const double period_ms = get_max_period_ms();
    const double min_period_ms = 1000 / get_max_camera_setting(&CameraSettings::fps);
    if (to_milliseconds(detail_.delay) < min_period_ms * 3 / 4)
      return fmt::format("the period is {:.0f} ms", min_period_ms);
    double max_fps = scenario_.stream.fps;
    for (const Event& event : scenario_.events) {
      if (const auto* change = std::get_if<SetCamera>(&event.action))
        max_fps = std::max(max_fps, change->fps.value_or(0));
    }
    // In a space below 2 frames per second, a new stream is refused with this cause until its first frame.
    const bool is_possible =
        period_ms > 1000 / max_fps || (period_ms > 500 && is_first_frame_pending(from_milliseconds(period_ms)));
    return is_possible ? refute_delay(period_ms) : "no camera is faster";
  }

  // Whether the viewer added the stream at most `period` before the window, and has had no frame of it since.
  [[nodiscard]] bool is_first_frame_pending(Duration period) const {
    const std::string& name = claim_.stream.name;
    std::optional<Duration> rank_time;
    bool is_ranked = false;
    for (const history::ViewerEvent& event : oracle_.history_.viewers.at(claim_.viewer.name)) {
      if (event.time >= claim_.time) break;
      if (const auto* view = std::get_if<history::ViewSent>(&event.detail)) {
        if (!std::exchange(is_ranked, std::ranges::count(view->ranking, name) > 0)) rank_time = event.time;
      } else if (const auto* instant = std::get_if<history::Instant>(&event.detail)) {
        if (std::ranges::count(instant->frames, name, &history::DeliveredFrame::stream) > 0) rank_time.reset();
      }
    }
    return rank_time >= window_.start - period;
  }

  // The largest recent offset that steps of its wall clock have given the site's reference.
  [[nodiscard]] double get_reference_step_ms(size_t site_index) const {
    double offset_ms = 0;
    double max_offset_ms = 0;
    for (const Event& event : scenario_.events) {
      const auto* step = std::get_if<SetClock>(&event.action);
      if (step == nullptr || step->site_index != site_index || event.get_start_time() > window_.end) continue;
      offset_ms += step->offset_ms;
      max_offset_ms = std::max(event.get_start_time() < window_.start ? 0 : max_offset_ms, std::abs(offset_ms));
    }
    return scenario_.sites[site_index].wall_clock_error_ms ? max_offset_ms : 0;
  }

  // Without references, a session between the two sites bounds the error, and so do two sessions through one relay.
  [[nodiscard]] std::string refute_unbounded_error() const {
    // References need no session, so only a new gateway at one of the two sites can lack one.
    const auto is_endpoint_fault = [&](const Event& event) {
      return is_endpoint(event.find_failed_gateway_site(), site_);
    };
    if (has_references(site_) && window_.start >= 0s && !network_.has_event(window_, is_endpoint_fault))
      return "both sites have references";
    if (has_recent_outage()) return "";
    for (size_t relay = 0; relay < scenario_.sites.size(); ++relay) {
      if (has_session(site_, relay) && has_session(relay, claim_.viewer.site_index)) return "packets bound the error";
    }
    return "";
  }

  // Two sites behind NATs may be unable to connect.
  [[nodiscard]] bool has_session(size_t first_site, size_t second_site) const {
    if (first_site == second_site) return true;
    if (scenario_.sites[first_site].is_behind_nat && scenario_.sites[second_site].is_behind_nat) return false;
    const auto is_up = [](const LinkSettings& link) {
      return link.mbps > 0 && link.loss_percent < kSilencingLossPercent;
    };
    return std::ranges::all_of(
        std::array{std::pair(first_site, second_site), std::pair(second_site, first_site)}, [&](const auto& sites) {
          const std::vector<LinkSettings> links = network_.list_link_settings(sites.first, sites.second, window_);
          return !links.empty() && std::ranges::all_of(links, is_up);
        });
  }

  // References bound the error between their sites. Without them, the round trip does.
  [[nodiscard]] std::string refute_clock_error() const {
    if (detail_.delay == 0us) return refute_unbounded_error();
    double max_error_ms = 0;
    for (const size_t site_index : {site_, peer_site_, source_}) {
      max_error_ms +=
          get_clock_error_ms(site_index) +
          (has_references(site_index) ? 0 : 2 * get_max_path_delay_ms(site_index, claim_.viewer.site_index));
    }
    // A local stream is compared with a higher rank of any other site, which the detail does not name.
    double max_packet_error_ms = 0;
    for (size_t index = 0; source_ == claim_.viewer.site_index && index < scenario_.sites.size(); ++index)
      max_packet_error_ms = std::max(max_packet_error_ms, get_packet_error_ms(index));
    max_error_ms += max_packet_error_ms;
    // A reference that has stepped is really wrong by that much.
    for (const size_t site_index : {source_, claim_.viewer.site_index})
      max_error_ms += get_reference_step_ms(site_index);
    const bool is_possible =
        to_milliseconds(detail_.delay) <= max_error_ms + kUnreferencedErrorMs || has_recent_outage();
    return is_possible ? ""
                       : fmt::format("the error is at most {:.0f} ms, not {:.0f} ms", max_error_ms,
                                     to_milliseconds(detail_.delay));
  }

  // A gap is false if every recent capture of the stream has one of each camera at the other site beside it.
  [[nodiscard]] std::string refute_phase_gap() const {
    constexpr Duration kMinGap = 5ms;
    const auto find_frame = [](const StreamRecord& stream, Duration time) {
      return std::ranges::lower_bound(stream.frames, time, {}, &history::CapturedFrame::capture_time);
    };
    for (int index = 0; index < scenario_.sites[peer_site_].camera_count; ++index) {
      const StreamRecord& other = oracle_.run_.get_stream(oracle_.run_.get_first_stream(peer_site_) + index);
      for (const auto& [first, second] : {std::pair(&claim_.stream, &other), std::pair(&other, &claim_.stream)}) {
        for (auto frame = find_frame(*first, window_.start); frame != find_frame(*first, window_.end); ++frame) {
          const auto nearest = find_frame(*second, (*frame)->capture_time - kMinGap);
          if (nearest == second->frames.end() || (*nearest)->capture_time > (*frame)->capture_time + kMinGap) return "";
        }
      }
    }
    return "the cameras capture within 5 ms of each other";
  }

  // A detour can delay frames by any amount, so the stated delay has only lower bounds: the fastest path, and the
  // deadline.
  [[nodiscard]] std::string refute_lateness(double slack_ms = 0) const {
    const double max_age_ms =
        to_milliseconds(detail_.delay) + get_clock_error_ms(source_) + get_edge_error_ms() + kDelayMarginMs;
    const double min_age_ms = to_milliseconds(claim_.stream.camera.get_settings(claim_.time).publish_delay) +
                              oracle_.path_delays_.compute_delays_ms(get_observer_site(), claim_.time)[source_];
    if (max_age_ms < min_age_ms && !has_recent_outage() && !has_recent_event<SetLink, SetCamera>())
      return fmt::format("the fastest path takes {:.0f} ms", min_age_ms);
    return max_age_ms + slack_ms >= get_deadline_ms() ? "" : "that delay meets the deadline";
  }

  // The frames meet their own deadline, but not that of an instant whose earliest frame is up to two periods older.
  [[nodiscard]] std::string refute_missed_instants() const {
    if (to_milliseconds(detail_.delay) > get_deadline_ms()) return "that delay misses the deadline";
    return refute_lateness((2000 / scenario_.stream.fps) + get_max_capture_error_ms());
  }

  // Missing frames are an observation. But on a healthy path they may last only for lack of bandwidth.
  [[nodiscard]] std::string refute_unreachable() const {
    if (claim_.status.reason != "unreachable" || claim_.time - claim_.status_time < kReasonDelay) return "";
    const bool is_possible = window_.start < 0s || claim_.viewer.last_hop ||
                             network_.has_event(
                                 window_, [](const Event&) { return true; }) ||
                             !is_timely(get_min_path_mbps(source_, claim_.viewer.site_index)) ||
                             network_.has_impaired_link(window_, kHarmfulLossPercent);
    return is_possible ? "" : "a path without faults meets the deadline";
  }

  const CauseOracle& oracle_;
  const Scenario& scenario_;
  const NetworkTimeline& network_;
  const RefusalClaim& claim_;
  const history::RefusalDetail& detail_;
  Interval window_;
  size_t source_;
  size_t site_;
  size_t peer_site_;
};

CauseOracle::CauseOracle(RunIndex& run, const history::RunHistory& history, PathDelays& path_delays)
    : run_(run),
      history_(history),
      network_(run.get_scenario()),
      path_delays_(path_delays),
      requests_(run.get_scenario().sites.size()) {
  for (const Viewer& viewer : run.get_scenario().viewers) {
    const auto events = history.viewers.find(viewer.name);
    if (events == history.viewers.end()) continue;
    if (viewer.uses_access_line) requests_.emplace_back();
    Duration end_time = run.get_end_time();
    for (const history::ViewerEvent& event : std::views::reverse(events->second)) {
      const auto* view = std::get_if<history::ViewSent>(&event.detail);
      if (view == nullptr) continue;
      requests_[viewer.site_index].push_back(
          {{event.time, std::exchange(end_time, event.time)}, run.resolve_ranking(view->ranking)});
      if (viewer.uses_access_line) requests_.back().push_back(requests_[viewer.site_index].back());
    }
  }
}

std::string CauseOracle::find_refutation(const RefusalClaim& claim) const {
  return Query(*this, claim).find_refutation();
}

}  // namespace viewcast::checker
