#include "daemon/gateway_host/air_endpoint.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "daemon/gateway_host/gateway_call.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

auto call_gateway(UdpHost& host, auto function) {
  auto result = call_on_gateway_thread(host, std::move(function));
  if (!result) throw std::runtime_error("the gateway's thread does not respond");
  return std::move(*result);
}

std::string describe_missing_confirmations(const AirConfirmation& confirmation, const std::string& write_error) {
  std::vector<std::string> clauses;
  if (!confirmation.is_stored) {
    clauses.push_back(fmt::format("NOT stored on its disk ({})", write_error.empty() ? "still writing" : write_error));
  }
  if (!confirmation.is_confirmed_by_peers() && confirmation.needs_every_gateway) {
    clauses.push_back(fmt::format(
        "NOT confirmed by gateway {} (stopped, unreachable, unable to store it, or older than 0.4.0), which may still "
        "send. Keep it powered off or stop the cameras and microphones; or start, reconnect or upgrade it, and repeat "
        "the command. If this gateway was revoked or replaced, give the command to its replacement",
        fmt::join(confirmation.unconfirmed_gateways, ", ")));
  } else if (!confirmation.is_confirmed_by_peers()) {
    clauses.push_back(
        fmt::format("NOT confirmed by gateway {} (stopped, unreachable or unable to store it), and {}",
                    fmt::join(confirmation.unconfirmed_gateways, ", "),
                    confirmation.unconfirmed_sites.empty()
                        ? "no other site is connected"
                        : fmt::format("not by site {}", fmt::join(confirmation.unconfirmed_sites, ", "))));
  }
  return fmt::format("applied at this gateway, but {}", fmt::join(clauses, "; "));
}

}  // namespace

AirEndpoint::AirEndpoint(Gateway& gateway, const AirFile& file, UdpHost& host)
    : gateway_(gateway), file_(file), host_(host), instance_id_(generate_seed()) {}

HttpResponse AirEndpoint::handle_request(const HttpRequest& request) {
  if (!request.is_put && request.path == "/api/air") {
    return call_gateway(host_, [this](TimePoint /*now*/) {
      if (!gateway_.has_successor()) return describe_state();
      return make_text_response(503, "a newer gateway has replaced this one, which does not know the air state");
    });
  }
  static const std::regex kCommandPattern("/api/air/(on|off)(?:/([0-9]{1,5}))?");
  std::smatch match;
  if (!request.is_put || request.has_query || !std::regex_match(request.path, match, kCommandPattern) ||
      (match[2].matched && std::stoi(match[2]) > UINT16_MAX)) {
    return make_text_response(
        400, "expected GET /api/air, PUT /api/air/on[/CAMERA] or PUT /api/air/off[/CAMERA], without a query");
  }
  Command command{.is_off_air = match[1] == "off",
                  .arrival_time = read_process_clock() - request.queue_delay,
                  .if_match = request.if_match};
  if (match[2].matched) command.camera_index = static_cast<uint16_t>(std::stoi(match[2]));
  if (!command.is_off_air && request.is_abandoned) {
    return make_text_response(408, "not applied: the client closed its side of the connection before the response");
  }
  return call_gateway(host_, [this, command](TimePoint now) { return start_command(now, command); });
}

HttpResponse AirEndpoint::start_command(TimePoint now, Command command) {
  command.is_camera_unknown =
      command.camera_index &&
      std::ranges::count(gateway_.get_status(now).cameras, *command.camera_index, &CameraStatus::camera_index) == 0;
  if (std::optional<HttpResponse> rejection = check_command(command)) return std::move(*rejection);
  const AirReceipt receipt = gateway_.get_air_switch().apply_command(now, command.is_off_air, command.camera_index);
  const auto poll_result = [this, command, receipt, timeout_time = now + kAirConfirmationTimeout](TimePoint time) {
    return poll_command(command, receipt, time >= timeout_time);
  };
  return {.poll_deferred_response = [this, poll_result] { return call_gateway(host_, poll_result); }};
}

std::optional<HttpResponse> AirEndpoint::check_command(const Command& command) {
  const AirSwitch& air_switch = gateway_.get_air_switch();
  // A camera without a pose is unknown until it connects, and the operator may want to hide it before that.
  if (command.is_camera_unknown && (!command.is_off_air || command.camera_index >= kMaxCamerasPerSite)) {
    return make_text_response(404, fmt::format("this site has no camera {}", command.camera_index.value_or(0)));
  }
  if (command.is_off_air) return std::nullopt;
  if (const Duration age = read_process_clock() - command.arrival_time; age >= kGatewayCallTimeout) {
    return make_text_response(408, fmt::format("not applied: the request waited {} ms for the gateway", age / 1ms));
  }
  if (!command.if_match.empty() && command.if_match != "*" && command.if_match != describe_state().entity_tag) {
    return make_text_response(412, "not applied: an `air off` or a restart came after the state was read");
  }
  if (air_switch.get_last_off_time() > command.arrival_time) {
    return make_text_response(409, "not applied: an `air off` came after this request");
  }
  return std::nullopt;
}

std::optional<HttpResponse> AirEndpoint::poll_command(const Command& command, const AirReceipt& receipt,
                                                      bool has_timed_out) {
  const AirSwitch& air_switch = gateway_.get_air_switch();
  const AirState& state = air_switch.get_state();
  const bool is_any_source_off_air = command.camera_index
                                         ? state.is_off_air(command.camera_index)
                                         : std::ranges::any_of(state.commands, &AirCommand::is_off_air);
  if (!command.is_off_air && is_any_source_off_air) {
    return make_text_response(409, "an `air off` that this gateway had not seen holds: " + format_air_state(state));
  }
  const AirConfirmation confirmation = air_switch.get_confirmation(receipt);
  if (confirmation.is_complete() && (has_timed_out || !confirmation.may_be_refused)) {
    HttpResponse response = describe_state();
    if (command.is_camera_unknown) response.body += "no camera with that index has connected yet; check the index\n";
    return response;
  }
  if (!has_timed_out) return std::nullopt;
  return make_text_response(503, describe_missing_confirmations(confirmation, file_.get_write_error()));
}

HttpResponse AirEndpoint::describe_state() {
  const AirSwitch& air_switch = gateway_.get_air_switch();
  HttpResponse response = make_text_response(200, format_air_state(air_switch.get_state()));
  if (air_switch.refuses_outside_viewers() && !air_switch.get_state().is_off_air(std::nullopt)) {
    response.body += fmt::format("{}\n", kIsolationNotice);
  }
  response.entity_tag =
      fmt::format(R"("{:x}.{:x}")", instance_id_, air_switch.get_last_off_time().time_since_epoch().count());
  if (air_switch.get_last_off_time() != kDistantPast) {
    response.last_off_age_ms = (read_process_clock() - air_switch.get_last_off_time()) / 1ms;
  }
  return response;
}

}  // namespace viewcast
