// An edge's HTTP listener, with one event loop and one ViewerHub for each thread. docs/public-show.md lists the paths.
#pragma once

#include <atomic>

#include "daemon/edge_host/edge_report.h"
#include "daemon/edge_host/edge_settings.h"
#include "daemon/edge_host/redirect_targets.h"
#include "platform/http/static_assets.h"

namespace viewcast {

// Its functions are for the thread that runs the Edge.
class EdgeWebService {
 public:
  // Requires settings.web. handle_report is called on the loops' threads. Throws InputError if the listener cannot be
  // bound.
  EdgeWebService(const EdgeSettings& settings, std::shared_ptr<AdmissionController> admission,
                 const ViewerHub::ReportHandler& handle_report);
  ~EdgeWebService();

  void post_inputs(const std::vector<LastHopInput>& inputs);
  // Sets the browsers' part of `report`, and answers /healthz and /metrics from the result.
  void publish_report(EdgeReport& report);
  // Ends the sessions that the new ticket rules do not admit.
  void replace_settings(const EdgeSettings& settings);
  // As ViewerHub::post_drain. Repeating the same reason does nothing.
  void set_drain_reason(std::optional<SessionEndReason> reason);

  [[nodiscard]] std::string get_url() const { return server_->get_origin().format_url(); }
  [[nodiscard]] size_t get_thread_count() const { return workers_.size(); }

 private:
  class Worker;

  [[nodiscard]] std::shared_ptr<const EdgeReport> get_report() const;
  // Where a browser that asked `request` of this full edge should load the page.
  [[nodiscard]] std::optional<std::string> choose_other_edge(const HttpRequest& request);

  const StaticAssets assets_ = load_static_assets(find_asset_directory());
  std::optional<SessionEndReason> drain_reason_;
  std::shared_ptr<AdmissionController> admission_;
  TicketGate ticket_gate_;
  std::atomic<uint64_t> refused_ticket_count_ = 0;

  mutable std::mutex mutex_;  // Guards the next three members.
  std::shared_ptr<const EdgeReport> report_ = std::make_shared<EdgeReport>();
  RedirectTargets redirect_targets_;
  size_t redirection_count_ = 0;

  std::vector<std::unique_ptr<Worker>> workers_;
  std::optional<HttpServer> server_;  // Last, because its threads use the other members.
};

}  // namespace viewcast
