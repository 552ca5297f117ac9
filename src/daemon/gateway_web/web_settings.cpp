#include "daemon/gateway_web/web_settings.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

Origin require_origin(std::string_view key, const std::string& url) {
  const std::optional<Origin> origin = parse_origin(url);
  if (!origin) throw InputError(fmt::format("{}: \"{}\" is not http://HOST:PORT or https://HOST:PORT", key, url));
  return *origin;
}

std::vector<std::string> normalize_site_urls(const HttpConfig& config) {
  std::vector<std::string> urls;
  urls.reserve(config.site_urls.size());
  for (const std::string& url : config.site_urls) urls.push_back(require_base_url("http.site_urls:", url).format_url());
  return urls;
}

// Without the token.
AccessConfig make_access_config(const HttpConfig& config) {
  AccessConfig access{.guest_path = std::string(kViewerSocketPath),
                      .director_path = std::string(kPublisherSocketPath),
                      .trusted_proxies = config.trusted_proxies};
  for (const std::string& host : config.allowed_hosts) {
    const std::optional<Origin> origin = parse_authority(host, false);
    if (!origin) throw InputError(fmt::format("http.allowed_hosts: \"{}\" is not a host name or IP address", host));
    access.host_names.insert(origin->host_name);
  }
  for (const std::string& url : config.site_urls) {
    access.host_names.insert(access.origins.emplace_back(require_base_url("http.site_urls:", url).origin).host_name);
  }
  for (const std::string& url : config.allowed_origins)
    access.origins.push_back(require_origin("http.allowed_origins", url));
  return access;
}

HttpServerConfig make_server_config(const HttpConfig& config, size_t max_connection_count) {
  AccessConfig access = make_access_config(config);
  if (!config.token_file.empty()) access.token = load_token_file(config.token_file);
  return {config.listen_address, config.tls_certificate_file, config.tls_key_file, std::move(access),
          max_connection_count};
}

std::optional<Credential> load_viewer_credential(const std::filesystem::path& path) {
  if (path.empty()) return std::nullopt;
  Credential credential = Credential::load_file(path);
  if (credential.get_identity().role != Role::kViewer) {
    throw InputError(fmt::format("http.viewer_credential: \"{}\" belongs to {}, not to a viewer", path.string(),
                                 format_identity(credential.get_identity())));
  }
  return credential;
}

}  // namespace

void check_hosts_and_urls(const HttpConfig& config) {
  make_access_config(config);
}

WebSettings load_web_settings(const HttpConfig& config, size_t max_connection_count) {
  constexpr size_t kMaxKeyFileSize = 1 << 20;
  // Refuses a key that every user can access. load_http_config() reports a missing one.
  if (std::error_code error; std::filesystem::exists(config.tls_key_file, error))
    read_private_file(config.tls_key_file, kMaxKeyFileSize);
  return {.server_config = load_http_config(make_server_config(config, max_connection_count)),
          .site_urls = normalize_site_urls(config),
          .viewer_credential = load_viewer_credential(config.viewer_credential_file)};
}

}  // namespace viewcast
