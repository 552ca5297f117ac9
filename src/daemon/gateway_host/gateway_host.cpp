#include "daemon/gateway_host/gateway_host.h"

#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/gateway_context/gateway_context.h"
#include "core/privacy/air_switch.h"
#include "daemon/gateway_host/air_endpoint.h"
#include "daemon/gateway_host/camera_file.h"
#include "daemon/gateway_host/config_follower.h"
#include "daemon/gateway_host/credential_check.h"
#include "daemon/gateway_host/epoch_file.h"
#include "daemon/gateway_host/gateway_call.h"
#include "daemon/gateway_host/known_site_file.h"
#include "daemon/gateway_host/revocation_worker.h"
#include "daemon/gateway_host/status_log.h"
#include "daemon/gateway_host/time_source_reader.h"
#include "daemon/gateway_web/gateway_web_service.h"
#include "daemon/monitoring/air_response.h"
#include "daemon/monitoring/status_recorder.h"
#include "platform/files/read_file.h"
#include "platform/files/signal_block.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/cpu_quota.h"
#include "platform/runtime/descriptor_limit.h"
#include "platform/runtime/load_meter.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

constexpr Duration kMaintenanceInterval = SiteMeter::kSampleInterval;
// A gateway that starts without the address of its sibling may claim the site although the sibling is active.
constexpr Duration kFirstLookupTimeout = 2s;
constexpr Duration kLateTurnInterval = 30ms;

Credential load_credential(const GatewayFile& file, const std::filesystem::path& path) {
  Credential credential = Credential::load_file(file.credential_file);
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
  return credential;
}

