// Answers the requests of one connection. Only this module includes this file.
#pragma once

#include "platform/http/access_policy.h"
#include "platform/http/client_history.h"
#include "platform/http/connection_table.h"
#include "platform/http/server_socket.h"

namespace viewcast {

// What the connections of one event loop share.
struct ServerState {
  AccessPolicy policy;
  HttpApplication& application;
  ClientHistory& client_history;  // Of all loops.
  bool has_logged_unknown_client = false;
};

// The connection holds `slot` until it ends.
void serve_connection(std::shared_ptr<ServerSocket> socket, std::shared_ptr<ConnectionSlot> slot, ServerState& server);

}  // namespace viewcast
