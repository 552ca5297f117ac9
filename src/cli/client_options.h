// The options that `viewcast camera` and `viewcast viewer` share.
#pragma once

#include "cli/command.h"
#include "testbed/client_process.h"

namespace viewcast {

// An option whose value is one of the keys of `choices`, in any letter case.
template <typename Choice>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Choice& choice,
                               const std::map<std::string, Choice>& choices, const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [&choice, choices](const std::string& key) { choice = choices.at(key); }, description)
      ->transform(CLI::IsMember(choices, CLI::ignore_case));
}

// Returns the --scenario option, which selects the synthetic mode.
inline CLI::Option* add_client_options(CLI::App& command, testbed::ClientOptions& options) {
  command
      .add_option("--gateway", options.gateway_addresses, "HOST:PORT of a gateway of the own site; repeat it for each")
      ->required()
      ->allow_extra_args(false);
  command.add_option("--credential", options.credential_file, "The client's credential file")->required();
  CLI::Option* scenario =
      command.add_option("--scenario", options.scenario_file, "Play this client's part in a scenario file");
  scenario->needs(
      command.add_option("--history", options.history_file, "With --scenario: the history file to append to")
          ->needs(scenario));
  scenario->needs(
      command.add_option("--start-time-us", options.start_time_us, "With --scenario: time 0, on CLOCK_MONOTONIC")
          ->needs(scenario));
  return scenario;
}

}  // namespace viewcast
