// The addresses that a gateway dials or announces: as its file writes them, and as they resolve at present.
#pragma once

#include <string>
#include <vector>

#include "core/gateway_context/gateway_config.h"
#include "platform/runtime/address_tracker.h"

namespace viewcast {

// The fields of GatewayConfig with the same names, as "HOST:PORT".
struct AddressTexts {
  struct Peer {
    std::string site_name;
    std::vector<std::string> addresses;

    bool operator==(const Peer&) const = default;
  };

  std::vector<std::string> site_gateways;
  std::vector<std::string> public_addresses;
  std::vector<Peer> peers;

  bool operator==(const AddressTexts&) const = default;
};

struct ReachableAddresses {
  std::vector<SocketAddress> addresses;
  // Both are set if `addresses` is empty after a lookup, or is from an earlier lookup than the last.
  std::string problem;
  std::string remedy;
};

AddressTexts format_addresses(const GatewayConfig& config);
std::vector<std::string> list_address_texts(const AddressTexts& texts);
// The addresses of `text` in the families that a socket bound to `local_address` can send to.
ReachableAddresses select_reachable_addresses(const std::string& text, const AddressTracker& tracker,
                                              const SocketAddress& local_address);
// Returns `config` with the present addresses of `texts`, which `tracker` tracks, and with their problems.
GatewayConfig apply_addresses(GatewayConfig config, const AddressTexts& texts, const AddressTracker& tracker,
                              const SocketAddress& local_address);

}  // namespace viewcast
