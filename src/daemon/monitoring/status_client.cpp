#include "daemon/monitoring/status_client.h"

#include <fmt/format.h>

#include <thread>

#include "core/base/error.h"
#include "platform/http/access_policy.h"
#include "platform/http/http_client.h"

namespace viewcast {

HttpResponse send_listener_request(const StatusQuery& query, HttpRequest request, unsigned accepted_status_code) {
  const std::optional<Origin> server =
      parse_origin(query.url.find("://") == std::string::npos ? "http://" + query.url : query.url);
  if (!server) throw InputError(fmt::format("URL \"{}\" is not http://HOST:PORT or https://HOST:PORT", query.url));
  if (!query.token_file.empty()) request.token = load_token_file(query.token_file);
  HttpResponse response = fetch_http_response(*server, request, query.authority_file);
  if (response.status_code != 200 && response.status_code != accepted_status_code) {
    throw std::runtime_error(fmt::format("{} {}{} returned status {}: {:?}", request.is_put ? "PUT" : "GET",
                                         server->format_url(), request.path, response.status_code,
                                         response.body.substr(0, std::min<size_t>(2000, response.body.find('\n')))));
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
