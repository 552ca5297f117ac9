#include "daemon/gateway_web/gateway_web_service.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "daemon/gateway_web/air_off_socket.h"
#include "daemon/gateway_web/publisher_socket.h"
#include "platform/security/guest_token.h"

namespace viewcast {
namespace {

constexpr long kMaxDocumentSocketCount = 32;
constexpr long kMaxAirOffSocketCount = 32;
constexpr long kMaxPublisherSocketCount = 32;  // For each credential.

bool is_document_path(const std::string& path) {
  return path == "/api/site" || path == "/api/space" || path == "/api/history";
}

// Sends one document. A page whose gateway is down reads a sibling's this way, since the same-origin policy and the
// content security policy allow it no other request.
class DocumentSocket final : public WebSocketHandler {
 public:
  DocumentSocket(StatusThread::ResponsePoll poll_response, std::shared_ptr<int> counter)
      : poll_response_(std::move(poll_response)), counter_(std::move(counter)) {}

  void receive_message(ByteSpan /*message*/) override {}
  std::optional<ByteVector> take_message() override {
    const std::optional<HttpResponse> response = poll_response_ ? poll_response_() : std::nullopt;
    if (!response) return std::nullopt;
    poll_response_ = nullptr;
    has_failed_ = response->status_code != 200;
    return has_failed_ ? std::nullopt : std::optional(ByteVector(response->body.begin(), response->body.end()));
  }
  [[nodiscard]] bool is_closed() const override { return has_failed_; }

