#include <fmt/core.h>

#include <memory>

#include "core/base/error.h"
#include "daemon/monitoring/status_client.h"
#include "tools/cli/listener_options.h"

namespace viewcast {
namespace {

// An `off` that reaches the gateway this soon after the start of an `on` is concurrent with it.
constexpr Duration kConcurrencyWindow = 100ms;

// However late an `on` with the returned tag arrives, it cannot end an `off` that was given after this call began.
std::string fetch_entity_tag(const StatusQuery& query) {
  const auto start_time = std::chrono::steady_clock::now();
  const HttpResponse response = send_listener_request(query, {.path = "/api/air"});
  const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
  if (elapsed_time > kConcurrencyWindow && response.last_off_age_ms && *response.last_off_age_ms * 1ms < elapsed_time) {
    throw std::runtime_error(fmt::format("not applied: an `air off` came while this command waited {} ms for {}",
                                         elapsed_time / 1ms, query.url));
  }
  return response.entity_tag;
}

void send_air_command(const StatusQuery& query, const std::string& setting, const CLI::Option& camera_option) {
  HttpRequest request{.path = "/api/air/" + setting, .is_put = true};
  if (camera_option.count() > 0) {
    const auto text = camera_option.as<std::string>();
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
      throw InputError(fmt::format("--camera {:?}: expected the index of one camera", text));
    }
    request.path += fmt::format("/{}", text);
  }
  if (setting == "on") request.if_match = fetch_entity_tag(query);
  fmt::print("{}", send_listener_request(query, request).body);
}

void add_air_command(CLI::App& application) {
  const auto query = std::make_shared<StatusQuery>();
  CLI::App* air = application.add_subcommand("air", "Take the site or one camera off the air, or put it on the air");
  air->require_subcommand(1);
  CLI::App* show = air->add_subcommand("show", "Print what is on the air");
  add_listener_options(*show, *query);
  show->callback([query] { fmt::print("{}", fetch_listener_response(*query, "/api/air")); });
  for (const auto& [name, description] :
       {std::pair("off", "Keep frames, audio and data inside the site"), {"on", "Let other sites receive them"}}) {
    CLI::App* command = air->add_subcommand(name, description);
    add_listener_options(*command, *query);
    CLI::Option* camera =
        command->add_option("--camera")->description("Only the camera with this index")->type_name("INDEX");
    command->callback([query, command, camera] { send_air_command(*query, command->get_name(), *camera); });
  }
}

const CommandRegistration kRegistration(add_air_command);

}  // namespace
}  // namespace viewcast