// Puts `path` in front of the message of an InputError.
auto call_with_file_name(const std::filesystem::path& path, const auto& function) {
  try {
    return function();
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

// Only the returned function uses web_service and gateway, on the gateway's thread.
std::function<void()> reload_named_files(const GatewayFile& file, const std::filesystem::path& path,
                                         CredentialSerial running_serial, std::optional<GatewayWebService>& web_service,
                                         Gateway& gateway) {
  const Credential credential = load_credential(file, path);
  WebSettings settings = file.http ? load_web_settings(*file.http) : WebSettings{};
  // A revoked credential passes, so that it cannot block the withdrawal of a token.
  if (settings.viewer_credential) check_viewer_site(path, credential, *settings.viewer_credential);
  // RevocationWorker polls this file too, but the list must be in force when the reload is confirmed.
  const std::filesystem::path list_path = path.parent_path() / "revocations.crl";
  const std::string list = std::filesystem::exists(list_path) ? read_file(list_path, kMaxRevocationListSize) : "";
  if (credential.get_serial() != running_serial) {
    throw RestartRequiredError(fmt::format("the new credential in {} needs a restart", file.credential_file.string()));
  }
  return [&web_service, &gateway, settings = std::move(settings), list = ByteVector(list.begin(), list.end())] {
    if (!list.empty()) gateway.update_revocation_list(read_process_clock(), list);
    if (web_service) web_service->replace_settings(settings);
  };
}

// Stays the same when the site is renamed, and differs between sites that share a state directory or a spare machine.
std::string format_own_address(const GatewayFile& file, const UdpHost& host) {
  const std::vector<std::string>& addresses = file.addresses.site_gateways;
  const size_t index = file.gateway.gateway_index;
  return format_socket_address(host.get_local_address()) + (index < addresses.size() ? "," + addresses[index] : "");
}

AirFileOwner make_air_file_owner(const GatewayFile& file, const std::filesystem::path& path, const UdpHost& host) {
  std::set<SiteId> peer_sites;
  for (const AddressTexts::Peer& peer : file.addresses.peers) peer_sites.insert(make_site_id(peer.site_name));
  return {.address = format_own_address(file, host),
          .configuration_path = std::filesystem::absolute(path).lexically_normal().string(),
          .peer_sites = std::move(peer_sites)};
}

// Adds the process's periodic work to the gateway's own.
class HostedGateway final : public Endpoint {
 public:
  HostedGateway(const GatewayFile& file, const std::filesystem::path& path, ConfigFollower& follower,
                SecurityProvider& security, UdpHost& host)
      : host_(host),
        follower_(follower),
        security_(security),
        gateway_(follower.get_config(), security, host, generate_seed()),
        revocation_worker_(file, path, security),
        air_file_(read_process_clock(), get_state_path(file, path, "air"), gateway_.get_air_switch(),
                  make_air_file_owner(file, path, host)),
        camera_file_(get_state_path(file, path, "cameras")),
        epoch_file_(read_process_clock(), get_state_path(file, path, "epochs"), gateway_.get_data_tracks()),
        known_site_file_(read_process_clock(), get_state_path(file, path, "peers")),
        start_time_(read_process_clock()) {}

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    gateway_.receive_datagram(now, source, datagram);
  }

  TimePoint advance(TimePoint now) override {
    if (maintenance_timer_.poll_expiry(now)) run_maintenance(now);
    report_load(now);
    const TimePoint file_time = std::min(air_file_.advance(now), epoch_file_.advance(now));
    const TimePoint next_time = std::min(gateway_.advance(now), file_time);
    if (web_service_ != nullptr) web_service_->advance(now);
    revocation_worker_.request_storage();
    if (gateway_.is_stopped()) host_.request_stop();
    return std::min(next_time, maintenance_timer_.get_next_time());
  }

  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const override {
    return gateway_.get_max_turn_interval();
  }

  [[nodiscard]] Duration get_min_turn_interval() const override { return gateway_.get_min_turn_interval(); }

  void handle_stop_signal(TimePoint now) {
    if (std::exchange(is_stop_requested_, true)) host_.request_stop();
    gateway_.request_stop(now);
  }

  void write_log(TimePoint now, std::string_view line) const {
    write_log_line("[{:8.3f}] {}", to_seconds(now - start_time_), line);
  }

  void set_web_service(GatewayWebService& service) { web_service_ = &service; }
  Gateway& get_gateway() { return gateway_; }
  [[nodiscard]] const AirFile& get_air_file() const { return air_file_; }
  AirEndpoint& get_air_endpoint() { return air_endpoint_; }

 private:
  // A sudden wait for a core is reported at once, since a backlog grows until the gateway throttles its work.
  void report_load(TimePoint now) {
    const bool is_turn_late = now > std::exchange(turn_time_, now) + kLateTurnInterval;
    const bool is_due = now >= load_meter_.get_measurement_time() + Gateway::kLoadInterval;
    if (!is_due && (!is_turn_late || was_core_contended_)) return;
    LoadMeter meter = load_meter_;
    const CpuLoad load = meter.measure_load(now, host_.get_idle_time(), host_.get_core_idle_share());
    const bool is_core_contended = load.queue_share > ControlThrottle::kMaxQueueShare;
    if (!is_due && !is_core_contended) return;
    was_core_contended_ = is_core_contended;
    load_meter_ = meter;
    gateway_.record_cpu_load(load);
  }

  void run_maintenance(TimePoint now) {
    if (quota_timer_.poll_expiry(now)) gateway_.set_cpu_quota_period(read_cpu_quota_period());
    if (!is_stop_requested_ && follower_.poll_changes(now)) gateway_.update_config(now, follower_.get_config());
    for (const std::string& line : follower_.take_log_lines()) write_log(now, line);
    for (const std::string& line : air_file_.take_log_lines()) write_log(now, line);
    camera_file_.update_cameras(gateway_, follower_.get_config().layout, security_);
    known_site_file_.update_sites(now, gateway_.get_membership());
    gateway_.set_wall_time(read_wall_time());
    const GatewayStatus status = gateway_.get_status(now);
    status_recorder_.record_status(now, status);
    for (const std::string& line : status_log_.describe_changes(status)) write_log(now, line);
    log_air_state(now);
    for (const std::string& line : revocation_worker_.apply_lists(now, gateway_)) write_log(now, line);
  }

  void log_air_state(TimePoint now) {
    const AirReplica& air = gateway_.get_air_switch().get_replica();
    if (std::exchange(logged_air_state_, air.get_state()) == air.get_state()) return;
    write_log(now, format_air_state(air.get_state()));
    if (air.get_status(std::nullopt) == AirStatus::kOffSinceStart) write_log(now, kOffSinceStartNotice);
  }

  UdpHost& host_;
  LoadMeter load_meter_{read_process_clock()};
  TimePoint turn_time_ = kDistantPast;
  bool was_core_contended_ = false;  // In the last report.
  ConfigFollower& follower_;
  const SecurityProvider& security_;
  Gateway gateway_;
  RevocationWorker revocation_worker_;
  AirFile air_file_;
  CameraFile camera_file_;
  EpochFile epoch_file_;
  KnownSiteFile known_site_file_;
  AirEndpoint air_endpoint_{gateway_, air_file_, host_};
  GatewayWebService* web_service_ = nullptr;
  StatusLog status_log_;
  StatusRecorder status_recorder_{gateway_, host_, follower_.get_file()};
  AirState logged_air_state_;
  uint64_t logged_revocation_version_ = 0;
  TimePoint start_time_;
  IntervalTimer quota_timer_{2s};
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
std::optional<StatusReading> read_status(StatusPoll poll, HostedGateway& hosted, UdpHost& host,
                                         const std::filesystem::path& state_directory) {
  std::error_code error;
  const bool is_disk_full = std::filesystem::space(state_directory, error).available == 0;
  return call_on_gateway_thread(host, [poll = std::move(poll), &hosted, &host, is_disk_full](TimePoint now) {
    Gateway& gateway = hosted.get_gateway();
    StatusReading reading =
        poll_exchange(now, poll, get_host_status(now, gateway, host), gateway.get_status_exchange());
    reading.status.has_successor = gateway.has_successor();
    reading.status.state_error = is_disk_full ? "its disk is full" : hosted.get_air_file().get_write_error();
    return reading;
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

}  // namespace

void check_gateway(const std::filesystem::path& configuration_file, const std::filesystem::path& running_file) {
  const GatewayFile file = load_gateway_file(configuration_file);
  const Credential credential = load_credential(file, configuration_file);
  WebSettings settings;
  if (file.http) settings = call_with_file_name(configuration_file, [&] { return load_web_settings(*file.http); });
  check_credentials(file, configuration_file, credential, settings.viewer_credential);
  if (!running_file.empty()) check_reload(load_gateway_file(running_file), file);
}

void run_gateway(const GatewayHostOptions& options) {
  block_signals({SIGHUP});  // ExecReload of viewcast-gateway.service waits for this.
  GatewayFile file = load_gateway_file(options.configuration_file);
  if (is_baseline(file.gateway.policy)) file.gateway.baseline_factory = options.load_baseline_factory(options);
  const Credential credential = load_credential(file, options.configuration_file);
  const std::unique_ptr<SecurityProvider> security = create_tls_security_provider(credential, make_serial_logger());
  UdpHost host({.listen_address = file.listen_address,
                .busy_turn_interval = kRelayTurnInterval,
                .dscp = file.dscp,
                .should_reply_from_dialed_address = true});
  file.gateway.receive_buffer_size = host.get_receive_buffer_size();
  block_signals({SIGTERM, SIGINT});
  ConfigFollower follower(options.configuration_file, file, host.get_local_address());
  follower.wait_for_changes(read_process_clock(), kFirstLookupTimeout);
  HostedGateway hosted(file, options.configuration_file, follower, *security, host);
  host.set_signal_handler(SIGHUP, [&follower](TimePoint /*now*/) { follower.request_reload(); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    host.set_signal_handler(signal_number, [&hosted](TimePoint now) { hosted.handle_stop_signal(now); });
  }
  hosted.write_log(read_process_clock(), fmt::format("{} listens on {}", format_identity(security->get_identity()),
                                                     format_socket_address(host.get_local_address())));
  for (const std::string& feature : host.get_missing_features()) hosted.write_log(read_process_clock(), feature);
  const std::filesystem::path state_directory =
      std::filesystem::absolute(get_state_path(file, options.configuration_file, "air")).parent_path();
  std::optional<GatewayWebService> web_service;
  if (file.http) {
    raise_descriptor_limit();
    call_with_file_name(options.configuration_file, [&] {
      web_service.emplace(
          load_web_settings(*file.http, GatewayBrowsers::kMaxConnectionCount), credential,
          GatewayThread{hosted.get_gateway(), *security, host},
          [&](StatusPoll poll) { return read_status(std::move(poll), hosted, host, state_directory); },
          [&](const HttpRequest& request) { return hosted.get_air_endpoint().handle_request(request); });
    });
    hosted.set_web_service(*web_service);
    hosted.write_log(read_process_clock(), "serves " + web_service->get_url());
  }
  follower.set_file_loader([&, serial = credential.get_serial()](const GatewayFile& new_file) {
    return reload_named_files(new_file, options.configuration_file, serial, web_service, hosted.get_gateway());
  });
  const TimeSourceReader time_source_reader(file.time, get_state_path(file, options.configuration_file, "time"),
                                            hosted.get_gateway(), host);
  host.run_endpoint(hosted);
  host.close_task_queue();
  hosted.write_log(read_process_clock(), "stopped");
  if (!options.statistics_file.empty()) write_statistics(options.statistics_file, hosted.get_gateway(), host);
}

}  // namespace viewcast
