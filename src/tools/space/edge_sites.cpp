#include "tools/space/edge_sites.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "core/base/space_limits.h"
#include "platform/http/url.h"
#include "tools/space/machine_tables.h"
#include "tools/space/space_file.h"

namespace viewcast {
namespace {

static_assert(kMaxSpaceEdgeCount <= kMaxListLength, "every edge's http.site_urls lists all edges");
// The default. An edge keeps a session with each gateway of each origin site.
constexpr size_t kMaxOriginSiteCount = 8;

std::vector<AddressTexts::Peer> read_origin_sites(const TomlField& table, const SpaceFile& space) {
  std::vector<AddressTexts::Peer> origins;
  for (const TomlField& element : table.get_field("origins").read_array(1, kMaxOriginSiteCount)) {
    const std::string name = read_name(element);
    const auto site =
        std::ranges::find(space.sites, name, [](const auto& entry) { return entry.file.gateway.layout.site_name; });
    if (site == space.sites.end()) element.reject_value("no site has this name");
    if (site->file.addresses.public_addresses.empty()) element.reject_value("the site has no public_addresses");
    if (std::ranges::count(origins, name, &AddressTexts::Peer::site_name) > 0)
      element.reject_value("the name is listed twice");
    origins.push_back({name, site->file.addresses.public_addresses});
  }
  return origins;
}

EdgeSiteDescription read_edge_site(const TomlField& table) {
  EdgeSiteDescription site{.capacity =
                               read_edge_capacity(table, {"name", "edges", "listen", "urls", "viewers", "http"})};
  site.name = read_name(table.get_field("name"));
  site.addresses = read_addresses(table.get_field("edges"), 1);
  site.listen_addresses = read_listen_addresses(table, site.addresses);
  for (const TomlField& element : read_optional_array(table, "viewers", kMaxNamedClientCount)) {
    const Identity viewer{Role::kViewer, site.name, 0, read_name(element)};
    if (std::ranges::count(site.viewers, viewer) > 0) element.reject_value("the name is listed twice");
    site.viewers.push_back(viewer);
  }
  if (!table.find_field("http") && !table.find_field("urls")) return site;
  const TomlField http = table.get_field("http");
  site.http = read_machine_http(http);
  if (const auto field = http.find_field("site_urls"))
    field->reject_value("the urls of the edge sites replace this key");
  if (const auto field = http.find_field("viewer_credential")) field->reject_value("an edge's browsers use tickets");
  for (const TomlField& element : table.get_field("urls").read_array(site.addresses.size(), site.addresses.size())) {
    if (!parse_base_url(site.urls.emplace_back(element.read_string())))
      element.reject_value("expected https://HOST or https://HOST:PORT, with an optional path prefix");
  }
  return site;
}

}  // namespace

AudienceDescription read_audience_tables(const TomlField& document, const SpaceFile& space,
                                         const std::filesystem::path& directory) {
  if (!document.find_field("audience") && !document.find_field("edge_sites")) return {};
  const TomlField table = document.get_field("audience");
  AudienceDescription audience{.config = read_audience(table, {"origins"}, {.directory = directory})};
  audience.origin_sites = read_origin_sites(table, space);
  std::set<SiteId> site_ids;
  for (const SiteDescription& site : space.sites) site_ids.insert(make_site_id(site.file.gateway.layout.site_name));
  size_t edge_count = 0;
  for (const TomlField& site_table : document.get_field("edge_sites").read_array(1, kMaxSpaceEdgeCount)) {
    const EdgeSiteDescription& site = audience.edge_sites.emplace_back(read_edge_site(site_table));
    if (!site_ids.insert(make_site_id(site.name)).second) {
      site_table.get_field("name").reject_value("a site or an earlier edge site has the same name or id");
    }
    edge_count += site.addresses.size();
    if (edge_count > kMaxSpaceEdgeCount)
      site_table.get_field("edges").reject_value(fmt::format("a space has at most {} edges", kMaxSpaceEdgeCount));
  }
  return audience;
}

EdgeFile make_edge_file(const AudienceDescription& audience, const EdgeSiteDescription& site, uint16_t edge_index) {
  EdgeFile file{.listen_address = site.listen_addresses.at(edge_index),
                .capacity = site.capacity,
                .audience = audience.config,
                .parents = audience.origin_sites,
                .http = site.http};
  for (const EdgeSiteDescription& other : audience.edge_sites) {
    file.parents.push_back({other.name, other.addresses});
    if (&other != &site) file.viewer_site_names.push_back(other.name);
    if (file.http) file.http->site_urls.insert(file.http->site_urls.end(), other.urls.begin(), other.urls.end());
  }
  return file;
}

}  // namespace viewcast
