#include <fmt/core.h>

#include <memory>

#include "core/base/error.h"
#include "daemon/monitoring/status_client.h"
#include "tools/cli/listener_options.h"

namespace viewcast {
namespace {

void send_air_command(const StatusQuery& query, const std::string& setting, const CLI::Option& camera_option) {
  HttpRequest request{.path = "/api/air/" + setting, .is_put = true};
  if (camera_option.count() > 0) {
    const auto text = camera_option.as<std::string>();
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
      throw InputError(fmt::format("--camera {:?}: expected the index of one camera", text));
    }
    request.path += fmt::format("/{}", text);
  }
  // However late the `on` arrives, it cannot end an `off` that was given after this moment.
  if (setting == "on") request.if_match = send_listener_request(query, {.path = "/api/air"}).entity_tag;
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
