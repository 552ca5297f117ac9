#include "lab/fault_search/path_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

#include "lab/checker/network_timeline.h"
#include "lab/fault_search/lasting_faults.h"
#include "lab/fault_search/schedule_generator.h"

namespace viewcast::fault_search {
namespace {

using namespace scenario;

constexpr int kMaxLinkCount = 3;
constexpr double kCapacityMargin = 1.5;
constexpr double kMaxLossPercent = 0.2;
constexpr double kMaxDeadlineShare = 0.6;
constexpr double kForwardingDelayMs = 10;
constexpr double kMinDeliveredShare = 0.5;
constexpr double kUnreachableMs = std::numeric_limits<double>::infinity();

std::vector<std::string> get_ranking(const Viewer& viewer, Duration time) {
  std::vector<std::string> streams;
  for (const RankingEntry& entry : viewer.rankings) {
    if (from_seconds(entry.time_s) <= time) streams = entry.streams;
  }
  return streams;
}

class IdlePaths {
 public:
  IdlePaths(const Scenario& schedule, checker::Interval interval)
      : schedule_(schedule), network_(schedule), interval_(interval) {
    std::set<std::string> streams;
    std::set<std::pair<size_t, std::string>> copies;
    for (const Viewer& viewer : schedule.viewers) {
      for (const std::string& stream : get_ranking(viewer, interval.start)) {
        if (schedule.find_source_site(stream) == viewer.site_index) continue;
        streams.insert(stream);
        copies.emplace(viewer.site_index, stream);
      }
    }
    const double copy_mbps = schedule.stream.mbps * schedule.rate_scale * kCapacityMargin;
    min_link_mbps_ = static_cast<double>(streams.size()) * copy_mbps;
    min_uplink_mbps_ = static_cast<double>(copies.size()) * copy_mbps;
  }

  // The least delay from the source site to each site, or kUnreachableMs.
  [[nodiscard]] std::vector<double> list_delays_ms(size_t source_index) const {
    std::vector<double> delays_ms(schedule_.sites.size(), kUnreachableMs);
    if (has_serving_gateway(source_index, /*allows_pair_cuts=*/true)) delays_ms[source_index] = 0;
    for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
      const std::vector<double> previous_ms = delays_ms;
      for (const Link& link : schedule_.links) {
        const auto [first, second] = link.site_indexes;
        delays_ms[second] = std::min(delays_ms[second], previous_ms[first] + get_link_delay_ms(first, second));
        delays_ms[first] = std::min(delays_ms[first], previous_ms[second] + get_link_delay_ms(second, first));
      }
    }
    return delays_ms;
  }

 private:
  [[nodiscard]] bool has_serving_gateway(size_t site_index, bool allows_pair_cuts) const {
    for (int index = 0; index < schedule_.sites[site_index].gateway_count; ++index) {
      if (!is_gateway_lost(schedule_, site_index, index) &&
          (allows_pair_cuts || !has_lasting_remote_cut(schedule_, site_index, index)))
        return true;
    }
    return false;
  }

  // A session needs both directions, and a site that does not only dial out.
  [[nodiscard]] bool can_connect(size_t sender, size_t receiver) const {
    const auto separates = [&](const Partition& partition) {
      return std::ranges::all_of(partition.sides, [&](const std::vector<size_t>& side) {
        return std::ranges::count(side, sender) + std::ranges::count(side, receiver) > 0;
      });
    };
    return !(schedule_.sites[sender].is_behind_nat && schedule_.sites[receiver].is_behind_nat) &&
           !has_endless_event<Partition>(schedule_, separates) &&
           has_serving_gateway(receiver, /*allows_pair_cuts=*/true) &&
           (has_serving_gateway(sender, /*allows_pair_cuts=*/false) ||
            has_serving_gateway(receiver, /*allows_pair_cuts=*/false));
  }

