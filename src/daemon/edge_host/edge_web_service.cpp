#include "daemon/edge_host/edge_web_service.h"

#include <cmath>

#include "core/base/error.h"
#include "core/last_hop/admission_controller.h"
#include "daemon/monitoring/metric_set.h"
#include "platform/runtime/cpu_quota.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

// An edge's viewers have a long deadline, so sound can wait for the next instant's write.
constexpr Duration kMaxPacketHoldTime = 70ms;

RedirectTargets make_redirect_targets(const EdgeSettings& settings) {
  const Identity& identity = settings.credential.get_identity();
  return {settings.file, settings.web.value().site_urls, {.site = identity.get_site_id(), .index = identity.index}};
}

WallTime read_precise_wall_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

std::optional<SessionEndReason> find_end_reason(const TicketGate::Admission& admission) {
  const SessionAccess access = admission.check_access(read_precise_wall_time());
  if (access == SessionAccess::kValid) return std::nullopt;
  return access == SessionAccess::kReplaced ? SessionEndReason::kReplaced : SessionEndReason::kAccessEnded;
}

}  // namespace

class EdgeWebService::Worker final : public HttpApplication {
 public:
  Worker(EdgeWebService& service, LastHopConfig config, ViewerHub::ReportHandler handle_report)
      : service_(service), hub_(loop_, std::move(config), std::move(handle_report)) {}

  EventLoop& get_loop() { return loop_; }
  ViewerHub& get_hub() { return hub_; }

  [[nodiscard]] bool is_full() const override { return hub_.is_full(); }

  // The operator's token guards the metrics. The viewers' path checks tickets itself.
  [[nodiscard]] bool is_public_path(const std::string& path) const override { return path != "/metrics"; }

  HttpResponse handle_request(const HttpRequest& request) override {
    if (request.is_put) return make_text_response(400, "an edge accepts no PUT");
    const std::shared_ptr<const EdgeReport> report = service_.get_report();
    const std::optional<SessionEndReason> refusal = report->find_refusal();
    if (request.path == "/healthz") {
      return refusal ? make_text_response(503, format_end_reason(*refusal)) : make_text_response(200, "serving");
    }
    if (request.path == "/metrics") return {.content_type = kMetricsContentType, .body = format_edge_metrics(*report)};
    if (request.path == kViewerSocketPath) return explain_admission(request, refusal);
    // The query marks a request that was redirected before, so that full edges cannot form a redirection loop.
    if (request.path == "/" && refusal && !request.query) {
      if (const std::optional<std::string> url = service_.choose_other_edge(request)) {
        HttpResponse response = make_text_response(307, format_end_reason(*refusal));
        response.location = *url + "/?redirected";
        return response;
      }
    }
    const auto asset = service_.assets_.find(request.path);
    if (asset != service_.assets_.end()) return asset->second;
    return make_text_response(
        404, service_.assets_.empty() ? "no web pages in " + find_asset_directory().string() : "not found");
  }

  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& request, WebSocketNotifier notify) override {
    if (request.path != kViewerSocketPath) return nullptr;
    // First, because a full edge has no CPU time for signatures.
    if (std::unique_ptr<WebSocketHandler> refusal = hub_.refuse_session_if_full()) return refusal;
    std::shared_ptr<TicketGate::Admission> admission;
    try {
      admission = service_.ticket_gate_.admit_spectator(read_wall_time(), request.token);
    } catch (const InputError& error) {
      ++service_.refused_ticket_count_;
      return hub_.refuse_session(SessionEndReason::kAccessEnded, error.what());
    }
    ViewerSessionConfig config{.address = request.client_address};
    if (const std::optional<Ticket>& ticket = admission->get_ticket()) {
      config.viewer_name = ticket->id;
      for (const std::string& site_name : ticket->site_names) config.permitted_sites.push_back(make_site_id(site_name));
    }
    admission->start_session(read_precise_wall_time(), parse_viewer_instance(request.query.value_or("")));
    return hub_.open_session(std::move(config), std::move(notify), [admission] { return find_end_reason(*admission); });
  }

 private:
  // A page cannot read why a WebSocket was refused, so it asks again without the upgrade.
  HttpResponse explain_admission(const HttpRequest& request, std::optional<SessionEndReason> refusal) {
    try {
      std::ignore = service_.ticket_gate_.admit_spectator(read_wall_time(), request.token);
    } catch (const InputError& error) {
      return make_text_response(401, error.what());
    }
    return refusal ? make_text_response(503, format_end_reason(*refusal))
                   : make_text_response(400, "this path expects a WebSocket");
  }

  EdgeWebService& service_;
  EventLoop loop_;
  ViewerHub hub_;
};

