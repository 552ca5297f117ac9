#include "daemon/gateway_host/air_endpoint.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "core/base/xxhash.h"
#include "daemon/gateway_host/gateway_call.h"
#include "daemon/monitoring/air_response.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

auto call_gateway(UdpHost& host, auto function) {
  auto result = call_on_gateway_thread(host, std::move(function));
  if (!result) throw std::runtime_error("the gateway's thread does not respond");
  return std::move(*result);
}

std::string describe_missing_gateways(const AirConfirmation& confirmation, bool is_off_air) {
  return fmt::format(
      "applied at this gateway, but NOT confirmed by gateway {} (stopped, unreachable or unable to store it), {}",
      fmt::join(confirmation.unconfirmed_gateways, ", "),
      is_off_air ? "which may still send. Keep it powered off or stop the cameras and microphones; or start or "
                   "reconnect it, and repeat the command"
                 : "and by no source that could pass it on");
}

std::string describe_missing_sources(const AirConfirmation& confirmation, bool is_off_air) {
  std::vector<std::string> names = confirmation.unconfirmed_sources;
  std::string advice = "A gateway is unreachable, so those sources may still be off the air";
  if (is_off_air) {
    for (const uint16_t index : confirmation.replaced_indexes)
      names.push_back(fmt::format("{}{}", kPreviousGatewayPrefix, index));
    advice =
        confirmation.replaced_indexes.empty()
            ? "Every gateway that this one knows is off the air. Check that those sources are stopped, because they "
              "have not learned of the command"
            : fmt::format(
                  "Gateway {} has changed its address, and its previous process may still send. Stop that process, "
                  "and state that once with `viewcast air off --absent {}`",
                  fmt::join(confirmation.replaced_indexes, ", "),
                  fmt::join(std::span(names).last(confirmation.replaced_indexes.size()), ","));
  }
  return fmt::format("{}{}. {}", kMissingSourcesPrefix, fmt::join(names, ", "), advice);
}

// Returns the indexes of "stopped=0,2", or nothing for any other query.
std::optional<std::vector<uint16_t>> parse_stopped_query(const std::string& query) {
  static const std::regex kQueryPattern("stopped=[0-9]{1,3}(,[0-9]{1,3}){0,31}");
  static const std::regex kIndexPattern("[0-9]+");
  if (!std::regex_match(query, kQueryPattern)) return std::nullopt;
  std::vector<uint16_t> indexes;
  for (std::sregex_iterator match(query.begin(), query.end(), kIndexPattern); match != std::sregex_iterator(); ++match)
    indexes.push_back(static_cast<uint16_t>(std::stoi(match->str())));
  return indexes;
}

// It is the same at every gateway that has the same commands.
std::string format_entity_tag(const AirHistory& history) {
  const ByteVector bytes = encode_message(AirReport{.history = history});
  return fmt::format("{}{:016x}\"", kAirEntityTagPrefix, XXH64(bytes.data(), bytes.size(), 0));
}

// The strong comparison of RFC 9110, section 13.1.1. `condition` is empty, "*", or a list of entity tags.
bool is_precondition_met(std::string_view condition, std::string_view entity_tag) {
  if (condition.empty() || condition == "*") return true;
  for (size_t index = 0; (index = condition.find(entity_tag, index)) != std::string_view::npos; ++index) {
    if (!condition.substr(0, index).ends_with("W/")) return true;
  }
  return false;
}

// Whether an `on` for camera_index has anything left to do.
bool is_any_source_off_air(const AirState& state, std::optional<uint16_t> camera_index) {
  return camera_index ? state.is_off_air(camera_index) : std::ranges::any_of(state.commands, &AirCommand::is_off_air);
}

}  // namespace

AirEndpoint::AirEndpoint(Gateway& gateway, const AirFile& file, UdpHost& host)
    : gateway_(gateway), file_(file), host_(host) {}

