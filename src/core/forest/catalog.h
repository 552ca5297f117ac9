// The descriptors that this site knows: those of its own cameras, and what other sources have stated.
#pragma once

#include <map>
#include <span>

#include "core/forest/messages.h"

namespace viewcast {

class Catalog {
 public:
  void set_site_catalog(SiteCatalog catalog);
  void remove_sites(const auto& is_removed) {
    revision_ += std::erase_if(sites_, [&](const auto& entry) { return is_removed(entry.first); });
  }

  [[nodiscard]] const SiteCatalog* find_site_catalog(SiteId site) const;
  [[nodiscard]] std::span<const TrackDescriptor> get_layers(StreamId stream) const;
  [[nodiscard]] const TrackDescriptor* find_descriptor(TrackId track) const;
  [[nodiscard]] bool has_inter_coded_upper_layers() const;
  [[nodiscard]] BitRate get_max_track_rate(SiteId site) const;
  // Rises with each change.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  std::map<SiteId, SiteCatalog> sites_;
  uint64_t revision_ = 1;
};

}  // namespace viewcast
