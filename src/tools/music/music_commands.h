// The main loop of `viewcast music serve`, and the client that the other subcommands of `viewcast music` use.
#pragma once

#include <filesystem>
#include <optional>

#include "tools/osc/osc_packet.h"
#include "viewcast/tracks.hpp"

namespace viewcast::music {

inline constexpr const char* kDefaultPlayerAddress = "127.0.0.1:7410";

struct ServeOptions {
  ConnectionOptions connection;
  std::string viewer_credential_path;  // Without it, commands of pages and bridges do not arrive.
  std::vector<std::filesystem::path> paths;
  std::string listen_address = kDefaultPlayerAddress;
  int kilobits_per_second = 96;
  std::optional<int> lead_ms;
};

// Returns only by an exception. A stop signal ends the process once the state is stored.
void serve_music(const ServeOptions& options);

// Returns the player's description of its state. Throws InputError if it refuses the command.
std::string send_command(const std::string& player_address, std::string_view name,
                         const std::vector<osc::Argument>& arguments, std::optional<Duration> space_time);

}  // namespace viewcast::music
