// A gateway's HTTP listener: the pages, status, metrics, health and the browsers' sessions. docs/monitoring.md lists
// the paths.
#pragma once

#include <variant>

#include "daemon/gateway_web/gateway_browsers.h"
#include "daemon/gateway_web/status_thread.h"
#include "daemon/gateway_web/web_settings.h"
#include "daemon/monitoring/monitor_thread.h"
#include "platform/http/http_server.h"
#include "platform/http/static_assets.h"

namespace viewcast {

class GatewayWebService final : HttpApplication {
 public:
  using RequestHandler = std::function<HttpResponse(const HttpRequest& request)>;

  // Call it on the gateway's thread. Throws InputError if the listener cannot be bound.
  GatewayWebService(WebSettings settings, Credential gateway_credential, const GatewayThread& thread,
                    StatusReader read_status, RequestHandler handle_air_request);

  // Call it on the gateway's thread, in each of its turns.
  void advance(TimePoint now) { browsers_.advance(now); }

  // Thread-safe. Adopts the token, the certificate and the viewer credential, and ends the sessions of replaced ones.
  void replace_settings(const WebSettings& settings);

  [[nodiscard]] std::string get_url() const { return server_.get_origin().format_url(); }

 private:
  [[nodiscard]] bool is_public_path(const std::string& path) const override { return assets_.contains(path); }
  HttpResponse handle_request(const HttpRequest& request) override;
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& request, WebSocketNotifier notify) override;
  // Runs on status_thread_.
  HttpResponse handle_status_request(const std::string& path);
  // The credential with which the browser views, or the response that refuses it.
  [[nodiscard]] std::variant<Credential, HttpResponse> admit_browser(const HttpRequest& request) const;
  // The same for a page that publishes, which needs the site's token or a director's link.
  std::variant<Credential, HttpResponse> admit_publisher(const HttpRequest& request);
  std::unique_ptr<WebSocketHandler> open_publisher_socket(const HttpRequest& request, WebSocketNotifier notify);

  RequestHandler handle_air_request_;
  MonitorThread monitor_;
  std::shared_ptr<int> document_socket_counter_ = std::make_shared<int>();      // Each open DocumentSocket shares it.
  std::shared_ptr<int> air_off_socket_counter_ = std::make_shared<int>();       // Likewise for AirOffSocket.
  std::map<CredentialSerial, std::shared_ptr<int>> publisher_socket_counters_;  // Likewise for PublisherSocket.
  GatewayThread thread_;
  std::vector<std::string> site_urls_;
  StaticAssets assets_;
  Credential gateway_credential_;
  std::optional<Credential> viewer_credential_;
  EventLoop loop_;
  GatewayBrowsers browsers_;
  StatusThread status_thread_{[this](const std::string& path) { return handle_status_request(path); }};
  HttpServer server_;  // Last, because its thread uses the other members.
};

}  // namespace viewcast
