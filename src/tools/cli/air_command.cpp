#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <regex>

#include "core/base/error.h"
#include "daemon/monitoring/air_response.h"
#include "daemon/monitoring/status_client.h"
#include "tools/cli/listener_options.h"

namespace viewcast {
namespace {

// An `off` that reaches the gateway this soon after the start of an `on` is concurrent with it.
constexpr Duration kConcurrencyWindow = 100ms;

constexpr int kMissingSourcesExitCode = 3;

struct AirOptions {
  ListenerOptions listener;
  std::vector<std::string> absent_sources;
};

// Throws unless a gateway has answered. The result's entity tag is strong, even if a compressing proxy weakened it.
HttpResponse send_air_request(const StatusQuery& query, const HttpRequest& request) {
  HttpResponse response = send_listener_request(query, request, request.is_put ? kMissingSourcesStatusCode : 200);
  if (response.entity_tag.starts_with("W/")) response.entity_tag.erase(0, 2);
  if (!response.entity_tag.starts_with(kAirEntityTagPrefix)) {
    throw std::runtime_error(
        fmt::format("NOT confirmed: {} returned status {} without a gateway's ETag. Check the URL and any proxy in "
                    "front of the gateway",
                    query.url, response.status_code));
  }
  return response;
}

// However late an `on` with the returned tag arrives, it cannot end an `off` that was given after this call began.
std::string fetch_entity_tag(const StatusQuery& query) {
  const auto start_time = std::chrono::steady_clock::now();
  const HttpResponse response = send_air_request(query, {.path = "/api/air"});
  const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
  if (elapsed_time > kConcurrencyWindow && response.last_off_age_ms && *response.last_off_age_ms * 1ms < elapsed_time) {
    throw std::runtime_error(fmt::format("not applied: an `air off` came while this command waited {} ms for {}",
                                         elapsed_time / 1ms, query.url));
  }
  return response.entity_tag;
}

// state_line is a result of format_air_state, and `setting` is "on" or "off".
bool states_setting(std::string_view state_line, std::string_view setting, std::optional<int> camera_index) {
  const std::string site_state = fmt::format("the site is {} the air", setting);
  if (!camera_index) return state_line == site_state;
  const std::string camera_clause = fmt::format("; camera {} is ", *camera_index);
  const size_t offset = state_line.find(camera_clause);
  return offset == std::string_view::npos ? state_line.starts_with(site_state)
                                          : state_line.substr(offset + camera_clause.size()).starts_with(setting);
}

// Throws unless absent_sources covers every source that `message` names.
void check_missing_sources(std::string_view message, const std::vector<std::string>& absent_sources) {
  if (std::ranges::count(absent_sources, "all") > 0) return;
  if (!message.starts_with(kMissingSourcesPrefix)) {
    throw std::runtime_error(fmt::format("{}. If no source is running, pass --absent all", message));
  }
  std::string names(message.substr(0, message.find(". ")).substr(kMissingSourcesPrefix.size()));
  std::erase(names, ' ');
  const auto is_absent = [&](const std::string& name) { return std::ranges::count(absent_sources, name) > 0; };
  if (std::ranges::all_of(CLI::detail::split(names, ','), is_absent)) return;
  fmt::print(stderr, "viewcast: {}. If they are not running, pass --absent {}\n", message, names);
  throw CLI::RuntimeError(kMissingSourcesExitCode);
}

// Returns the query that states which of absent_sources are replaced gateway processes, or "" if none is.
std::string format_stopped_query(const std::vector<std::string>& absent_sources) {
  static const std::regex kProcessPattern(std::string(kPreviousGatewayPrefix) + "([0-9]{1,3})");
  std::string query;
  for (const std::string& name : absent_sources) {
    if (std::smatch match; std::regex_match(name, match, kProcessPattern))
      query += (query.empty() ? "?stopped=" : ",") + match.str(1);
  }
  return query;
}

void send_air_command(const AirOptions& options, const std::string& setting, const CLI::Option& camera_option) {
  HttpRequest request{.path = "/api/air/" + setting, .is_put = true};
  std::string camera_text;
  if (camera_option.count() > 0) {
    camera_text = camera_option.as<std::string>();
    if (camera_text.empty() || camera_text.find_first_not_of("0123456789") != std::string::npos) {
      throw InputError(fmt::format("--camera {:?}: expected the index of one camera", camera_text));
    }
    request.path += fmt::format("/{}", camera_text);
  }
  const StatusQuery query = make_status_query(options.listener);
  if (setting == "on") {
    request.if_match = fetch_entity_tag(query);
  } else {
    request.path += format_stopped_query(options.absent_sources);
  }
  const HttpResponse response = send_air_request(query, request);
  const std::string_view body = response.body;
  const bool is_partial = response.status_code == kMissingSourcesStatusCode;
  const std::string_view state = is_partial ? body.substr(body.find('\n') + 1) : body;
  const auto camera_index = camera_text.empty() ? std::nullopt : std::optional(std::stoi(camera_text));
  if (!states_setting(state.substr(0, state.find('\n')), setting, camera_index)) {
    throw std::runtime_error(fmt::format("NOT confirmed: the gateway reports {:?}", state.substr(0, 200)));
  }
  if (is_partial) check_missing_sources(body.substr(0, body.find('\n')), options.absent_sources);
  fmt::print("{}", state);
}

void add_air_command(CLI::App& application) {
  const auto options = std::make_shared<AirOptions>();
  CLI::App* air = application.add_subcommand("air", "Take the site or one camera off the air, or put it on the air");
  air->require_subcommand(1);
  CLI::App* show = air->add_subcommand("show", "Print what is on the air");
  add_listener_options(*show, options->listener);
  show->callback([options] {
    fmt::print("{}", send_air_request(make_status_query(options->listener), {.path = "/api/air"}).body);
  });
  for (const auto& [name, description] :
       {std::pair("off", "Keep frames, audio and data inside the site"), {"on", "Let other sites receive them"}}) {
    CLI::App* command = air->add_subcommand(name, description);
    add_listener_options(*command, options->listener);
    CLI::Option* camera =
        command->add_option("--camera")->description("Only the camera with this index")->type_name("INDEX");
    command
        ->add_option(
            "--absent", options->absent_sources,
            "Sources that are not running and need not confirm, such as camera-3,track-cues,previous-gateway-0, or all")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("SOURCES");
    command->callback([options, command, camera] { send_air_command(*options, command->get_name(), *camera); });
  }
}

const CommandRegistration kRegistration(add_air_command);

}  // namespace
}  // namespace viewcast
