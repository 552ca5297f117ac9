// The descriptors that this site knows: those of its own cameras, and what other sources have stated.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/forest/messages.h"

namespace viewcast {

class Catalog {
 public:
  void set_site_catalog(SiteCatalog catalog);
  // Keeps the catalogs that `relay` has sent without a route from their sources, in place of its previous ones. A relay
  // never repeats an unchanged catalog. set_site_catalog discards those of its site.
  void set_deferred_catalogs(SiteId relay, std::vector<SiteCatalog> catalogs);
  std::vector<SiteCatalog> take_deferred_catalogs(SiteId relay);
  void remove_sites(const auto& is_removed) {
    revision_ += std::erase_if(sites_, [&](const auto& entry) { return is_removed(entry.first); });
  }

  [[nodiscard]] const SiteCatalog* find_site_catalog(SiteId site) const;
  [[nodiscard]] const StreamDescription* find_stream(StreamId stream) const;
  [[nodiscard]] std::span<const TrackDescriptor> get_layers(StreamId stream) const;
  [[nodiscard]] const TrackDescriptor* find_descriptor(TrackId track) const;
  [[nodiscard]] bool has_inter_coded_upper_layers() const;
  [[nodiscard]] BitRate get_max_track_rate(SiteId site) const;
  // Rises with each change.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  // Rises with each change that leaves a site fewer streams, or fewer with recent frames.
  [[nodiscard]] uint64_t get_withdrawal_count() const { return withdrawal_count_; }

 private:
  std::map<SiteId, SiteCatalog> sites_;
  std::map<SiteId, std::vector<SiteCatalog>> deferred_catalogs_;  // By relay.
  uint64_t revision_ = 1;
  uint64_t withdrawal_count_ = 0;
};

}  // namespace viewcast
