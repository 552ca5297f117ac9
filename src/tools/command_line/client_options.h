// The options that the commands of clients share.
#pragma once

#include "core/base/units.h"
#include "tools/command_line/command.h"
#include "viewcast/viewcast.h"

namespace viewcast {

inline constexpr const char* kGatewayDescription = "HOST:PORT of a gateway of the own site; repeat it for each";

// An option whose value is one of the keys of `choices`, in any letter case.
template <typename Choice>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Choice& choice,
                               const std::map<std::string, Choice>& choices, const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [&choice, choices](const std::string& key) { choice = choices.at(key); }, description)
      ->transform(CLI::IsMember(choices, CLI::ignore_case));
}

inline void add_connection_options(CLI::App& command, std::vector<std::string>& gateway_addresses,
                                   std::string& credential_file) {
  command.add_option("--gateway", gateway_addresses, kGatewayDescription)->required()->allow_extra_args(false);
  command.add_option("--credential", credential_file, "The client's credential file")->required();
}

// The values in `options` are the defaults.
inline void add_playout_options(CLI::App& command, viewcast_viewer_options& options) {
  add_choice_option(command, "--sync-scope", options.sync_scope,
                    {{"space", VIEWCAST_SYNC_SCOPE_SPACE},
                     {"site", VIEWCAST_SYNC_SCOPE_SITE},
                     {"independent", VIEWCAST_SYNC_SCOPE_INDEPENDENT}},
                    "Whether all frames of an instant are within 33 ms, or those of each site, or whether each site "
                    "has independent instants")
      ->default_str(options.sync_scope == VIEWCAST_SYNC_SCOPE_SITE ? "site" : "as the space is configured");
  command
      .add_option_function<int>(
          "--deadline-ms", [&options](int value) { options.deadline_us = from_milliseconds(value).count(); },
          "A shorter deadline than the space's, from capture to delivery")
      ->check(CLI::Range(1, 10'000));
}

inline CLI::Option* add_layer_utilities_option(CLI::App& command, std::vector<double>& utilities) {
  return command
      .add_option("--layer-utilities", utilities, "The value of each prefix of layers: rising, and ending with 1")
      ->expected(1, VIEWCAST_MAX_LAYER_COUNT)
      ->delimiter(',');
}

}  // namespace viewcast
