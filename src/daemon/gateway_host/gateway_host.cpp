#include "daemon/gateway_host/gateway_host.h"

#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/gateway/air_switch.h"
#include "core/gateway/gateway_context.h"
#include "daemon/gateway_host/air_endpoint.h"
#include "daemon/gateway_host/config_follower.h"
#include "daemon/gateway_host/gateway_call.h"
#include "daemon/gateway_host/revocation_file.h"
#include "daemon/gateway_host/status_log.h"
#include "daemon/gateway_host/time_source_reader.h"
#include "daemon/gateway_web/gateway_web_service.h"
#include "daemon/monitoring/status_recorder.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

constexpr Duration kMaintenanceInterval = SiteMeter::kSampleInterval;
// A gateway that starts without the address of its sibling may claim the site although the sibling is active.
constexpr Duration kFirstLookupTimeout = 2s;

std::unique_ptr<SecurityProvider> load_security(const GatewayFile& file, const std::filesystem::path& path) {
  const Credential credential = Credential::load_file(file.credential_file);
  const Identity expected{
      .role = Role::kGateway, .site_name = file.gateway.layout.site_name, .index = file.gateway.gateway_index};
  const Identity& actual = credential.get_identity();
  if (actual.role != expected.role || actual.get_site_id() != expected.get_site_id() ||
      actual.index != expected.index) {
    throw InputError(
        fmt::format("{}: gateway.credential = \"{}\": it was issued to {}, but site.name and gateway.index "
                    "describe {}",
                    path.string(), file.credential_file.string(), format_identity(actual), format_identity(expected)));
  }
  return create_tls_security_provider(credential);
}

// Adds the process's periodic work to the gateway's own.
class HostedGateway final : public Endpoint {
 public:
  HostedGateway(const GatewayFile& file, ConfigFollower& follower, SecurityProvider& security, UdpHost& host)
      : host_(host),
        follower_(follower),
        gateway_(follower.get_config(), security, host, generate_seed()),
        revocation_file_(file.revocation_file, security, gateway_),
        start_time_(read_process_clock()) {
    revocation_file_.synchronize_list(start_time_);
  }

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    gateway_.receive_datagram(now, source, datagram);
  }

  TimePoint advance(TimePoint now) override {
    if (maintenance_timer_.poll_expiry(now)) run_maintenance(now);
    const TimePoint next_time = gateway_.advance(now);
    if (gateway_.is_stopped()) host_.request_stop();
    return std::min(next_time, maintenance_timer_.get_next_time());
  }

  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const override {
    return gateway_.get_max_turn_interval();
  }

  void handle_stop_signal(TimePoint now) {
    if (std::exchange(is_stop_requested_, true)) host_.request_stop();
    gateway_.request_stop(now);
  }

  void write_log(TimePoint now, std::string_view line) const {
    write_log_line("[{:8.3f}] {}", to_seconds(now - start_time_), line);
  }

  Gateway& get_gateway() { return gateway_; }

 private:
  void run_maintenance(TimePoint now) {
    if (!is_stop_requested_ && follower_.poll_changes(now)) gateway_.update_config(now, follower_.get_config());
    for (const std::string& line : follower_.take_log_lines()) write_log(now, line);
    const GatewayStatus status = gateway_.get_status(now);
    status_recorder_.record_status(now, status);
    for (const std::string& line : status_log_.describe_changes(status)) write_log(now, line);
    const AirState& air_state = gateway_.get_air_switch().get_state();
    if (std::exchange(logged_air_state_, air_state) != air_state) write_log(now, format_air_state(air_state));
    try {
      revocation_file_.synchronize_list(now);
    } catch (const InputError& error) {
      write_log(now, error.what());
    }
  }

  UdpHost& host_;
  ConfigFollower& follower_;
  Gateway gateway_;
  RevocationFile revocation_file_;
  StatusLog status_log_;
  StatusRecorder status_recorder_{gateway_, host_};
  AirState logged_air_state_;
  TimePoint start_time_;
  IntervalTimer maintenance_timer_{kMaintenanceInterval};
  bool is_stop_requested_ = false;
};

GatewayStatus get_host_status(TimePoint now, const Gateway& gateway, const UdpHost& host) {
  GatewayStatus status = gateway.get_status(now);
  status.drops.push_back({"socket_receive", host.get_counters().receive_drop_count});
  status.drops.push_back({"socket_send", host.get_counters().send_drop_count});
  return status;
}

