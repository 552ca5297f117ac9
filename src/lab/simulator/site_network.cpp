#include "lab/simulator/site_network.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace viewcast::simulator {

namespace {

using network_model::Route;

constexpr size_t kCacheLineSize = 64;

}  // namespace

Duration draw_exponential_delay(Random& random, double mean_ms) {
  return from_milliseconds(-mean_ms * std::log1p(-random.draw_uniform()));
}

SiteNetwork::SiteNetwork(const scenario::Scenario& scenario, size_t site_index, network_model::NetworkModel& model,
                         Step first_step)
    : scenario_(scenario),
      site_index_(site_index),
      site_count_(scenario.sites.size()),
      gateway_count_(scenario.sites[site_index].gateway_count),
      camera_count_(scenario.sites[site_index].camera_count),
      is_behind_nat_(scenario.sites[site_index].is_behind_nat),
      model_(model),
      random_(derive_seed(scenario, "corruption " + scenario.sites[site_index].name)),
      arrivals_(first_step),
      deliveries_(first_step) {}

void SiteNetwork::attach_last_hop(uint16_t process_index, size_t viewer_index) {
  last_hop_viewer_indexes_.resize(std::max<size_t>(last_hop_viewer_indexes_.size(), process_index + 1));
  last_hop_viewer_indexes_[process_index] = static_cast<uint32_t>(viewer_index);
}

std::optional<Route> SiteNetwork::find_last_hop(const Datagram& datagram) const {
  const auto find_viewer_index = [this](Location location) {
    const bool is_listed =
        location.site_index == site_index_ && location.process_index < last_hop_viewer_indexes_.size();
    return is_listed ? last_hop_viewer_indexes_[location.process_index] : std::nullopt;
  };
  if (const auto index = find_viewer_index(datagram.destination)) return Route{Route::Kind::kToViewer, 0, *index};
  if (const auto index = find_viewer_index(datagram.source)) return Route{Route::Kind::kFromViewer, *index, 0};
  return std::nullopt;
}

bool SiteNetwork::is_spectator(Location location) const {
  const scenario::Site& site = scenario_.sites[location.site_index];
  return site.is_edge() && location.process_index >= site.gateway_count;
}

SiteNetwork::NatMapping SiteNetwork::make_nat_mapping(Location local, Location remote) const {
  return {model_.get_nat_generation(site_index_), local.process_index, remote.site_index, remote.process_index};
}

uint16_t SiteNetwork::get_nat_port_offset() const {
  return static_cast<uint16_t>(1 + model_.get_nat_generation(site_index_));
}

void SiteNetwork::remove_cut(const scenario::CutGateway& cut) {
  cuts_.erase(std::ranges::find(cuts_, cut));
}

bool SiteNetwork::is_cut(const Datagram& datagram) const {
  using Direction = scenario::CutGateway::Direction;
  using Peers = scenario::CutGateway::Peers;
  return std::ranges::any_of(cuts_, [&](const scenario::CutGateway& cut) {
    const auto separates = [&](Location gateway, Location peer) {
      if (gateway.site_index != site_index_ || gateway.process_index != cut.gateway_index) return false;
      if (cut.peer_gateway)
        return cut.peer_gateway == scenario::CutGateway::PeerGateway{peer.site_index, peer.process_index};
      if (peer.site_index != site_index_) return cut.peers == Peers::kOtherSites;
      const Peers role = peer.process_index < gateway_count_ + camera_count_ ? Peers::kCameras : Peers::kViewers;
      return peer.process_index >= gateway_count_ && (cut.peers == Peers::kClients || cut.peers == role);
    };
    return (cut.direction != Direction::kIncoming && separates(datagram.source, datagram.destination)) ||
           (cut.direction != Direction::kOutgoing && separates(datagram.destination, datagram.source));
  });
}

bool SiteNetwork::pass_route(Step step, Route route, Datagram& datagram) {
  const network_model::Transit transit = model_.send_packet(step * kStepDuration, route, datagram.buffer.get_size());
  datagram.arrival_time = transit.arrival_time;
  datagram.is_duplicated = transit.copy_count > 1;
  datagram.is_corrupted = transit.is_corrupted;
  return transit.copy_count > 0;
}

void SiteNetwork::send_inside_site(Step step, Datagram& datagram) {
  if (is_cut(datagram)) return;
  if (const auto last_hop = find_last_hop(datagram)) {
    if (pass_route(step, *last_hop, datagram)) accept_datagram(std::move(datagram));
  } else if (std::max(datagram.source.process_index, datagram.destination.process_index) >= gateway_count_ ||
             !model_.are_gateways_partitioned(site_index_)) {
    deliveries_.add_item(step + 1, std::move(datagram));
  }
}

