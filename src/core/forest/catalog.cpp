#include "core/forest/catalog.h"

#include <algorithm>
#include <ranges>

namespace viewcast {

void Catalog::set_site_catalog(SiteCatalog catalog) {
  for (std::vector<SiteCatalog>& catalogs : std::views::values(deferred_catalogs_)) {
    std::erase_if(catalogs, [&](const SiteCatalog& deferred) { return deferred.site == catalog.site; });
  }
  SiteCatalog& known = sites_[catalog.site];
  if (known == catalog) return;
  const auto count_flowing_streams = [](const SiteCatalog& each) {
    return std::ranges::count_if(each.streams, &StreamDescription::has_recent_frames);
  };
  if (catalog.streams.size() < known.streams.size() || count_flowing_streams(catalog) < count_flowing_streams(known))
    ++withdrawal_count_;
  known = std::move(catalog);
  ++revision_;
}

void Catalog::set_deferred_catalogs(SiteId relay, std::vector<SiteCatalog> catalogs) {
  deferred_catalogs_.erase(relay);
  if (!catalogs.empty()) deferred_catalogs_[relay] = std::move(catalogs);
}

std::vector<SiteCatalog> Catalog::take_deferred_catalogs(SiteId relay) {
  auto entry = deferred_catalogs_.extract(relay);
  return entry ? std::move(entry.mapped()) : std::vector<SiteCatalog>();
}

const SiteCatalog* Catalog::find_site_catalog(SiteId site) const {
  const auto entry = sites_.find(site);
  return entry == sites_.end() ? nullptr : &entry->second;
}

const StreamDescription* Catalog::find_stream(StreamId stream) const {
  const SiteCatalog* catalog = find_site_catalog(stream.site);
  if (catalog == nullptr) return nullptr;
  const auto entry =
      std::ranges::lower_bound(catalog->streams, stream.camera_index, {}, &StreamDescription::camera_index);
  return entry == catalog->streams.end() || entry->camera_index != stream.camera_index ? nullptr : &*entry;
}

std::span<const TrackDescriptor> Catalog::get_layers(StreamId stream) const {
  const StreamDescription* description = find_stream(stream);
  return description == nullptr ? std::span<const TrackDescriptor>() : description->layers;
}

const TrackDescriptor* Catalog::find_descriptor(TrackId track) const {
  const std::span layers = get_layers(track.get_stream());
  return track.layer < layers.size() ? &layers[track.layer] : nullptr;
}

bool Catalog::has_inter_coded_upper_layers() const {
  return std::ranges::any_of(sites_, [](const auto& entry) {
    return std::ranges::any_of(entry.second.streams, [](const StreamDescription& stream) {
      return std::ranges::any_of(stream.layers | std::views::drop(1), &TrackDescriptor::is_inter_coded);
    });
  });
}

BitRate Catalog::get_max_track_rate(SiteId site) const {
  const SiteCatalog* catalog = find_site_catalog(site);
  if (catalog == nullptr) return {};
  BitRate max_rate;
  for (const StreamDescription& stream : catalog->streams) {
    for (const TrackDescriptor& layer : stream.layers) max_rate = std::max(max_rate, layer.rate);
  }
  return max_rate;
}

}  // namespace viewcast
