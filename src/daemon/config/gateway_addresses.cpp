#include "daemon/config/gateway_addresses.h"

#include <fmt/core.h>

#include <algorithm>

#include "platform/runtime/udp_socket.h"

namespace viewcast {
namespace {

std::vector<std::string> format_address_list(const std::vector<SocketAddress>& addresses) {
  std::vector<std::string> texts(addresses.size());
  std::ranges::transform(addresses, texts.begin(), format_socket_address);
  return texts;
}

// A site's record holds kMaxGatewaysPerSite addresses, so every name gets one before any gets a second.
std::vector<SocketAddress> interleave_addresses(const std::vector<std::vector<SocketAddress>>& lists) {
  std::vector<SocketAddress> addresses;
  for (size_t index = 0; index < kMaxGatewaysPerSite; ++index) {
    for (const std::vector<SocketAddress>& list : lists) {
      if (index < list.size() && addresses.size() < kMaxGatewaysPerSite) addresses.push_back(list[index]);
    }
  }
  return addresses;
}

// Debian's /etc/hosts maps the machine's own name to this address.
constexpr SocketAddress kOwnNameAddress = SocketAddress::from_ipv4(0x7F000101, 0);
// Of TEST-NET-1, which only a default route covers. Nothing is sent to it.
constexpr SocketAddress kInternetAddress = SocketAddress::from_ipv4(0xC0000201, 1);

// Replaces kOwnNameAddress with the address from which this machine reaches the Internet, and returns that.
std::optional<SocketAddress> replace_own_name_address(std::vector<SocketAddress>& addresses,
                                                      const SocketAddress& local_address) {
  const auto address = std::ranges::find(addresses, kOwnNameAddress.ip, &SocketAddress::ip);
  if (address == addresses.end() || is_loopback_address(local_address)) return std::nullopt;
  address->ip =
      is_wildcard_address(local_address) ? find_route_source(kInternetAddress).value_or(*address).ip : local_address.ip;
  return *address;
}

}  // namespace

AddressTexts format_addresses(const GatewayConfig& config) {
  AddressTexts texts{format_address_list(config.site_gateways), format_address_list(config.public_addresses)};
  for (const PeerSiteConfig& peer : config.peers) {
    texts.peers.push_back({peer.site_name, format_address_list(peer.addresses)});
  }
  return texts;
}

std::vector<std::string> list_address_texts(const AddressTexts& texts) {
  std::vector<std::string> list = texts.site_gateways;
  std::ranges::copy(texts.public_addresses, std::back_inserter(list));
  for (const AddressTexts::Peer& peer : texts.peers) std::ranges::copy(peer.addresses, std::back_inserter(list));
  return list;
}

ReachableAddresses select_reachable_addresses(const std::string& text, const AddressTracker& tracker,
                                              const SocketAddress& local_address) {
  const Resolution& resolution = tracker.get_resolution(text);
  ReachableAddresses result;
  const bool is_dual_stack = local_address.ip == SocketAddress{}.ip;
  for (const SocketAddress& address : resolution.addresses) {
    // A filtering name server answers with the wildcard address, which would reach this machine.
    if (is_wildcard_address(address)) continue;
    if (is_dual_stack || address.is_ipv4() == local_address.is_ipv4()) result.addresses.push_back(address);
  }
  if (!resolution.error.empty()) {
    result.problem = resolution.error + (result.addresses.empty() ? "" : "; its last addresses stay in use");
    result.remedy = "correct the name, its DNS record or this machine's name server";
  } else if (!result.addresses.empty() || resolution.addresses.empty()) {
    return result;
  } else if (std::ranges::all_of(resolution.addresses, is_wildcard_address)) {
    result.problem =
        fmt::format(R"(address "{}" resolves to {})", text, format_socket_address(resolution.addresses[0]));
    result.remedy = "correct its DNS record, or exempt it from the name server's filter";
  } else {
    result.problem = fmt::format(R"(address "{}" is {} only, but the gateway listens on {})", text,
                                 local_address.is_ipv4() ? "IPv6" : "IPv4", format_socket_address(local_address));
    result.remedy =
        fmt::format(R"(set gateway.listen = "[::]:{}", on a machine with IPv6 enabled)", local_address.port);
  }
  return result;
}

GatewayConfig apply_addresses(GatewayConfig config, const AddressTexts& texts, const AddressTracker& tracker,
                              const SocketAddress& local_address) {
  const auto select_addresses = [&](const std::string& text, const SocketAddress& sender_address) {
    ReachableAddresses result = select_reachable_addresses(text, tracker, sender_address);
    const std::string problem = fmt::format("{}; {}", result.problem, result.remedy);
    if (!result.problem.empty() && std::ranges::count(config.address_problems, problem) == 0) {
      config.address_problems.push_back(problem);
    }
    return std::move(result.addresses);
  };
  for (const AddressTexts::Peer& peer : texts.peers) {
    std::vector<SocketAddress>& addresses = config.peers.emplace_back(PeerSiteConfig{peer.site_name}).addresses;
    for (const std::string& text : peer.addresses) {
      std::ranges::copy(select_addresses(text, local_address), std::back_inserter(addresses));
    }
  }
  if (!is_wildcard_address(local_address)) config.lan_addresses.push_back(local_address);
  config.site_gateways.resize(texts.site_gateways.size());
  for (size_t index = 0; index < texts.site_gateways.size(); ++index) {
    std::ranges::copy(select_reachable_addresses(texts.site_gateways[index], tracker, {}).addresses,
                      std::back_inserter(config.lan_addresses));
    if (index == config.gateway_index) continue;
    const std::vector<SocketAddress> addresses = select_addresses(texts.site_gateways[index], local_address);
    if (!addresses.empty()) config.site_gateways[index] = addresses[0];
    // Addresses without a site name are dialed too, and the credential that answers identifies the sibling.
    if (addresses.size() > 1) {
      config.peers.push_back({.addresses = {addresses.begin() + 1, addresses.end()}, .is_sibling = true});
    }
  }
  std::vector<std::vector<SocketAddress>> public_addresses;
  public_addresses.reserve(texts.public_addresses.size());
  // Other sites send to these, from either family.
  for (const std::string& text : texts.public_addresses) {
    std::vector<SocketAddress>& addresses = public_addresses.emplace_back(select_addresses(text, {}));
    if (parse_socket_address(text)) continue;
    if (const auto address = replace_own_name_address(addresses, local_address)) {
      config.address_problems.push_back(fmt::format(
          R"(public address "{}" is loopback on this machine, so {} is announced; remove the name from /etc/hosts)",
          text, format_socket_address(*address)));
    }
  }
  config.public_addresses = interleave_addresses(public_addresses);
  // Without peers and public addresses, a gateway would not wait for the revocation list of the other sites.
  if (config.public_addresses.empty() && !texts.public_addresses.empty()) config.peers.emplace_back();
  return config;
}

}  // namespace viewcast
