#include "cli/client_options.h"

namespace viewcast {
namespace {

const CommandRegistration kRegistration([](CLI::App& application) {
  auto options = std::make_shared<testbed::ClientOptions>();
  CLI::App* command = application.add_subcommand("viewer", "Receive a view and record what arrives");
  add_client_options(*command, *options)->required();
  command->callback([options] { testbed::run_scenario_viewer(*options); });
});

}  // namespace
}  // namespace viewcast
