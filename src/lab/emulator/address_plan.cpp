#include "lab/emulator/address_plan.h"

#include <algorithm>

namespace viewcast::emulator {

using network_model::Route;

namespace {

// 0 within one site.
Duration get_link_delay(const network_model::NetworkModel& model, size_t source_site, size_t destination_site) {
  const network_model::Link* link = model.find_link(network_model::make_site_route(source_site, destination_site));
  return link == nullptr ? Duration() : from_milliseconds(link->get_settings().delay_ms);
}

}  // namespace

AddressPlan::AddressPlan(const scenario::Scenario& scenario, std::vector<GatewayAttachment> gateways,
                         const SocketBinder& bind_socket) {
  const auto add_port = [&](std::optional<size_t> gateway, std::optional<size_t> viewer_index, size_t generation = 0) {
    ports_.push_back({bind_socket(), gateway, viewer_index, static_cast<int>(generation)});
    return ports_.size() - 1;
  };
  for (size_t index = 0; index < gateways.size(); ++index) {
    gateway_by_address_[gateways[index].address] = index;
    gateways_.push_back(
        {gateways[index], scenario.sites[gateways[index].site_index].is_behind_nat, {add_port(index, {})}});
  }
  for (const scenario::Event& event : scenario.events) {
    const auto* rebinding = std::get_if<scenario::RebindNat>(&event.action);
    for (size_t index = 0; rebinding != nullptr && index < gateways.size(); ++index) {
      std::vector<size_t>& port_indexes = gateways_[index].port_indexes;
      if (gateways[index].site_index == rebinding->site_index)
        port_indexes.push_back(add_port(index, {}, port_indexes.size()));
    }
  }
  for (size_t viewer_index = 0; viewer_index < scenario.viewers.size(); ++viewer_index) {
    if (!scenario.viewers[viewer_index].last_hop) continue;
    LastHop& last_hop = last_hops_[viewer_index];
    last_hop.site_index = scenario.viewers[viewer_index].site_index;
    last_hop.port_index = add_port({}, viewer_index);
    const std::vector<size_t> site_indexes = scenario.viewers[viewer_index].list_site_indexes();
    for (size_t index = 0; index < gateways.size(); ++index) {
      if (std::ranges::count(site_indexes, gateways[index].site_index) > 0)
        last_hop.port_index_by_gateway[index] = add_port(index, viewer_index);
    }
  }
}

std::vector<SocketAddress> AddressPlan::get_last_hop_addresses(size_t viewer_index) const {
  std::vector<SocketAddress> addresses;
  if (const auto found = last_hops_.find(viewer_index); found != last_hops_.end()) {
    for (const auto& [gateway, port_index] : found->second.port_index_by_gateway)
      addresses.push_back(get_socket(port_index).get_address());
  }
  return addresses;
}

std::optional<Forwarding> AddressPlan::route_datagram(const network_model::NetworkModel& model, size_t port_index,
                                                      const SocketAddress& source) {
  const Port& port = ports_[port_index];
  const auto viewer_index = static_cast<uint32_t>(port.viewer_index.value_or(0));
  if (port.gateway && port.viewer_index) {
    LastHop& last_hop = last_hops_.at(viewer_index);
    last_hop.viewer_address = source;
    const GatewayAttachment& receiver = gateways_[*port.gateway].attachment;
    return Forwarding{.route = {.kind = Route::Kind::kFromViewer, .source_index = viewer_index},
                      .socket = &get_socket(last_hop.port_index),
                      .destination = receiver.address,
                      .site_index = receiver.site_index,
                      .added_delay = get_link_delay(model, last_hop.site_index, receiver.site_index)};
  }
  const auto sender = gateway_by_address_.find(source);
  if (sender == gateway_by_address_.end()) return std::nullopt;
  if (port.gateway) return route_between_gateways(model, sender->second, port);

  const LastHop& last_hop = last_hops_.at(viewer_index);
  const auto sending_port = last_hop.port_index_by_gateway.find(sender->second);
  if (sending_port == last_hop.port_index_by_gateway.end()) return std::nullopt;
  return Forwarding{
      .route = {.kind = Route::Kind::kToViewer, .destination_index = viewer_index},
      .socket = &get_socket(sending_port->second),
      .destination = last_hop.viewer_address,
      .site_index = last_hop.site_index,
      .sending_gateway = sender->second,
      .added_delay = get_link_delay(model, gateways_[sender->second].attachment.site_index, last_hop.site_index)};
}

std::optional<Forwarding> AddressPlan::route_between_gateways(const network_model::NetworkModel& model,
                                                              size_t sender_index, const Port& port) {
  const Gateway& sender = gateways_[sender_index];
  const Gateway& receiver = gateways_[*port.gateway];
  const size_t source_site = sender.attachment.site_index;
  const size_t destination_site = receiver.attachment.site_index;
  const bool is_between_sites = source_site != destination_site;
  const Port& sending_port = ports_[sender.port_indexes[is_between_sites ? model.get_nat_generation(source_site) : 0]];
  if (is_between_sites) {
    if (sender.is_behind_nat) nat_mappings_.emplace(&sending_port, *port.gateway);
    if (port.nat_generation != model.get_nat_generation(destination_site)) return std::nullopt;
    if (receiver.is_behind_nat && !nat_mappings_.contains({&port, sender_index})) return std::nullopt;
  } else if (model.are_gateways_partitioned(source_site)) {
    return std::nullopt;
  }
  return Forwarding{.route = {.source_index = static_cast<uint32_t>(source_site),
                              .destination_index = static_cast<uint32_t>(destination_site)},
                    .passes_link = is_between_sites && !sender.attachment.is_remote,
                    .passes_downlink = is_between_sites && !receiver.attachment.is_remote,
                    .socket = &sending_port.socket,
                    .destination = receiver.attachment.address,
                    .site_index = destination_site,
                    .sending_gateway = sender_index,
                    .is_from_other_machine = sender.attachment.is_remote,
                    .is_to_other_machine = receiver.attachment.is_remote};
}

}  // namespace viewcast::emulator
