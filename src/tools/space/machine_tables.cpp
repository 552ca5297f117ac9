#include "tools/space/machine_tables.h"

#include "core/base/error.h"
#include "daemon/gateway_web/web_settings.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

// This machine's name server cannot tell which local address another machine means by a name.
SocketAddress parse_numeric_address(std::string_view text) {
  const std::optional<SocketAddress> address = parse_socket_address(text);
  if (!address || address->port == 0) throw InputError("expected IPV4:PORT or [IPV6]:PORT, PORT from 1 to 65535");
  return *address;
}

}  // namespace

FileContext make_machine_context() {
  return {.resolve_address = parse_numeric_address};
}

HttpConfig read_machine_http(const TomlField& table) {
  HttpConfig http = read_http(table, make_machine_context());
  if (!is_loopback_address(http.listen_address) && (http.tls_certificate_file.empty() || http.tls_key_file.empty())) {
    table.get_field("listen").reject_value("an address that is not loopback needs tls_certificate and tls_key");
  }
  if (!http.tls_certificate_file.empty() && http.tls_key_file.empty()) {
    table.get_field("tls_certificate").reject_value("needs tls_key");
  }
  check_hosts_and_urls(http);
  return http;
}

std::vector<SocketAddress> read_listen_addresses(const TomlField& table,
                                                 const std::vector<std::string>& dialed_addresses) {
  std::vector<SocketAddress> addresses;
  if (const auto field = table.find_field("listen")) {
    for (const TomlField& element : field->read_array(dialed_addresses.size(), dialed_addresses.size())) {
      addresses.push_back(make_machine_context().read_local_address(element));
    }
  } else {
    for (const std::string& address : dialed_addresses) addresses.push_back({.port = check_address_text(address)});
  }
  return addresses;
}

}  // namespace viewcast
