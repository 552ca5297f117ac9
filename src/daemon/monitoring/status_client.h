#pragma once

#include <filesystem>
#include <string>

#include "daemon/config/gateway_file.h"
#include "platform/http/http_types.h"

namespace viewcast {

struct StatusQuery {
  std::string url = "http://127.0.0.1:7480";
  std::filesystem::path token_file;
  std::filesystem::path authority_file;    // Signs the listener's TLS certificate. Empty for the system's authorities.
  bool is_site_only = false;               // Asks no other site.
  std::string host;                        // As in HttpRequest.
  std::filesystem::path certificate_file;  // The listener's own, which is accepted whatever its names and authority.
  std::string advice;                      // Follows the message if the listener is not reached or refuses access.
};

// For a program on the machine of the gateway that has these settings.
StatusQuery make_local_query(const HttpConfig& http, uint16_t gateway_index);

// Sends `request` with the token of `query`. Throws unless the response has status 200 or accepted_status_code.
HttpResponse send_listener_request(const StatusQuery& query, HttpRequest request, unsigned accepted_status_code = 200);
inline std::string fetch_listener_response(const StatusQuery& query, const std::string& path) {
  return send_listener_request(query, {.path = path}).body;
}

// Returns the gateway's status as JSON. Unless is_site_only, it takes about 1 s, in which the other sites answer.
std::string fetch_status_json(const StatusQuery& query);

}  // namespace viewcast
