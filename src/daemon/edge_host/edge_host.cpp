#include "daemon/edge_host/edge_host.h"

#include <csignal>
#include <set>

#include "daemon/edge_host/edge_web_service.h"
#include "daemon/viewer_hub/report_queue.h"
#include "platform/files/file_descriptor.h"
#include "platform/files/signal_block.h"
#include "platform/log/log.h"
#include "platform/runtime/cpu_quota.h"
#include "platform/runtime/descriptor_limit.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
// viewcast-edge.service waits longer than this before it kills the process.
constexpr Duration kMaxDrainTime = 10s;
// An edge normally finds another parent sooner. After this time, it tells its browsers, and refuses newcomers.
constexpr Duration kMaxParentlessTime = 200ms;

// Each viewer and each standby needs a descriptor, and the usual soft limit is 1,024.
void raise_open_file_limit(size_t max_viewer_count) {
  if (const size_t limit = raise_descriptor_limit(); limit < 2 * max_viewer_count) {
    write_log_line("warning: the process may open {} files, which is less than twice edge.max_viewers = {}", limit,
                   max_viewer_count);
  }
}

EdgeConfig make_edge_config(const EdgeFile& file, const UdpHost& host) {
  return {.deadline = file.audience.deadline.value_or(kDefaultAudienceDeadline),
          .uplink_capacity = file.capacity.uplink_capacity,
          .downlink_capacity = file.capacity.downlink_capacity,
          .has_host_last_hops = file.http.has_value(),
          .receive_buffer_size = host.get_receive_buffer_size()};
}

