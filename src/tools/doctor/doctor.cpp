#include "tools/doctor/doctor.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <thread>

#include "core/base/error.h"
#include "daemon/gateway_host/credential_check.h"
#include "daemon/gateway_host/revocation_file.h"
#include "daemon/gateway_web/web_settings.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/private_file.h"
#include "platform/security/tls_security_provider.h"
#include "tools/doctor/assessments.h"
#include "tools/doctor/running_gateway.h"

namespace viewcast {
namespace {

// Runs a PathProbe on its own socket until it is finished.
class ProbeRunner final : public Endpoint {
 public:
  ProbeRunner(const SocketAddress& local_address, std::span<const SocketAddress> addresses, SecurityProvider& security,
              CredentialSerial own_serial = CredentialSerial::kNone)
      : host_({.listen_address = local_address}), probe_(addresses, security, host_, generate_seed(), own_serial) {
    host_.run_endpoint(*this);
  }
  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    probe_.receive_datagram(now, source, datagram);
  }
  TimePoint advance(TimePoint now) override {
    const TimePoint next_time = probe_.advance(now);
    if (probe_.is_finished()) host_.request_stop();
    return next_time;
  }
  [[nodiscard]] const PathProbe& get_probe() const { return probe_; }

 private:
  UdpHost host_;
  PathProbe probe_;
};

Finding check_clock() {
  constexpr int kReadCount = 1000;
  constexpr int kRoundCount = 100;
  Duration fastest_round = Duration::max();
  Duration wakeup_delay{};
  for (int round = 0; round < kRoundCount; ++round) {
    const TimePoint start_time = read_process_clock();
    TimePoint end_time = start_time;
    for (int count = 0; count < kReadCount; ++count) end_time = read_process_clock();
    fastest_round = std::min(fastest_round, end_time - start_time);
    std::this_thread::sleep_for(1ms);
    wakeup_delay = std::max(wakeup_delay, read_process_clock() - end_time - 1ms);
  }
  return assess_clock(to_seconds(fastest_round) * 1e9 / kReadCount, wakeup_delay);
}

void check_socket_buffers(std::vector<Finding>& findings) {
  for (const std::string name : {"rmem_max", "wmem_max"}) {
    size_t size = 0;
    // The files are absent in the network namespaces of older kernels.
    if (std::ifstream("/proc/sys/net/core/" + name) >> size)
      findings.push_back(assess_socket_buffer("net.core." + name, size));
  }
}

// Loads into `security` the list that the gateway would load at its start.
Finding check_revocations(const GatewayFile& file, const std::filesystem::path& file_path, SecurityProvider& security,
                          CredentialSerial own_serial) {
  const std::string remedy = fmt::format(
      "copy revocations.crl from the space's directory, as a binary file, to the directory of {}", file_path.string());
  try {
    const RevocationFile revocation_file(file, file_path, security);
  } catch (const InputError& error) {
    return {FindingLevel::kError, "revocations", error.what(), remedy};
  }
  if (security.get_revocation_version() == 0) {
    if (!file.revocation_file.empty()) {
      return {FindingLevel::kError, "revocations", file.revocation_file.string() + " is missing or inaccessible",
              remedy};
    }
    return {FindingLevel::kWarning, "revocations", "no valid revocation list was found", remedy};
  }
  if (security.is_revoked({security.get_identity(), own_serial})) {
    return {FindingLevel::kError, "revocations", "this gateway's credential is revoked",
            "issue a new one with: viewcast credential issue"};
  }
  const std::vector<RevocationList>& lists = security.get_revocations().get_lists();
  if (lists.size() > 1) return {FindingLevel::kWarning, "revocations", format_divergence(security), kDivergenceRemedy};
  return {FindingLevel::kOk, "revocations", fmt::format("the list has version {}", lists[0].version)};
}

// A running gateway holds its listen address, unless gateway.listen has changed since its start.
bool is_gateway_stopped(const GatewayFile& file) {
  try {
    const UdpHost host({.listen_address = file.listen_address});
    return true;
  } catch (const InputError&) {
    return false;
  }
}

std::optional<Finding> find_http_bind_problem(const GatewayFile& file, const HttpConfig& http) {
  try {
    if (is_gateway_stopped(file)) check_http_address(http.listen_address);
    return std::nullopt;
  } catch (const InputError& error) {
    if (is_own_http_listener(file)) {
      return Finding{FindingLevel::kWarning, "running gateway", "it does not use this file's gateway.listen",
                     "restart the gateway to apply the new address"};
    }
    return Finding{FindingLevel::kError, "http", error.what(),
                   "unless this gateway still runs with earlier settings, set http.listen to a free port on an address "
                   "of this machine"};
  }
}

Finding check_http(const GatewayFile& file, const HttpConfig& http, const std::filesystem::path& file_path,
                   const Credential& credential) {
  try {
    const WebSettings settings = load_web_settings(http);
    if (settings.viewer_credential) check_credentials(file, file_path, credential, settings.viewer_credential);
    check_certificate_dates(*settings.server_config);
    if (const std::optional<Finding> problem = find_http_bind_problem(file, http)) return *problem;
    return {FindingLevel::kOk, "http", "the settings and their files are valid"};
  } catch (const InputError& error) {
    return {FindingLevel::kError, "http", error.what(), "correct the [http] table or the file that it names"};
  }
}

// Creates no directory, which would belong to the user of this command.
Finding check_state_directory(const std::filesystem::path& directory) {
  std::filesystem::path existing_directory = directory;
  std::error_code error;
  while (!std::filesystem::exists(existing_directory, error) && !error)
    existing_directory = existing_directory.parent_path();
  const std::filesystem::path probe_path = existing_directory / fmt::format(".viewcast-doctor-{:x}", generate_seed());
  try {
    write_private_file(probe_path, "probe");
    std::filesystem::remove(probe_path, error);
    return {FindingLevel::kOk, "state directory", directory.string() + " is writable"};
  } catch (const InputError& write_error) {
    return {FindingLevel::kError, "state directory", write_error.what(),
            "the air state and revocations cannot be stored: set gateway.state_directory to a writable directory"};
  }
}

std::vector<Finding> check_listen_address(const GatewayFile& file, SecurityProvider& security) {
  const std::string address_text = format_socket_address(file.listen_address);
  try {
    const UdpHost host({.listen_address = file.listen_address});
    return {{FindingLevel::kOk, "listen address", address_text + " is free"}};
  } catch (const InputError& error) {
    std::vector addresses{file.listen_address};
    // Linux delivers a datagram for the wildcard address to loopback, which may have no IPv6 address.
    if (is_wildcard_address(file.listen_address))
      addresses.insert(addresses.begin(), SocketAddress::from_ipv4(0x7F000001, file.listen_address.port));
    for (const SocketAddress& address : addresses) {
      const ProbeRunner runner({}, {&address, 1}, security);
      const PathReport& report = runner.get_probe().get_report(address);
      if (report.other_protocol) {
        return {{FindingLevel::kError, "listen address",
                 fmt::format("another release, with protocol version {}, is running on {}",
                             report.other_protocol->max_version, address_text),
                 "restart the gateway, so that it runs the installed release"}};
      }
      if (!report.credential || report.credential->identity != security.get_identity()) continue;
      std::vector<Finding> findings = check_running_gateway(file);
      findings.insert(findings.begin(),
                      {FindingLevel::kOk, "listen address", "this gateway is running on " + address_text});
      return findings;
    }
    return {{FindingLevel::kError, "listen address", error.what(),
             "set gateway.listen to a free port on an address of this machine"}};
  }
}

// The address to which the gateway's socket is bound: the wildcard [::] becomes 0.0.0.0 on a machine without IPv6.
SocketAddress check_socket(const GatewayFile& file, std::vector<Finding>& findings) {
  try {
    const UdpHost host({.listen_address = {.ip = file.listen_address.ip},
                        .dscp = file.dscp,
                        .should_reply_from_dialed_address = true});
    for (const std::string& feature : host.get_missing_features()) {
      findings.push_back({FindingLevel::kWarning, "socket", feature,
                          "use Linux 5.0 or later, outside any sandbox that filters socket options"});
    }
    return {.ip = host.get_local_address().ip, .port = file.listen_address.port};
  } catch (const InputError&) {
    return {};  // check_listen_address reports this.
  }
}

void resolve_names(const GatewayFile& file, AddressTracker& tracker) {
  constexpr Duration kLookupTimeout = 10s;
  const std::vector<std::string> texts = list_address_texts(file.addresses);
  const auto is_pending = [&](const std::string& text) { return tracker.get_resolution(text) == Resolution{}; };
  const TimePoint start_time = read_process_clock();
  tracker.set_texts(texts);
  while (std::ranges::any_of(texts, is_pending) && read_process_clock() < start_time + kLookupTimeout) {
    tracker.wait_for_lookups(100ms);
    tracker.poll_changes(start_time);
  }
}

std::vector<SocketAddress> check_address(const std::string& text, const AddressTracker& tracker,
                                         const SocketAddress& local_address, std::vector<Finding>& findings) {
  ReachableAddresses result = select_reachable_addresses(text, tracker, local_address);
  if (!result.problem.empty()) {
    findings.push_back({FindingLevel::kError, "addresses", result.problem, result.remedy});
  } else if (result.addresses.empty()) {
    findings.push_back({FindingLevel::kError, "addresses", fmt::format(R"(address "{}": the lookup timed out)", text),
                        "check the name servers in /etc/resolv.conf"});
  }
  return std::move(result.addresses);
}

// Probes from the gateway's own IP address, so that it meets the same routes and address families.
void check_paths(const GatewayFile& file, const NameResolver& resolver, SecurityProvider& security,
                 CredentialSerial own_serial, std::vector<Finding>& findings) {
  const SocketAddress local_address = check_socket(file, findings);
  AddressTracker tracker(resolver);
  resolve_names(file, tracker);
  for (const std::string& text : file.addresses.public_addresses) check_address(text, tracker, local_address, findings);
  std::vector<ProbeTarget> targets;
  std::vector<SocketAddress> addresses;
  for (const ProbeTarget& target : list_probe_targets(file)) {
    for (const SocketAddress& address : check_address(target.text, tracker, local_address, findings)) {
      targets.emplace_back(target).address = addresses.emplace_back(address);
    }
  }
  const ProbeRunner runner({.ip = local_address.ip}, addresses, security, own_serial);
  std::set<std::string> answering_texts;
  for (const ProbeTarget& target : targets) {
    if (runner.get_probe().get_report(target.address).credential) answering_texts.insert(target.text);
  }
  for (const ProbeTarget& target : targets) {
    const PathReport& report = runner.get_probe().get_report(target.address);
    Finding& finding = findings.emplace_back(assess_path(target, report, security, file.gateway.deadline));
    // One working address of a name is enough.
    if (!report.round_trip_time && answering_texts.contains(target.text)) finding.severity = FindingLevel::kWarning;
  }
}

void check_network(const GatewayFile& file, const std::filesystem::path& file_path, const NameResolver& resolver,
                   std::vector<Finding>& findings) {
  const Credential credential = Credential::load_file(file.credential_file);
  const std::unique_ptr<SecurityProvider> security = create_tls_security_provider(credential);
  findings.push_back(assess_identity(credential.get_identity(), file));
  findings.push_back(check_revocations(file, file_path, *security, credential.get_serial()));
  if (file.http) findings.push_back(check_http(file, *file.http, file_path, credential));
  std::ranges::move(check_listen_address(file, *security), std::back_inserter(findings));
  check_paths(file, resolver, *security, credential.get_serial(), findings);
}

}  // namespace

