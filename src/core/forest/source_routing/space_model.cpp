#include "core/forest/source_routing/space_model.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

float to_model_rate(BitRate rate) {
  return static_cast<float>(rate.get_byte_count(1ms));
}

QueueCapacity make_capacity(const QueueReport& queue) {
  return {to_model_rate(queue.capacity), to_model_rate(queue.reserved_rate)};
}

// A site from which nobody receives may be in a takeover, and keeps its links.
bool has_failed(const LinkReport& link, const std::map<SiteId, LoadReport>& reports) {
  const auto has_inbound_packets = [&](const LinkReport& other) {
    return other.receiver == link.receiver && !other.is_silent;
  };
  return link.is_silent && std::ranges::any_of(reports, [&](const auto& entry) {
           return std::ranges::any_of(entry.second.links, has_inbound_packets);
         });
}

}  // namespace

BitRate to_bit_rate(float model_rate) {
  return BitRate::from_transfer(model_rate, 1ms);
}

RoutedTrack make_routed_track(uint16_t track_index, const TrackDescriptor& descriptor, float delta_size) {
  const auto mean_size = static_cast<float>(descriptor.rate.get_byte_count(descriptor.period));
  const float frame_size = descriptor.is_inter_coded && delta_size > 0 ? std::min(delta_size, mean_size) : mean_size;
  const float keyframe_size = descriptor.is_inter_coded ? static_cast<float>(descriptor.burst_size) : 0;
  return {.index = track_index,
          .rate = to_model_rate(descriptor.rate),
          .frame_size = frame_size,
          .keyframe_excess = std::max(keyframe_size - frame_size, 0.F)};
}

void SpaceModel::load_reports(SiteId own_site, const std::map<SiteId, LoadReport>& reports, const Catalog& catalog) {
  site_ids_ = {own_site};
  std::ranges::remove_copy(std::views::keys(reports), std::back_inserter(site_ids_), own_site);
  std::vector<SiteNetwork> sites;
  for (const SiteId id : site_ids_) {
    const LoadReport& report = reports.at(id);
    SiteNetwork& site = sites.emplace_back(SiteNetwork{make_capacity(report.uplink), make_capacity(report.downlink)});
    for (const LinkReport& link : report.links) {
      const std::optional receiver = find_site_index(link.receiver);
      if (!receiver || link.receiver == id || site.uplink.rate <= 0 || has_failed(link, reports)) continue;
      site.links[*receiver] = make_capacity(link.queue);
      site.delays_ms[*receiver] = link.delay_ms;
      site.loss_ratios[*receiver] = static_cast<float>(link.loss_percent) / 100;
    }
  }
  for (const auto& [id, report] : reports) {
    for (size_t index = 0; index < report.uplink_bids.size(); ++index) {
      const std::optional site = find_site_index(report.get_site(id, static_cast<SiteIndex>(index)));
      const float bid = report.uplink_bids[index].get_value() / to_model_rate(BitRate::from_mbps(1));
      if (site) sites[*site].uplink_price = std::max(sites[*site].uplink_price, bid);
    }
  }
  load_.reset_network(std::move(sites));
  std::vector<RoutedCopy> copies;
  for (const SiteId source : std::span(site_ids_).subspan(1)) {
    const LoadReport& report = reports.at(source);
    for (size_t index = 0; index < report.trees.size(); ++index) {
      if (const TrackDescriptor* descriptor = catalog.find_descriptor(get_track(source, report.trees[index])))
        append_copies(source, report, static_cast<uint16_t>(index), *descriptor, copies);
    }
  }
  load_.add_copies(copies);
}

void SpaceModel::append_copies(SiteId source, const LoadReport& report, uint16_t track_index,
                               const TrackDescriptor& descriptor, std::vector<RoutedCopy>& copies) const {
  const RoutedTrack track =
      make_routed_track(track_index, descriptor, report.trees[track_index].delta_kilobytes.get_value() * 1000);
  for (const CopyReport& copy : report.trees[track_index].copies) {
    const std::optional sender = find_site_index(report.get_site(source, copy.sender));
    const std::optional receiver = find_site_index(report.get_site(source, copy.receiver));
    if (!sender || !receiver || !load_.has_link(*sender, *receiver)) continue;
    copies.push_back({.slack_ms = static_cast<float>(copy.slack_ms),
                      .rate = track.rate,
                      .frame_size = track.frame_size,
                      .keyframe_excess = track.keyframe_excess,
                      .value = copy.value.get_value(),
                      .urgent_value = copy.urgent_value.get_value(),
                      .track_index = track_index,
                      .source = find_site_index(source).value_or(0),
                      .sender = *sender,
                      .receiver = *receiver});
  }
}

std::optional<SiteIndex> SpaceModel::find_site_index(SiteId site) const {
  const auto entry = std::ranges::find(site_ids_, site);
  return entry == site_ids_.end() ? std::nullopt : std::optional(static_cast<SiteIndex>(entry - site_ids_.begin()));
}

float SpaceModel::estimate_inbound_price(SiteId sender) const {
  const std::optional index = find_site_index(sender);
  if (!index) return 0;
  return (load_.get_site(*index).uplink_price + load_.estimate_price(*index, 0, QueueKind::kUplink) +
          load_.estimate_price(*index, 0, QueueKind::kLink)) *
         to_model_rate(BitRate::from_mbps(1));
}

}  // namespace viewcast