// Adds the browsers' threads and the process's periodic work to the Edge.
class HostedEdge final : public Endpoint {
 public:
  HostedEdge(const std::filesystem::path& file_path, const EdgeSettings& settings, UdpHost& host)
      : host_(host),
        reloader_(file_path, settings),
        security_(create_tls_security_provider(settings.credential)),
        edge_(make_edge_config(settings.file, host), *security_, host, generate_seed()) {
    apply_settings(start_time_, settings);
    write_log(start_time_, fmt::format("{} listens on {}", format_identity(security_->get_identity()),
                                       format_socket_address(host.get_local_address())));
    for (const std::string& feature : host.get_missing_features()) write_log(start_time_, feature);
    if (!settings.web) return;
    raise_open_file_limit(settings.file.capacity.max_viewer_count);
    web_service_.emplace(settings, edge_.get_admission(), [this](LastHopReport report) {
      if (reports_.add_report(std::move(report))) host_.request_advance();
    });
    write_log(start_time_,
              fmt::format("serves {} with {} threads, to {}", web_service_->get_url(), web_service_->get_thread_count(),
                          settings.ticket_rules.is_public ? "everyone" : "spectators with a ticket"));
  }

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    edge_.receive_datagram(now, source, datagram);
  }

  TimePoint advance(TimePoint now) override {
    if (now >= maintenance_time_ + kMaintenanceInterval) run_maintenance(now);
    if (const std::optional<LastHopReport> report = reports_.take_report()) edge_.receive_report(now, *report);
    const TimePoint next_time = edge_.advance(now);
    if (web_service_) web_service_->post_inputs(edge_.take_inputs());
    return std::min(next_time, maintenance_time_ + kMaintenanceInterval);
  }

  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const override { return edge_.get_max_turn_interval(); }

  void request_reload() { reloader_.request_reload(); }

  // The first signal drains the edge, and the second stops it at once.
  void handle_stop_signal(TimePoint now) {
    if (drain_end_time_) return stop_edge(now);
    drain_end_time_ = now + kMaxDrainTime;
    write_log(now, "draining");
    edge_.start_draining();
    if (web_service_) web_service_->set_drain_reason(SessionEndReason::kDraining);
  }

 private:
  void write_log(TimePoint now, std::string_view line) const {
    write_log_line("[{:8.3f}] {}", to_seconds(now - start_time_), line);
  }

  void run_maintenance(TimePoint now) {
    const Duration cpu_time = read_thread_cpu_time();
    const double busy_share = std::min(1.0, to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time)) /
                                                to_seconds(now - std::exchange(maintenance_time_, now)));
    edge_.record_cpu_load(now, busy_share);
    edge_.set_wall_time(read_wall_time());
    reloader_.poll_reload([&](const EdgeSettings& settings) {
      apply_settings(now, settings);
      write_log(now, "reloaded");
    });
    if (address_tracker_.poll_changes(now)) update_parents(now);
    EdgeReport report{security_->get_identity(), now - start_time_, edge_.get_status(now), busy_share};
    if (web_service_) web_service_->publish_report(report);
    const EdgeLoad load = report.sum_load();
    edge_.set_load(load);
    log_changes(now, report);
    if (report.edge.state != EdgeState::kNoParent) parent_time_ = now;
    if (web_service_ && !drain_end_time_) {
      const bool is_cut_off = has_other_edge_ && now > parent_time_ + kMaxParentlessTime;
      web_service_->set_drain_reason(is_cut_off ? std::optional(SessionEndReason::kUpstreamLost) : std::nullopt);
    }
    if (drain_end_time_ &&
        (now >= *drain_end_time_ || (edge_.is_idle() && (load.viewer_count == 0 || !has_other_edge_)))) {
      stop_edge(now);
    }
  }

  void log_changes(TimePoint now, const EdgeReport& report) {
    const EdgeStatus& status = report.edge;
    const std::string parent_line =
        status.parent_name.empty() ? "no parent: " + status.parent_error : "fed by " + status.parent_name;
    if (std::exchange(logged_parent_line_, parent_line) != parent_line) write_log(now, parent_line);
    const std::optional<SessionEndReason> refusal = report.find_refusal();
    if (status.state == EdgeState::kServing && std::exchange(logged_refusal_, refusal) != refusal) {
      write_log(
          now, refusal ? fmt::format("refuses newcomers: {}", format_end_reason(*refusal)) : "accepts newcomers again");
    }
  }

  void apply_settings(TimePoint now, const EdgeSettings& settings) {
    if (!settings.revocation_list.empty()) edge_.update_revocation_list(now, settings.revocation_list);
    edge_.set_viewer_sites(now, settings.file.viewer_site_names);
    parents_ = settings.file.parents;
    has_other_edge_ = settings.web && settings.web->site_urls.size() > 1;
    address_tracker_.set_texts(list_address_texts({.peers = parents_}));
    update_parents(now);
    if (web_service_) web_service_->replace_settings(settings);
  }

  void update_parents(TimePoint now) {
    std::vector<EdgeParentConfig> parents;
    std::set<std::string> problems;
    size_t address_count = 0;
    for (const AddressTexts::Peer& site : parents_) {
      EdgeParentConfig& parent = parents.emplace_back(EdgeParentConfig{.site_name = site.site_name});
      for (const std::string& text : site.addresses) {
        const ReachableAddresses result = select_reachable_addresses(text, address_tracker_, host_.get_local_address());
        for (const SocketAddress& address : result.addresses) {
          if (++address_count <= kMaxParentAddressCount) parent.addresses.push_back(address);
        }
        if (!result.problem.empty())
          problems.insert(fmt::format("warning: parent {}: {}", site.site_name, result.problem));
      }
    }
    for (const std::string& problem : problems) {
      if (!logged_address_problems_.contains(problem)) write_log(now, problem);
    }
    logged_address_problems_ = std::move(problems);
    edge_.set_parents(now, std::move(parents));
  }

  void stop_edge(TimePoint now) {
    write_log(now, "stopped");
    edge_.stop_edge(now);
    host_.request_stop();
  }

  UdpHost& host_;
  const TimePoint start_time_ = read_process_clock();
  EdgeReloader reloader_;
  std::unique_ptr<SecurityProvider> security_;
  Edge edge_;
  std::vector<AddressTexts::Peer> parents_;
  AddressTracker address_tracker_;
  bool has_other_edge_ = false;  // To which browsers can move.
  TimePoint maintenance_time_ = start_time_;
  Duration cpu_time_ = read_thread_cpu_time();  // At maintenance_time_.
  TimePoint parent_time_ = kDistantPast;        // When the edge last had a parent.
  std::optional<TimePoint> drain_end_time_;
  std::string logged_parent_line_;
  std::optional<SessionEndReason> logged_refusal_;
  std::set<std::string> logged_address_problems_;
  ReportQueue reports_;
  std::optional<EdgeWebService> web_service_;  // Last, because its threads use the other members.
};

}  // namespace

void check_edge(const std::filesystem::path& file_path, const std::filesystem::path& running_file_path) {
  const EdgeSettings settings = load_edge_settings(file_path);
  if (!running_file_path.empty()) check_reload(load_edge_file(running_file_path), settings.file);
}

void run_edge(const std::filesystem::path& file_path) {
  block_signals({SIGHUP});  // ExecReload of viewcast-edge.service waits for this.
  const EdgeSettings settings = load_edge_settings(file_path);
  UdpHost host({.listen_address = settings.file.listen_address,
                .busy_turn_interval = kRelayTurnInterval,
                .should_reply_from_dialed_address = true});
  block_signals({SIGTERM, SIGINT});
  HostedEdge hosted(file_path, settings, host);
  host.set_signal_handler(SIGHUP, [&hosted](TimePoint /*now*/) { hosted.request_reload(); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    host.set_signal_handler(signal_number, [&hosted](TimePoint now) { hosted.handle_stop_signal(now); });
  }
  host.run_endpoint(hosted);
}

}  // namespace viewcast
