// The [audience] and [[edge_sites]] tables of a space file. docs/public-show.md describes them.
#pragma once

#include "daemon/config/edge_file.h"

namespace viewcast {

struct SpaceFile;

struct EdgeSiteDescription {
  std::string name;
  std::vector<std::string> addresses;           // Where other edges and native viewers reach each edge.
  std::vector<SocketAddress> listen_addresses;  // By edge index, as are `addresses` and `urls`.
  std::vector<std::string> urls;                // Where browsers reach each edge. Empty without `http`.
  EdgeCapacity capacity;
  std::optional<HttpConfig> http;
  std::vector<Identity> viewers;  // The native ones.
};

struct AudienceDescription {
  AudienceConfig config;                         // Its paths are those of the machine that has the space file.
  std::vector<AddressTexts::Peer> origin_sites;  // The sites whose gateways may feed the edges, in order of preference.
  std::vector<EdgeSiteDescription> edge_sites;   // Empty if the space has no audience.
};

// Requires space.sites. Throws InputError.
AudienceDescription read_audience_tables(const TomlField& document, const SpaceFile& space,
                                         const std::filesystem::path& directory);

// The result has no credential and no revocation file.
EdgeFile make_edge_file(const AudienceDescription& audience, const EdgeSiteDescription& site, uint16_t edge_index);

}  // namespace viewcast
