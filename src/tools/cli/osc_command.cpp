// viewcast osc.
#include "tools/command_line/client_options.h"
#include "tools/osc_bridge/osc_bridge.h"

namespace viewcast {
namespace {

const CommandRegistration kRegistration([](CLI::App& application) {
  auto options = std::make_shared<osc::BridgeOptions>();
  CLI::App* command =
      application.add_subcommand("osc", "Carry OSC between sites as reliable cues, and control music and takes");
  command->option_defaults()->always_capture_default();
  command->add_option("--gateway", options->connection.gateway_addresses, kGatewayDescription)
      ->required()
      ->allow_extra_args(false)
      ->default_str("");
  CLI::Option* credential =
      command->add_option("--credential", options->connection.credential_path,
                          "The credential of the track SITE/cues, to publish what arrives at --listen");
  command
      ->add_option("--listen", options->listen_address,
                   "HOST:PORT or PORT, for OSC over UDP. Whoever reaches it can send cues")
      ->needs(credential);
  CLI::Option* viewer = command->add_option("--viewer-credential", options->viewer_credential_path,
                                            "A viewer's credential, to receive cues");
  CLI::Option* destinations =
      command
          ->add_option("--send-to", options->destinations, "HOST:PORT or PORT that gets the cues; repeat it for each")
          ->needs(viewer)
          ->default_str("");
  viewer->needs(destinations);
  command->add_flag("--echo", options->echoes_own_cues, "Also send this bridge's own cues to --send-to");
  command
      ->add_option("--delay-ms", options->delay_ms,
                   "Cues without a time are due at every site this long after their arrival")
      ->check(CLI::Range(0, 60'000));
  command->add_option("--kbps", options->kilobits_per_second, "The track's rate")->check(CLI::Range(8, 2000));
  command->add_option("--messages-per-second", options->messages_per_second, "The track's rate of cues")
      ->check(CLI::Range(1, 500));
  command->callback([options] { run_bridge(*options); });
});

}  // namespace
}  // namespace viewcast