std::vector<Finding> diagnose_gateway(const std::filesystem::path& configuration_path, const NameResolver& resolver,
                                      const ServicePaths& service) {
  std::vector<Finding> findings;
  std::string subject = "configuration";
  try {
    GatewayFile file = load_gateway_file(configuration_path);
    // systemd sets STATE_DIRECTORY for the service, but not for this command.
    if (std::error_code error; file.state_directory.empty() && secure_getenv("STATE_DIRECTORY") == nullptr &&
                               std::filesystem::equivalent(configuration_path, service.configuration_file, error) &&
                               std::filesystem::exists(service.state_directory, error)) {
      file.state_directory = service.state_directory;
    }
    findings.push_back({FindingLevel::kOk, subject, configuration_path.string() + " is valid"});
    findings.push_back(assess_layout(file.gateway.layout));
    findings.push_back(assess_time_reference(TimeSource(file.time).take_reading()));
    findings.push_back(
        check_state_directory(std::filesystem::absolute(get_state_path(file, configuration_path, "")).parent_path()));
    subject = "credential";
    check_network(file, configuration_path, resolver, findings);
  } catch (const InputError& error) {
    findings.push_back(
        {FindingLevel::kError, subject, error.what(), "correct this, then run the check again to test the network"});
  }
  check_socket_buffers(findings);
  findings.push_back(check_clock());
  return findings;
}

std::string format_finding(const Finding& finding) {
  constexpr std::array kLabels = {"ok", "warning", "error"};
  std::string text = fmt::format("{:8} {}: {}\n", kLabels.at(static_cast<size_t>(finding.severity)), finding.subject,
                                 finding.observation);
  if (!finding.remedy.empty()) text += fmt::format("{:8} -> {}\n", "", finding.remedy);
  return text;
}

}  // namespace viewcast
