#include "daemon/edge_host/redirect_targets.h"

#include <algorithm>

namespace viewcast {

RedirectTargets::RedirectTargets(const EdgeFile& file, std::vector<std::string> urls, EdgeId own_id)
    : urls_(std::move(urls)), own_id_(own_id) {
  for (const AddressTexts::Peer& parent : file.parents) {
    const SiteId site = make_site_id(parent.site_name);
    if (site != own_id.site && std::ranges::count(file.viewer_site_names, parent.site_name) == 0) continue;
    for (size_t index = 0; index < parent.addresses.size(); ++index)
      edges_.push_back({.site = site, .index = static_cast<uint16_t>(index)});
  }
}

std::vector<std::string> RedirectTargets::list_live_urls(std::span<const EdgeId> live_edges) const {
  const auto is_live = [&](EdgeId edge) { return std::ranges::count(live_edges, edge) > 0; };
  // A bundle lists the edges and their URLs in the same order. If some edges have none, any URL may be a dead edge's.
  if (edges_.size() != urls_.size()) {
    const bool are_all_live =
        std::ranges::all_of(edges_, [&](EdgeId edge) { return edge == own_id_ || is_live(edge); });
    return are_all_live ? urls_ : std::vector<std::string>();
  }
  std::vector<std::string> urls;
  for (size_t index = 0; index < urls_.size(); ++index) {
    if (is_live(edges_[index])) urls.push_back(urls_[index]);
  }
  return urls;
}

}  // namespace viewcast
