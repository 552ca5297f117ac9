#include "platform/http/forwarded_request.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <set>
#include <string>

#include "platform/http/url.h"

namespace viewcast {
namespace {

// Splits inside quoted strings too, so that a client's unclosed quote cannot hide the element that a proxy appends.
std::vector<std::string> split_list(std::string_view text, const char* separator) {
  std::vector<std::string> elements;
  boost::split(elements, text, boost::is_any_of(separator));
  for (std::string& element : elements) boost::trim(element);
  return elements;
}

// The value of `for` in one element of a Forwarded header (RFC 7239), or an empty string.
std::string read_for_parameter(std::string_view element) {
  for (const std::string& parameter : split_list(element, ";")) {
    if (boost::istarts_with(parameter, "for=")) return boost::erase_all_copy(parameter.substr(4), "\"");
  }
  return {};
}

// Accepts IPV4, IPV4:PORT, IPV6, [IPV6] and [IPV6]:PORT, and drops the port.
SocketAddress parse_node_address(const std::string& text) {
  const std::optional<Origin> authority = parse_authority(text, false);
  std::string host = authority ? authority->host_name : text;
  if (authority) host = host.starts_with('[') ? host.substr(1, host.size() - 2) : "::ffff:" + host;
  SocketAddress address;
  return inet_pton(AF_INET6, host.c_str(), address.ip.data()) == 1 ? address : kUnknownClientAddress;
}

}  // namespace

std::optional<SocketAddress> find_forwarded_client(const RequestHead& head,
                                                   std::span<const IpNetwork> trusted_proxies) {
  const auto is_trusted = [&](const SocketAddress& address) {
    return std::ranges::any_of(trusted_proxies,
                               [&](const IpNetwork& proxy) { return proxy.contains_address(address); });
  };
  // The bare proxy_pass of nginx 1.22 adds no header, but it uses HTTP/1.0, unlike browsers and the viewcast command.
  bool is_forwarded = head.is_http_1_0;
  std::map<std::string, std::vector<SocketAddress>>
      hops_by_header;  // The client first, and the last proxy's peer last.
  for (const auto& [header_name, value] : head.headers) {
    const std::string name = boost::to_lower_copy(std::string(header_name));
    const bool has_addresses = name == "forwarded" || name == "x-forwarded-for" || name == "x-real-ip";
    is_forwarded |= has_addresses || name == "via" || name.starts_with("x-forwarded-");
    if (!has_addresses) continue;
    for (const std::string& element : split_list(value, ",")) {
      hops_by_header[name].push_back(parse_node_address(name == "forwarded" ? read_for_parameter(element) : element));
    }
  }
  if (!is_trusted(head.peer_address)) return is_forwarded ? std::optional(kUnknownClientAddress) : std::nullopt;

  std::set<SocketAddress> clients;
  for (const auto& [name, hops] : hops_by_header) {
    // Every element before the last untrusted hop came from that hop.
    const auto client = std::find_if_not(hops.rbegin(), hops.rend(), is_trusted);
    clients.insert(client == hops.rend() ? kUnknownClientAddress : *client);
  }
  return clients.size() == 1 ? *clients.begin() : kUnknownClientAddress;
}

}  // namespace viewcast
