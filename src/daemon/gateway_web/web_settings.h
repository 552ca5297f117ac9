// The settings of an [http] table, with the content of the files that it names. The gateway's start, a reload and
// `gateway --check` all use load_web_settings.
#pragma once

#include "daemon/config/gateway_file.h"
#include "platform/http/http_server.h"
#include "platform/security/credential.h"

namespace viewcast {

inline constexpr std::string_view kViewerSocketPath = "/api/viewer";
inline constexpr std::string_view kPublisherSocketPath = "/api/publisher";

struct WebSettings {
  std::shared_ptr<LoadedHttpConfig> server_config;
  std::vector<std::string> site_urls;
  std::optional<Credential> viewer_credential;  // Of the browsers that are not guests.
};

// Both throw InputError, naming the key of `config` and its value. check_hosts_and_urls reads no file.
void check_hosts_and_urls(const HttpConfig& config);
WebSettings load_web_settings(const HttpConfig& config, size_t max_connection_count = kMaxHttpConnectionCount);

}  // namespace viewcast
