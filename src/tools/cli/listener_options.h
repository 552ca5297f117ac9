// How `viewcast air` and `viewcast status` find a gateway's HTTP listener.
#pragma once

#include "daemon/monitoring/status_client.h"
#include "tools/command_line/command.h"

namespace viewcast {

struct ListenerOptions {
  std::string url;
  std::filesystem::path gateway_file;
  std::filesystem::path token_file;
  std::filesystem::path authority_file;
};

void add_listener_options(CLI::App& command, ListenerOptions& options);
// Without a URL, the gateway's file supplies what the other options omit. Throws InputError if --gateway-file is
// unusable.
StatusQuery make_status_query(const ListenerOptions& options);

}  // namespace viewcast
