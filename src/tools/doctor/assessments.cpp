#include "tools/doctor/assessments.h"

#include <fmt/core.h>

#include "core/wire/time_reference.h"
#include "daemon/config/layout_check.h"
#include "platform/runtime/address_text.h"
#include "platform/security/credential.h"

namespace viewcast {
namespace {

constexpr size_t kMinimumMtu = 1280;
constexpr double kMaxClockReadTimeNs = 500;
constexpr Duration kMaxWakeupDelay = 10ms;
constexpr Duration kMaxSiteRoundTripTime = 10ms;
// Two errors of this size fill the 33 ms window.
constexpr Duration kMaxTriggeredReferenceError = 16ms;

bool is_expected_gateway(const Identity& identity, std::string_view site_name, std::optional<uint16_t> index) {
  return identity.role == Role::kGateway && (site_name.empty() || identity.get_site_id() == make_site_id(site_name)) &&
         index.value_or(identity.index) == identity.index;
}

}  // namespace

std::vector<ProbeTarget> list_probe_targets(const GatewayFile& file) {
  std::vector<ProbeTarget> targets;
  for (size_t index = 0; index < file.addresses.site_gateways.size(); ++index) {
    if (index == file.gateway.gateway_index) continue;
    targets.push_back(
        {file.addresses.site_gateways[index], file.gateway.layout.site_name, static_cast<uint16_t>(index)});
  }
  for (const AddressTexts::Peer& peer : file.addresses.peers) {
    for (const std::string& text : peer.addresses) targets.push_back({text, peer.site_name});
  }
  return targets;
}

Finding assess_layout(const SiteLayout& layout) {
  if (const auto problem = find_layout_problem(layout)) {
    return {FindingLevel::kWarning, "cameras", problem->description, problem->remedy};
  }
  return {FindingLevel::kOk, "cameras",
          fmt::format("{} with a pose, and none misses the stage", layout.cameras.size())};
}

Finding assess_identity(const Identity& identity, const GatewayFile& file) {
  const GatewayConfig& config = file.gateway;
  const std::string observation = fmt::format("{} is for {}", file.credential_file.string(), format_identity(identity));
  if (is_expected_gateway(identity, config.layout.site_name, config.gateway_index)) {
    return {FindingLevel::kOk, "credential", observation};
  }
  return {FindingLevel::kError, "credential", observation,
          fmt::format("use the credential of gateway {}/{}, or correct site.name and gateway.index",
                      config.layout.site_name, config.gateway_index)};
}

Finding assess_path(const ProbeTarget& target, const PathReport& report, const SecurityProvider& security,
                    Duration deadline) {
  const std::string address_text = format_socket_address(target.address);
  const std::string subject = "path to " + target.text + (target.text == address_text ? "" : " at " + address_text);
  if (report.other_protocol) {
    return {FindingLevel::kError, subject,
            format_version_mismatch({.address = target.address, .remote = *report.other_protocol}),
            "install the same release on both gateways"};
  }
  if (!report.round_trip_time) {
    return {FindingLevel::kError, subject, "no answer",
            fmt::format("start that gateway, and open or forward UDP port {} in its firewall; a gateway of release "
                        "0.1.0 does not answer",
                        target.address.port)};
  }
  if (report.is_own_credential_revoked) {
    return {FindingLevel::kError, subject, "that gateway refuses this gateway's credential, which is revoked",
            "install a new bundle, or issue a new credential with: viewcast credential issue"};
  }
  if (!report.credential) {
    return {FindingLevel::kError, subject, "the credential there is not from this space's authority",
            "issue the credentials of both gateways from one space directory"};
  }
  const Identity& identity = report.credential->identity;
  const std::string observation =
      fmt::format("{}, round trip {:.1f} ms, MTU at least {} bytes", format_identity(identity),
                  to_milliseconds(*report.round_trip_time), report.mtu);
  const auto report_problem = [&](FindingLevel severity, std::string remedy) {
    return Finding{severity, subject, observation, std::move(remedy)};
  };
  if (security.is_revoked(*report.credential)) {
    return report_problem(FindingLevel::kError, "its credential is revoked: give it a new one, or remove the address");
  }
  if (!is_expected_gateway(identity, target.site_name, target.index)) {
    return report_problem(FindingLevel::kError,
                          "the file expects another gateway there: correct the address or the name");
  }
  if (report.mtu < kMinimumMtu) {
    return report_problem(FindingLevel::kError,
                          fmt::format("raise the MTU of the tunnel or link to {} or more", kMinimumMtu));
  }
  if (*report.round_trip_time / 2 >= deadline) {
    return report_problem(FindingLevel::kWarning, "no frame can arrive in time on this path: raise space.deadline_ms");
  }
  if (target.index && *report.round_trip_time > kMaxSiteRoundTripTime) {
    return report_problem(FindingLevel::kWarning,
                          "failover needs a fast path: put the site's gateways on one wired network");
  }
  return {FindingLevel::kOk, subject, observation};
}

Finding assess_socket_buffer(std::string_view sysctl_name, size_t size) {
  const std::string observation = fmt::format("{} is {} bytes", sysctl_name, size);
  if (size >= kRecommendedSocketBufferSize) return {FindingLevel::kOk, "socket buffers", observation};
  return {FindingLevel::kWarning, "socket buffers", observation,
          fmt::format("a larger buffer lowers latency and survives longer stalls: sysctl -w {}={}", sysctl_name,
                      kRecommendedSocketBufferSize)};
}

Finding assess_clock(double read_time_ns, Duration wakeup_delay) {
  const std::string observation = fmt::format("a read takes {:.0f} ns, timers fire up to {:.2f} ms late", read_time_ns,
                                              to_milliseconds(wakeup_delay));
  if (read_time_ns > kMaxClockReadTimeNs) {
    return {FindingLevel::kWarning, "clock", observation,
            "select tsc or kvm-clock in /sys/devices/system/clocksource/clocksource0/current_clocksource"};
  }
  if (wakeup_delay > kMaxWakeupDelay) {
    return {FindingLevel::kWarning, "clock", observation,
            "move other work off this machine, or give the gateway its own core"};
  }
  return {FindingLevel::kOk, "clock", observation};
}

Finding assess_time_reference(const TimeSourceResult& result) {
  Finding finding{FindingLevel::kWarning, "time reference"};
  const std::string needs = fmt::format(
      "studios appear together if each is within {} ms with triggered cameras, or {} ms with free-running rigs",
      kMaxTriggeredReferenceError / 1ms, kMaxPreciseReferenceError / 1ms);
  if (!result.reading) {
    finding.observation =
        result.problem + "; viewers get one distant studio at a time, and only if its round trip fits the deadline";
    finding.remedy = "run chronyd, or set time.wall_clock_error_ms if PTP or GPS sets the clock: " + needs;
    return finding;
  }
  const Duration error = result.reading->error;
  finding.observation =
      fmt::format("within {:.2f} ms of UTC, which verifies the deadline and the 33 ms window", to_milliseconds(error));
  if (error <= kMaxPreciseReferenceError) {
    finding.severity = FindingLevel::kOk;
    return finding;
  }
  finding.observation += error <= kMaxTriggeredReferenceError ? ", but may refuse free-running rigs of other studios"
                                                              : ", but shows one studio at a time";
  finding.remedy =
      "set sync_scope = site, or poll a nearer NTP server more often (maxpoll 4), or use a GPS receiver or PTP: " +
      needs;
  return finding;
}

}  // namespace viewcast
