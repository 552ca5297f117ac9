#include <fmt/core.h>

#include <memory>

#include "daemon/monitoring/space_status.h"
#include "daemon/monitoring/status_client.h"
#include "tools/cli/listener_options.h"

namespace viewcast {
namespace {

void add_status_command(CLI::App& application) {
  struct Options {
    ListenerOptions listener;
    bool is_site_only = false;
    bool prints_json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = application.add_subcommand("status", "Show sites, links, viewers, drops and trees");
  add_listener_options(*command, options->listener);
  command->add_flag("--json", options->prints_json, "Print JSON");
  command->add_flag("--site-only", options->is_site_only, "Ask no other site, and answer at once");
  command->callback([options] {
    StatusQuery query = make_status_query(options->listener);
    query.is_site_only = options->is_site_only;
    const std::string json = fetch_status_json(query);
    fmt::print("{}", options->prints_json ? json : format_status_text(json));
  });
}

const CommandRegistration kRegistration(add_status_command);

}  // namespace
}  // namespace viewcast