// Called on other threads than the gateway's.
std::optional<StatusReading> read_status(StatusPoll poll, Gateway& gateway, UdpHost& host) {
  return call_on_gateway_thread(host, [poll = std::move(poll), &gateway, &host](TimePoint now) {
    return poll_exchange(now, poll, get_host_status(now, gateway, host), gateway.get_status_exchange());
  });
}

void write_statistics(const std::filesystem::path& path, const Gateway& gateway, const UdpHost& host) {
  const GatewayStatus status = get_host_status(read_process_clock(), gateway, host);
  const TransportStatistics statistics = gateway.get_transport_statistics();
  nlohmann::json document = {
      {"version", 1}, {"takeover_count", status.takeover_count}, {"uptime_s", to_seconds(status.uptime)}};
  for (size_t index = 0; index < kTrafficKindNames.size(); ++index) {
    const std::string kind(kTrafficKindNames.at(index));
    document["sent_bytes"][kind] = statistics.sent_bytes.at(index);
    document["uplink_bytes"][kind] = statistics.uplink_bytes.at(index);
  }
  for (const DropCount& drop : status.drops) document["drops"][drop.cause] = drop.count;
  write_text_file(path, document.dump());
}

// Threads inherit the mask, and a signal stays pending until the host's loop handles it.
void block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signal_set;
  sigemptyset(&signal_set);
  for (const int signal_number : signal_numbers) sigaddset(&signal_set, signal_number);
  pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
}

}  // namespace

void check_gateway(const std::filesystem::path& configuration_file, const std::filesystem::path& running_file) {
  const GatewayFile file = load_gateway_file(configuration_file);
  load_security(file, configuration_file);
  if (const std::optional<HttpConfig>& http = file.http) {
    for (const auto& path :
         {http->tls_certificate_file, http->tls_key_file, http->token_file, http->viewer_credential_file}) {
      if (path.empty() || std::filesystem::exists(path)) continue;
      throw InputError(
          fmt::format("{}: [http] names {}, which does not exist", configuration_file.string(), path.string()));
    }
  }
  if (!running_file.empty()) check_reload(load_gateway_file(running_file), file);
}

void run_gateway(const GatewayHostOptions& options) {
  block_signals({SIGHUP});
  GatewayFile file = load_gateway_file(options.configuration_file);
  const std::unique_ptr<SecurityProvider> security = load_security(file, options.configuration_file);
  UdpHost host({.listen_address = file.listen_address,
                .busy_turn_interval = kRelayTurnInterval,
                .dscp = file.dscp,
                .should_reply_from_dialed_address = true});
  file.gateway.receive_buffer_size = host.get_receive_buffer_size();
  block_signals({SIGTERM, SIGINT});
  ConfigFollower follower(options.configuration_file, file, host.get_local_address());
  follower.wait_for_changes(read_process_clock(), kFirstLookupTimeout);
  HostedGateway hosted(file, follower, *security, host);
  host.set_signal_handler(SIGHUP, [&follower](TimePoint /*now*/) { follower.request_reload(); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    host.set_signal_handler(signal_number, [&hosted](TimePoint now) { hosted.handle_stop_signal(now); });
  }
  hosted.write_log(read_process_clock(), fmt::format("{} listens on {}", format_identity(security->get_identity()),
                                                     format_socket_address(host.get_local_address())));
  for (const std::string& feature : host.get_missing_features()) hosted.write_log(read_process_clock(), feature);
  std::optional<GatewayWebService> web_service;
  if (file.http) {
    try {
      web_service.emplace(
          *file.http, host.get_local_address(), file.gateway.deadline,
          [&](StatusPoll poll) { return read_status(std::move(poll), hosted.get_gateway(), host); },
          [&](const HttpRequest& request) { return handle_air_request(request, hosted.get_gateway(), host); });
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", options.configuration_file.string(), error.what()));
    }
    hosted.write_log(read_process_clock(), "serves " + web_service->get_url());
  }
  const TimeSourceReader time_source_reader(file.time, get_state_path(file, options.configuration_file, "time"),
                                            hosted.get_gateway(), host);
  host.run_endpoint(hosted);
  hosted.write_log(read_process_clock(), "stopped");
  if (!options.statistics_file.empty()) write_statistics(options.statistics_file, hosted.get_gateway(), host);
}

}  // namespace viewcast