EdgeWebService::EdgeWebService(const EdgeSettings& settings, std::shared_ptr<AdmissionController> admission,
                               const ViewerHub::ReportHandler& handle_report)
    : admission_(std::move(admission)),
      ticket_gate_(settings.ticket_rules),
      redirect_targets_(make_redirect_targets(settings)) {
  const EdgeCapacity& capacity = settings.file.capacity;
  const double core_count = read_usable_core_count();
  const size_t thread_count =
      std::min(capacity.thread_count.value_or(static_cast<size_t>(std::ceil(core_count))), capacity.max_viewer_count);
  const Identity& identity = settings.credential.get_identity();
  admission_->set_core_count(core_count);
  std::vector<HttpWorker> http_workers;
  for (size_t index = 0; index < thread_count; ++index) {
    const LastHopConfig config{.site_name = identity.site_name,
                               .server_index = identity.index,
                               .site_urls = settings.web.value().site_urls,
                               .is_edge = true,
                               .max_packet_hold_time = kMaxPacketHoldTime,
                               .max_session_count = capacity.max_viewer_count,
                               .seed = generate_seed(),
                               .admission = admission_,
                               .core_share = std::min(core_count / static_cast<double>(thread_count), 1.0)};
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>(*this, config, handle_report));
    http_workers.push_back({worker.get_loop(), worker});
  }
  server_.emplace(settings.web.value().server_config, http_workers);
}

EdgeWebService::~EdgeWebService() = default;

void EdgeWebService::post_inputs(const std::vector<LastHopInput>& inputs) {
  for (const auto& worker : workers_) {
    for (const LastHopInput& input : inputs) worker->get_hub().post_input(input);
  }
}

void EdgeWebService::publish_report(EdgeReport& report) {
  for (const auto& worker : workers_) report.hubs.push_back(worker->get_hub().get_status());
  report.refused_ticket_count = refused_ticket_count_;
  report.capacity_refusal = admission_->find_process_refusal(SessionKind::kStream);
  const std::scoped_lock lock(mutex_);
  report_ = std::make_shared<EdgeReport>(report);
}

void EdgeWebService::replace_settings(const EdgeSettings& settings) {
  const WebSettings& web = settings.web.value();
  ticket_gate_.set_rules(settings.ticket_rules);
  server_->replace_config(web.server_config, [] { return false; });
  for (const auto& worker : workers_) {
    worker->get_hub().post_access_check();
    worker->get_hub().post_site_urls(web.site_urls);
  }
  const std::scoped_lock lock(mutex_);
  redirect_targets_ = make_redirect_targets(settings);
}

void EdgeWebService::set_drain_reason(std::optional<SessionEndReason> reason) {
  if (std::exchange(drain_reason_, reason) == reason) return;
  for (const auto& worker : workers_) worker->get_hub().post_drain(reason);
}

std::shared_ptr<const EdgeReport> EdgeWebService::get_report() const {
  const std::scoped_lock lock(mutex_);
  return report_;
}

std::optional<std::string> EdgeWebService::choose_other_edge(const HttpRequest& request) {
  const std::scoped_lock lock(mutex_);
  const std::vector<std::string> urls = redirect_targets_.list_live_urls(report_->edge.live_edges);
  for (size_t attempt_count = 0; attempt_count < urls.size(); ++attempt_count) {
    const std::string& url = urls[redirection_count_++ % urls.size()];
    // A URL with a path prefix is no origin, so it qualifies although its proxy may also serve this edge.
    if (parse_origin(url) != parse_authority(request.host, url.starts_with("https"))) return url;
  }
  return std::nullopt;
}

}  // namespace viewcast
