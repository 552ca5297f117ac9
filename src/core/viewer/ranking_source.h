// Where a viewer's ranking comes from: the application's list, or its viewpoint and the layout, whichever it set last.
// Checks what the application and the gateway supply, and keeps the names of sites.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "core/view/layer_limiter.h"
#include "core/view/stream_predictor.h"
#include "core/viewer/late_sites.h"
#include "core/viewer/offline_streams.h"
#include "core/wire/dancer_messages.h"
#include "core/wire/view_messages.h"

namespace viewcast {

class RankingSource {
 public:
  static constexpr size_t kMaxLayoutSiteCount = 4096;
  static constexpr size_t kMaxLayoutCameraCount = 65'536;
  static constexpr size_t kMaxDancerCountPerSite = 256;
  static constexpr size_t kMaxLayerLimitCount = kMaxLayoutCameraCount;
  // Past this, the older half of the names that the layout omits is forgotten, as are the spellings of old rankings.
  static constexpr size_t kMaxSiteNameCount = 4 * kMaxLayoutSiteCount;

  explicit RankingSource(std::unique_ptr<Ranker> ranker) : ranker_(std::move(ranker)) {}

  // These return an error message and change nothing, or return nothing.
  std::optional<std::string> set_stream_names(std::span<const std::string> stream_names);
  std::optional<std::string> set_viewpoint(TimePoint now, Viewpoint viewpoint);
  std::optional<std::string> set_layout(TimePoint now, SpaceLayout layout);
  std::optional<std::string> set_layer_limit(std::string_view stream_name, size_t max_layer_count);
  // A viewpoint's ranking treats these sites as absent. They need not exist.
  std::optional<std::string> set_hidden_sites(TimePoint now, std::span<const std::string> site_names);
  // Overrides the dancers of this layout and of later ones. Ignores a site with too many.
  void set_live_dancers(TimePoint now, const SpaceDancers& dancers);
  // Lets a viewpoint's ranking avoid offline streams and late sites. Returns whether either set has changed.
  bool record_statuses(TimePoint now, std::span<const StreamStatus> statuses);
  // Ignores an invalid name.
  void record_site_name(std::string_view name);

  [[nodiscard]] const std::vector<StreamId>& get_ranking() const { return ranking_; }
  [[nodiscard]] const std::vector<PredictedStream>& get_predicted_streams() const { return predicted_; }
  [[nodiscard]] std::vector<PredictedStream> get_expected_weights() const {
    return viewpoint_ ? predictor_.get_expected_weights() : std::vector<PredictedStream>();
  }
  // The viewer must keep asking for their status.
  [[nodiscard]] const std::vector<StreamId>& get_avoided_streams() const { return avoided_streams_; }
  [[nodiscard]] bool has_live_dancers() const { return !live_dancers_.empty(); }
  [[nodiscard]] const SpaceLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::string get_stream_name(StreamId stream) const;
  [[nodiscard]] std::string get_site_name(SiteId site) const;
  // For each stream of the ranking, the lower of the application's limit and the display's.
  [[nodiscard]] std::vector<uint8_t> get_layer_limits() const;
  [[nodiscard]] uint8_t get_layer_limit(StreamId stream) const;
  std::vector<PredictedStream> take_imminent_streams() { return predictor_.take_imminent_streams(); }

 private:
  struct SiteName {
    std::string name;
    uint64_t update_number = 0;
  };

  // Returns the sites whose dancers have moved.
  std::vector<const SiteLayout*> apply_live_dancers();
  void set_ranker_layout();
  void rank_viewpoint(TimePoint now);

  std::unique_ptr<Ranker> ranker_;
  StreamPredictor predictor_;
  SpaceLayout layout_;                               // With the live dancers.
  std::vector<DancerPositions> configured_dancers_;  // Of each site of layout_.
  std::map<SiteId, SiteDancers> live_dancers_;
  std::set<SiteId> hidden_sites_;
  std::optional<Viewpoint> viewpoint_;
  std::vector<StreamId> ranking_;
  std::vector<PredictedStream> predicted_;
  OfflineStreams offline_streams_;
  LateSites late_sites_;
  std::vector<StreamId> avoided_streams_;
  std::map<StreamId, uint8_t> layer_limits_;
  LayerLimiter layer_limiter_;
  std::map<SiteId, SiteName> site_names_;
  std::map<StreamId, std::string> site_spellings_;  // As in the application's rankings, since site names ignore case.
  uint64_t name_update_count_ = 0;
};

}  // namespace viewcast
