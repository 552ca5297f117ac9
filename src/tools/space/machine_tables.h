// Reads the parts of a space file that describe another machine, a gateway's or an edge's. Each throws InputError.
#pragma once

#include "daemon/config/config_tables.h"

namespace viewcast {

inline constexpr size_t kMaxNamedClientCount = 1000;  // Of one site and role.

// Leaves paths as they are written, and accepts only numeric addresses.
FileContext make_machine_context();
HttpConfig read_machine_http(const TomlField& table);
// One for each of dialed_addresses: from the table's key "listen", or else the wildcard address with the same port.
std::vector<SocketAddress> read_listen_addresses(const TomlField& table,
                                                 const std::vector<std::string>& dialed_addresses);

}  // namespace viewcast
