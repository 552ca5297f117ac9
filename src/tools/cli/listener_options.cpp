#include "tools/cli/listener_options.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "daemon/config/listener_file.h"

namespace viewcast {
namespace {

constexpr const char* kInstalledGatewayFile = "/etc/viewcast/gateway.toml";

StatusQuery read_gateway_file(const std::filesystem::path& path) {
  const ListenerSettings settings = load_listener_settings(path);
  StatusQuery query = make_local_query(settings.http, settings.gateway_index);
  query.advice =
      fmt::format(". If the certificate or token of {} has changed, reload the gateway first", path.string());
  return query;
}

// Only root and the service's group may read the file, and the default listener needs nothing from it.
StatusQuery read_installed_gateway_file() {
  try {
    return read_gateway_file(kInstalledGatewayFile);
  } catch (const InputError& error) {
    return {.advice = fmt::format(". On a gateway's machine, run the command with sudo, so that it reads the "
                                  "listener's settings ({})",
                                  error.what())};
  }
}

}  // namespace

void add_listener_options(CLI::App& command, ListenerOptions& options) {
  CLI::Option* url = command.add_option(
      "url", options.url,
      fmt::format("The gateway's HTTP listener. By default that of --gateway-file, or else {}", StatusQuery().url));
  command
      .add_option("--gateway-file", options.gateway_file,
                  "The file of this machine's gateway, which names the listener and its token")
      ->default_str(kInstalledGatewayFile)
      ->excludes(url);
  command.add_option("--token-file", options.token_file, "The listener's http.token_file");
  command.add_option("--ca-file", options.authority_file, "The authority of the listener's TLS certificate");
}

StatusQuery make_status_query(const ListenerOptions& options) {
  StatusQuery query{.url = options.url};
  if (options.url.empty())
    query = options.gateway_file.empty() ? read_installed_gateway_file() : read_gateway_file(options.gateway_file);
  if (!options.token_file.empty()) query.token_file = options.token_file;
  query.authority_file = options.authority_file;
  return query;
}

}  // namespace viewcast