void SiteNetwork::send_to_fallback_site(Step step, Datagram& datagram) {
  const network_model::Link* link =
      model_.find_link(network_model::make_site_route(site_index_, datagram.destination.site_index));
  const std::optional<Route> last_hop = find_last_hop(datagram);
  datagram.arrival_time = step * kStepDuration;
  if (link == nullptr || (last_hop && !pass_route(step, *last_hop, datagram))) return;
  datagram.arrival_time += from_milliseconds(link->get_settings().delay_ms);
  datagram.awaits_last_hop = is_spectator(datagram.destination);
  outgoing_datagrams_.push_back(std::move(datagram));
}

void SiteNetwork::send_to_other_site(Step step, Datagram& datagram) {
  if (is_spectator(datagram.source) || is_spectator(datagram.destination)) return send_to_fallback_site(step, datagram);
  if (is_cut(datagram)) return;
  if (is_behind_nat_) {
    nat_mappings_.insert(make_nat_mapping(datagram.source, datagram.destination));
    datagram.source.port += get_nat_port_offset();
  }
  const Route route = network_model::make_site_route(datagram.source.site_index, datagram.destination.site_index);
  if (pass_route(step, route, datagram)) outgoing_datagrams_.push_back(std::move(datagram));
}

MutableByteSpan SiteNetwork::send_datagram(Step step, Location source, Location destination, size_t size) {
  Datagram datagram{.buffer = DatagramBuffer(size), .source = source, .destination = destination};
  const MutableByteSpan bytes = datagram.buffer.get_bytes();
  if (destination.site_index == site_index_) {
    send_inside_site(step, datagram);
  } else if (destination.site_index < site_count_) {
    send_to_other_site(step, datagram);
  }
  // The sender fills a dropped datagram too. A forwarded one has left an empty buffer behind.
  dropped_buffer_ = std::move(datagram.buffer);
  return bytes;
}

void SiteNetwork::accept_datagram(Datagram datagram) {
  const Step arrival_step = round_up_to_step(datagram.arrival_time);
  arrivals_.add_item(arrival_step, std::move(datagram));
}

// Batches form a Poisson process, so each datagram's delay is exponentially distributed and the order is kept.
network_model::Time SiteNetwork::delay_to_next_batch(network_model::Time time) {
  if (delivery_delay_ms_ > 0 && time > batch_time_)
    batch_time_ = time + draw_exponential_delay(random_, delivery_delay_ms_);
  return std::max(time, batch_time_);
}

void SiteNetwork::pass_downlink(Datagram datagram) {
  std::optional<network_model::Time> delivery_time = datagram.arrival_time;
  if (datagram.source.site_index != site_index_ && !is_spectator(datagram.source) &&
      !is_spectator(datagram.destination)) {
    const Route route = network_model::make_site_route(datagram.source.site_index, datagram.destination.site_index);
    delivery_time = model_.receive_packet(datagram.arrival_time, route, datagram.buffer.get_size());
    if (is_cut(datagram)) return;
    if (is_behind_nat_) {
      if (!nat_mappings_.contains(make_nat_mapping(datagram.destination, datagram.source))) return;
      datagram.destination.port -= get_nat_port_offset();
    }
    if (delivery_time) delivery_time = delay_to_next_batch(*delivery_time);
  } else if (const auto last_hop = find_last_hop(datagram)) {
    delivery_time = model_.receive_packet(datagram.arrival_time, *last_hop, datagram.buffer.get_size());
  }
  if (delivery_time) deliveries_.add_item(round_up_to_step(*delivery_time), std::move(datagram));
}

void SiteNetwork::receive_arrival(Datagram& datagram) {
  if (const auto last_hop = std::exchange(datagram.awaits_last_hop, false) ? find_last_hop(datagram) : std::nullopt) {
    if (pass_route(round_up_to_step(datagram.arrival_time), *last_hop, datagram)) accept_datagram(std::move(datagram));
    return;
  }
  // The bytes have left the CPU's cache while they were in flight.
  const ByteSpan bytes = datagram.buffer.get_bytes();
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) __builtin_prefetch(&bytes[offset]);
  if (datagram.is_duplicated) {
    Datagram copy{.buffer = DatagramBuffer(datagram.buffer.get_size()),
                  .source = datagram.source,
                  .destination = datagram.destination,
                  .arrival_time = datagram.arrival_time};
    std::ranges::copy(datagram.buffer.get_bytes(), copy.buffer.get_bytes().begin());
    pass_downlink(std::move(copy));
  }
  if (datagram.is_corrupted) network_model::flip_random_bit(datagram.buffer.get_bytes(), random_);
  pass_downlink(std::move(datagram));
}

std::vector<Datagram>& SiteNetwork::take_next_deliveries() {
  std::vector<Datagram>& arrivals = arrivals_.take_next_items();
  // The source breaks ties, so the order does not depend on when sites exchanged their datagrams.
  const auto get_order = [](const Datagram& datagram) {
    return std::pair(datagram.arrival_time, datagram.source.site_index);
  };
  if (!std::ranges::is_sorted(arrivals, {}, get_order)) std::ranges::stable_sort(arrivals, {}, get_order);
  for (Datagram& datagram : arrivals) receive_arrival(datagram);
  return deliveries_.take_next_items();
}

}  // namespace viewcast::simulator
