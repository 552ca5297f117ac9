#include "daemon/monitoring/status_client.h"

#include <fmt/format.h>

#include <thread>

#include "core/base/error.h"
#include "platform/http/access_policy.h"
#include "platform/http/http_client.h"
#include "platform/runtime/address_text.h"

namespace viewcast {

StatusQuery make_local_query(const HttpConfig& http, uint16_t gateway_index) {
  SocketAddress address = http.listen_address;
  if (is_wildcard_address(address)) address = SocketAddress::from_ipv4(0x7F000001, address.port);
  const bool is_secure = !http.tls_certificate_file.empty();
  StatusQuery query{.url = (is_secure ? "https://" : "http://") + format_socket_address(address),
                    .token_file = http.token_file,
                    .certificate_file = http.tls_certificate_file};
  // Between a renewal of the file and the reload, the listener's certificate proves the name that browsers use.
  if (is_secure && gateway_index < http.site_urls.size()) {
    if (const auto url = parse_base_url(http.site_urls[gateway_index])) query.host = url->origin.format_authority();
  }
  return query;
}

HttpResponse send_listener_request(const StatusQuery& query, HttpRequest request, unsigned accepted_status_code) {
  const BaseUrl server =
      require_base_url("URL", query.url.find("://") == std::string::npos ? "http://" + query.url : query.url);
  request.path.insert(0, server.path_prefix);
  if (!query.token_file.empty()) request.token = load_token_file(query.token_file);
  request.host = query.host;
  HttpResponse response;
  try {
    response = fetch_http_response(server.origin, request, query.authority_file, query.certificate_file);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(error.what() + query.advice);
  }
  if (response.status_code != 200 && response.status_code != accepted_status_code) {
    throw std::runtime_error(fmt::format(
        "{} {}{} returned status {}: {:?}{}", request.is_put ? "PUT" : "GET", server.origin.format_url(), request.path,
        response.status_code, response.body.substr(0, std::min<size_t>(2000, response.body.find('\n'))),
        response.status_code == 401 ? "; --token-file names the token" + query.advice : ""));
  }
  return response;
}

std::string fetch_status_json(const StatusQuery& query) {
  if (query.is_site_only) return fetch_listener_response(query, "/api/site");
  fetch_listener_response(query, "/api/space");
  std::this_thread::sleep_for(1s);
  return fetch_listener_response(query, "/api/space");
}

}  // namespace viewcast
