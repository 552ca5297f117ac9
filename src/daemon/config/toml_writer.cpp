#include "daemon/config/toml_writer.h"

#include <toml++/toml.h>

#include <sstream>

#include "platform/runtime/address_text.h"

namespace viewcast {

std::string format_value(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_value(const std::filesystem::path& path) {
  return format_value(path.string());
}

std::string format_value(const SocketAddress& address) {
  return format_value(format_socket_address(address));
}

std::string format_value(const IpNetwork& network) {
  const SocketAddress address{.ip = network.ip};
  std::string ip_text = format_socket_address(address);
  ip_text.erase(ip_text.rfind(':'));
  std::erase_if(ip_text, [](char letter) { return letter == '[' || letter == ']'; });
  const unsigned length = network.prefix_length - (address.is_ipv4() ? IpNetwork::kIpv4PrefixOffset : 0);
  return format_value(fmt::format("{}/{}", ip_text, length));
}

void append_sites(std::string& text, std::string_view table_name, const std::vector<AddressTexts::Peer>& sites) {
  for (const AddressTexts::Peer& site : sites) {
    text += fmt::format("\n[[{}]]\n", table_name);
    append_field(text, "name", site.site_name);
    append_field(text, "addresses", site.addresses);
  }
}

void append_http(std::string& text, const HttpConfig& http) {
  text += "\n[http]\n";
  append_field(text, "listen", http.listen_address);
  append_field(text, "tls_certificate", http.tls_certificate_file);
  append_field(text, "tls_key", http.tls_key_file);
  append_field(text, "token_file", http.token_file);
  append_field(text, "allowed_hosts", http.allowed_hosts);
  append_field(text, "allowed_origins", http.allowed_origins);
  append_field(text, "site_urls", http.site_urls);
  append_field(text, "viewer_credential", http.viewer_credential_file);
  append_field(text, "trusted_proxies", http.trusted_proxies);
}

}  // namespace viewcast
