#pragma once

#include <filesystem>
#include <string>

#include "platform/http/http_types.h"

namespace viewcast {

struct StatusQuery {
  std::string url = "http://127.0.0.1:7480";
  std::filesystem::path token_file;
  std::filesystem::path authority_file;  // Signs the listener's TLS certificate. Empty for the system's authorities.
  bool is_site_only = false;             // Asks no other site.
};

// Sends `request` with the token of `query`. Throws unless the response has status 200 or accepted_status_code.
HttpResponse send_listener_request(const StatusQuery& query, HttpRequest request, unsigned accepted_status_code = 200);
inline std::string fetch_listener_response(const StatusQuery& query, const std::string& path) {
  return send_listener_request(query, {.path = path}).body;
}

// Returns the gateway's status as JSON. Unless is_site_only, it takes about 1 s, in which the other sites answer.
std::string fetch_status_json(const StatusQuery& query);

}  // namespace viewcast
