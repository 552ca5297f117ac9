// The emulator's sockets, and where a datagram that arrives on one of them goes.
//
// Each gateway listens on a private address, and has one public address, a socket of the emulator, that is the same
// for all its peers. A datagram from A's private address to B's public socket leaves from A's public socket to B's
// private address, so each gateway sees only its peers' public addresses. A gateway on another machine is reached
// through that machine's emulator: the sending one applies the uplink and the link, the receiving one the downlink.
// A viewer with a last_hop gets a socket for each of its gateways, and one from which the gateways hear it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "lab/emulator/emulator_socket.h"
#include "lab/network_model/network_model.h"

namespace viewcast::emulator {

struct GatewayAttachment {
  size_t site_index = 0;
  // The gateway's private address, or for a remote gateway its public address on its own machine.
  SocketAddress address;
  bool is_remote = false;
};

struct Forwarding {
  network_model::Route route;
  bool passes_link = true;  // And the uplink before it.
  bool passes_downlink = true;
  const EmulatorSocket* socket = nullptr;
  SocketAddress destination;
  size_t site_index = 0;  // The destination's.
  std::optional<size_t> sending_gateway;
  bool is_from_other_machine = false;
  bool is_to_other_machine = false;
  Duration added_delay{};  // Of the link between a viewer's site and its fallback site.
};

class AddressPlan {
 public:
  using SocketBinder = std::function<EmulatorSocket()>;

  // `gateways` is in the order of sites and gateway indexes. The first sockets bound are their public ones.
  AddressPlan(const scenario::Scenario& scenario, std::vector<GatewayAttachment> gateways,
              const SocketBinder& bind_socket);

  [[nodiscard]] SocketAddress get_public_address(size_t gateway) const { return ports_[gateway].socket.get_address(); }
  // Where a viewer with a last_hop reaches the gateways or edges of its sites. Empty for any other viewer.
  [[nodiscard]] std::vector<SocketAddress> get_last_hop_addresses(size_t viewer_index) const;

  [[nodiscard]] size_t get_gateway_count() const { return gateways_.size(); }
  [[nodiscard]] size_t get_port_count() const { return ports_.size(); }
  [[nodiscard]] const EmulatorSocket& get_socket(size_t port_index) const { return ports_[port_index].socket; }

  // Returns nothing for a datagram from an unknown source, and for one that a NAT or a partition inside a site drops.
  std::optional<Forwarding> route_datagram(const network_model::NetworkModel& model, size_t port_index,
                                           const SocketAddress& source);

 private:
  // A datagram on a port is meant for its gateway if it has one, and otherwise for its viewer.
  struct Port {
    EmulatorSocket socket;
    std::optional<size_t> gateway;
    std::optional<size_t> viewer_index;
    int nat_generation = 0;
  };
  struct Gateway {
    GatewayAttachment attachment;
    bool is_behind_nat = false;
    std::vector<size_t> port_indexes;  // By NAT generation.
  };
  struct LastHop {
    size_t site_index = 0;
    size_t port_index = 0;
    std::map<size_t, size_t> port_index_by_gateway;
    SocketAddress viewer_address;  // The source of its latest datagram.
  };

  std::optional<Forwarding> route_between_gateways(const network_model::NetworkModel& model, size_t sender_index,
                                                   const Port& port);

  std::deque<Port> ports_;
  std::vector<Gateway> gateways_;
  std::unordered_map<SocketAddress, size_t> gateway_by_address_;
  std::map<size_t, LastHop> last_hops_;                    // By viewer index.
  std::set<std::pair<const Port*, size_t>> nat_mappings_;  // A public port, and a gateway that it has sent to.
};

}  // namespace viewcast::emulator