HttpResponse AirEndpoint::handle_request(const HttpRequest& request) {
  if (!request.is_put && request.path == "/api/air") {
    return call_gateway(host_, [this](TimePoint /*now*/) {
      if (!gateway_.has_successor()) return describe_state();
      return make_text_response(503, "a newer gateway has replaced this one, which does not know the air state");
    });
  }
  static const std::regex kCommandPattern("/api/air/(on|off)(?:/([0-9]{1,5}))?");
  std::smatch match;
  const auto stopped_indexes = request.query ? parse_stopped_query(*request.query) : std::vector<uint16_t>();
  if (!request.is_put || !stopped_indexes || !std::regex_match(request.path, match, kCommandPattern) ||
      (request.query && match[1] == "on") || (match[2].matched && std::stoi(match[2]) > UINT16_MAX)) {
    return make_text_response(
        400, "expected GET /api/air, PUT /api/air/on[/CAMERA] or PUT /api/air/off[/CAMERA][?stopped=GATEWAY,...]");
  }
  Command command{.is_off_air = match[1] == "off",
                  .arrival_time = read_process_clock() - request.queue_delay,
                  .if_match = request.if_match,
                  .stopped_indexes = *stopped_indexes};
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
  for (const uint16_t index : command.stopped_indexes) gateway_.mark_previous_processes_stopped(index);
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
  if (!is_precondition_met(command.if_match, describe_state().entity_tag)) {
    return make_text_response(412, "not applied: the air state has changed since it was read");
  }
  if (air_switch.get_replica().get_last_off_time() > command.arrival_time) {
    return make_text_response(409, "not applied: an `air off` came after this request");
  }
  return std::nullopt;
}

std::optional<HttpResponse> AirEndpoint::poll_command(const Command& command, const AirReceipt& receipt,
                                                      bool has_timed_out) {
  const AirSwitch& air_switch = gateway_.get_air_switch();
  const AirState& state = air_switch.get_state();
  if (!command.is_off_air && is_any_source_off_air(state, command.camera_index)) {
    return make_text_response(409, "an `air off` that this gateway had not seen holds: " + format_air_state(state));
  }
  const AirConfirmation confirmation = air_switch.get_confirmation(receipt);
  const AirOutcome outcome = judge_confirmation(confirmation, command.is_off_air);
  // A starting gateway's peers may yet report a replaced process.
  const bool awaits_peers = command.is_off_air && air_switch.get_phase() == ProcessPhase::kStarting;
  if (!has_timed_out && (outcome != AirOutcome::kConfirmed || confirmation.pending_source_count > 0 || awaits_peers))
    return std::nullopt;
  if (gateway_.has_successor()) {
    return make_text_response(503,
                              "NOT confirmed: a newer gateway has replaced this one. Give the command to that one");
  }
  switch (outcome) {
    case AirOutcome::kNotStored:
      return make_text_response(
          503, fmt::format("applied at this gateway, but NOT stored on its disk ({})",
                           file_.get_write_error().empty() ? "still writing" : file_.get_write_error()));
    case AirOutcome::kGatewaysMissing:
      return make_text_response(503, describe_missing_gateways(confirmation, command.is_off_air));
    case AirOutcome::kNoSource:
      return describe_partial_confirmation(
          "applied, but NOT confirmed: no camera or track is connected to this gateway, which "
          "reaches no other site. If a second process with its index runs, give the command to that one too");
    case AirOutcome::kSourcesMissing:
      return describe_partial_confirmation(describe_missing_sources(confirmation, command.is_off_air));
    case AirOutcome::kConfirmed:
      break;
  }
  // A camera that has never connected is hidden too, but the operator has more likely mistaken the index.
  if (const std::set<uint16_t> indexes = air_switch.list_known_cameras();
      command.is_off_air && command.camera_index && !indexes.contains(*command.camera_index)) {
    return describe_partial_confirmation(
        fmt::format("{}{}. This gateway knows {}, so check the index", kMissingSourcesPrefix,
                    format_camera_source(*command.camera_index),
                    indexes.empty() ? "no camera" : fmt::format("only camera {}", fmt::join(indexes, ", "))));
  }
  return describe_state();
}

HttpResponse AirEndpoint::describe_state() {
  const AirReplica& air = gateway_.get_air_switch().get_replica();
  HttpResponse response = make_text_response(200, format_air_state(air.get_state()));
  if (air.get_status(std::nullopt) == AirStatus::kOffSinceStart)
    response.body += fmt::format("{}\n", kOffSinceStartNotice);
  response.entity_tag = format_entity_tag(air.get_history());
  if (air.get_last_off_time() != kDistantPast) {
    response.last_off_age_ms = (read_process_clock() - air.get_last_off_time()) / 1ms;
  }
  return response;
}

HttpResponse AirEndpoint::describe_partial_confirmation(const std::string& first_line) {
  HttpResponse response = describe_state();
  response.status_code = kMissingSourcesStatusCode;
  response.body = fmt::format("{}\n{}", first_line, response.body);
  return response;
}

}  // namespace viewcast