 private:
  StatusThread::ResponsePoll poll_response_;  // Empty once it has given the response.
  std::shared_ptr<int> counter_;
  bool has_failed_ = false;
};

}  // namespace

GatewayWebService::GatewayWebService(WebSettings settings, Credential gateway_credential, const GatewayThread& thread,
                                     StatusReader read_status, RequestHandler handle_air_request)
    : handle_air_request_(std::move(handle_air_request)),
      monitor_(std::move(read_status)),
      thread_(thread),
      site_urls_(std::move(settings.site_urls)),
      assets_(load_static_assets(find_asset_directory())),
      gateway_credential_(std::move(gateway_credential)),
      viewer_credential_(std::move(settings.viewer_credential)),
      browsers_(loop_, thread, gateway_credential_.get_identity(), site_urls_),
      server_(settings.server_config, {{loop_, *this}}) {}

void GatewayWebService::replace_settings(const WebSettings& settings) {
  server_.replace_config(settings.server_config, [this, credential = settings.viewer_credential] {
    const std::optional<Credential> previous = std::exchange(viewer_credential_, credential);
    return previous && (!credential || credential->get_serial() != previous->get_serial());
  });
}

std::variant<Credential, HttpResponse> GatewayWebService::admit_browser(const HttpRequest& request) const {
  const bool is_guest = is_guest_token(request.token);
  const std::optional<Credential> credential =
      is_guest ? parse_guest_token(request.token, gateway_credential_) : viewer_credential_;
  if (!credential) {
    return is_guest ? make_text_response(401, "the guest's link is incomplete, or belongs to another space")
                    : make_text_response(404, "this gateway has no http.viewer_credential");
  }
  const Identity& identity = credential->get_identity();
  if (identity.get_site_id() != gateway_credential_.get_identity().get_site_id()) {
    return make_text_response(401, fmt::format("{} belongs to another site", format_identity(identity)));
  }
  if (const auto& expiry_time = identity.limits.expiry_time;
      expiry_time && identity.limits.is_expired(read_wall_time())) {
    return make_text_response(
        401, fmt::format("the access of {} expired at {}", format_identity(identity), format_utc_time(*expiry_time)));
  }
  if (browsers_.is_revoked(*credential)) {
    return make_text_response(401, fmt::format("the access of {} is revoked", format_identity(identity)));
  }
  return *credential;
}

std::variant<Credential, HttpResponse> GatewayWebService::admit_publisher(const HttpRequest& request) {
  auto admission = admit_browser(request);
  const auto* credential = std::get_if<Credential>(&admission);
  if (credential == nullptr) return admission;
  if (is_guest_token(request.token) && !credential->get_identity().limits.is_director)
    return make_text_response(403, "a guest's link cannot publish; issue the credential with --director");
  if (publisher_socket_counters_[credential->get_serial()].use_count() > kMaxPublisherSocketCount)
    return make_text_response(503, fmt::format("{} pages already publish with this token", kMaxPublisherSocketCount));
  return admission;
}

std::unique_ptr<WebSocketHandler> GatewayWebService::open_publisher_socket(const HttpRequest& request,
                                                                           WebSocketNotifier notify) {
  const auto admission = admit_publisher(request);
  const auto* credential = std::get_if<Credential>(&admission);
  if (credential == nullptr) return nullptr;
  std::shared_ptr<int>& counter = publisher_socket_counters_.at(credential->get_serial());
  if (!counter) counter = std::make_shared<int>();
  return std::make_unique<PublisherSocket>(
      thread_, std::move(notify),
      [counter, is_valid = browsers_.make_access_check(*credential)] { return is_valid(); });
}

HttpResponse GatewayWebService::handle_request(const HttpRequest& request) {
  const std::string& path = request.path;
  if (path.starts_with("/api/air")) return handle_air_request_(request);
  if (request.is_put) return make_text_response(400, "only the paths under /api/air accept PUT");
  if (const auto asset = assets_.find(path); asset != assets_.end()) return asset->second;
  if (path == "/healthz" || path == "/metrics" || is_document_path(path)) {
    return {.poll_deferred_response = status_thread_.request_status(path)};
  }
  if (path == kViewerSocketPath || path == kPublisherSocketPath) {
    const auto admission = path == kViewerSocketPath ? admit_browser(request) : admit_publisher(request);
    if (const auto* rejection = std::get_if<HttpResponse>(&admission)) return *rejection;
    if (const auto refusal = browsers_.get_status().refusal)
      return make_text_response(503, format_end_reason(*refusal));
    return make_text_response(400, "this path expects a WebSocket");
  }
  return make_text_response(404, assets_.empty() ? "no web pages in " + find_asset_directory().string() : "not found");
}

HttpResponse GatewayWebService::handle_status_request(const std::string& path) {
  if (path == "/api/history") return {.content_type = "application/json", .body = monitor_.format_history()};
  std::optional<SpaceStatus> status =
      monitor_.read_status(path == "/api/space" ? StatusScope::kSpace : StatusScope::kSite);
  if (!status) return make_text_response(503, "the gateway's thread does not respond");
  if (path == "/healthz") {
    if (status->gateway.is_stopping) return make_text_response(503, "stopping");
    if (status->has_successor) return make_text_response(503, "replaced");
    return make_text_response(200, status->gateway.is_active ? "active" : "standby");
  }
  status->site_urls = site_urls_;
  const LastHopStatistics statistics = browsers_.get_status().statistics;
  status->browser_session_count = statistics.session_count;
  status->gateway.drops.push_back({"browser_backlog", statistics.dropped_frame_count});
  if (path == "/metrics")
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = format_metrics(*status)};
  return {.content_type = "application/json", .body = format_status_json(*status)};
}

std::unique_ptr<WebSocketHandler> GatewayWebService::open_websocket(const HttpRequest& request,
                                                                    WebSocketNotifier notify) {
  if (is_document_path(request.path) && document_socket_counter_.use_count() <= kMaxDocumentSocketCount) {
    return std::make_unique<DocumentSocket>(status_thread_.request_status(request.path, std::move(notify)),
                                            document_socket_counter_);
  }
  if (request.path.starts_with("/api/air/off") && air_off_socket_counter_.use_count() <= kMaxAirOffSocketCount) {
    HttpRequest command = request;
    command.is_put = true;
    return std::make_unique<AirOffSocket>(handle_air_request_(command), air_off_socket_counter_);
  }
  if (request.path == kPublisherSocketPath) return open_publisher_socket(request, std::move(notify));
  if (request.path != kViewerSocketPath) return nullptr;
  const auto admission = admit_browser(request);
  const auto* credential = std::get_if<Credential>(&admission);
  if (credential == nullptr) return nullptr;
  return browsers_.open_session(*credential, request.client_address, is_guest_token(request.token), std::move(notify));
}

}  // namespace viewcast