  [[nodiscard]] double get_link_delay_ms(size_t sender, size_t receiver) const {
    const LinkSettings link = network_.list_link_settings(sender, receiver, interval_).back();
    const double uplink_mbps = network_.get_min_uplink_mbps(sender, interval_);
    const double mbps =
        std::min({link.mbps * schedule_.rate_scale, uplink_mbps, network_.get_min_downlink_mbps(receiver, interval_)});
    if (uplink_mbps < min_uplink_mbps_ || mbps < min_link_mbps_ || link.loss_percent > kMaxLossPercent ||
        !can_connect(sender, receiver))
      return kUnreachableMs;
    return link.delay_ms + link.jitter_ms + kForwardingDelayMs + (schedule_.get_max_frame_size(1) * 8 / 1000 / mbps);
  }

  const Scenario& schedule_;
  checker::NetworkTimeline network_;
  checker::Interval interval_;
  double min_link_mbps_ = 0;
  double min_uplink_mbps_ = 0;
};

struct Delivery {
  int frame_count = 0;
  int whole_frame_count = 0;
  history::StreamStatus status;  // The latest one.
};

Delivery count_delivery(const std::vector<history::ViewerEvent>& events, const std::string& stream, size_t layer_count,
                        checker::Interval interval) {
  Delivery delivery;
  for (const history::ViewerEvent& event : events) {
    if (event.time >= interval.end) break;
    const auto* status = std::get_if<history::StreamStatus>(&event.detail);
    if (status != nullptr && status->stream == stream) delivery.status = *status;
    const auto* instant = std::get_if<history::Instant>(&event.detail);
    if (instant == nullptr || event.time < interval.start) continue;
    const auto frame = std::ranges::find(instant->frames, stream, &history::DeliveredFrame::stream);
    if (frame == instant->frames.end()) continue;
    ++delivery.frame_count;
    if (frame->get_layer_count() == layer_count) ++delivery.whole_frame_count;
  }
  return delivery;
}

}  // namespace

std::optional<std::string> find_unused_path(const Scenario& schedule, const history::RunHistory& history) {
  if (!is_lasting_schedule(schedule)) return std::nullopt;
  const Duration end_time = from_seconds(schedule.duration_s) - kDrainTime;
  const checker::Interval interval{end_time - kMeasurementTime, end_time};
  const double expected_count = to_seconds(kMeasurementTime) * schedule.stream.fps;
  const IdlePaths paths(schedule, interval);
  for (size_t viewer_index = 0; viewer_index < schedule.viewers.size(); ++viewer_index) {
    const Viewer& viewer = schedule.viewers[viewer_index];
    if (has_endless_event<ViewerFault>(schedule, [&](const auto& fault) { return fault.viewer_index == viewer_index; }))
      continue;
    for (const std::string& stream : get_ranking(viewer, interval.start)) {
      const auto source_index = schedule.find_source_site(stream);
      if (!source_index || checker::is_camera_down(schedule, stream, interval.start)) continue;
      const double delay_ms = paths.list_delays_ms(*source_index)[viewer.site_index];
      if (delay_ms > viewer.deadline_ms.value_or(schedule.deadline_ms) * kMaxDeadlineShare) continue;
      const Delivery delivery =
          count_delivery(history.viewers.at(viewer.name), stream, schedule.stream.list_layers().size(), interval);
      if (delivery.whole_frame_count >= expected_count * kMinDeliveredShare) continue;
      const history::StreamStatus& status = delivery.status;
      // A higher rank that arrives over a congested path can have a clock error that leaves no window for this stream.
      const auto blamed_index =
          status.detail.cause == "clock_error" ? schedule.find_site(status.detail.site) : std::nullopt;
      if (blamed_index && paths.list_delays_ms(*blamed_index)[viewer.site_index] == kUnreachableMs) continue;
      return fmt::format(
          "{} at {}: {} has an idle path of {:.0f} ms, but {} of {:.0f} frames arrive, {} with all layers ({})",
          viewer.name, schedule.sites[viewer.site_index].name, stream, delay_ms, delivery.frame_count, expected_count,
          delivery.whole_frame_count, status.is_granted ? "not refused" : status.reason + '/' + status.detail.cause);
    }
  }
  return std::nullopt;
}

}  // namespace viewcast::fault_search
