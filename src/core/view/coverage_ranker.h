// Ranks streams by the part of the viewer's picture that each adds to those before it.
//
// Each site's dancers are the surface samples of body_model.h. The layout fixes the probability that a camera measures
// a sample; a viewpoint gives each sample a weight, its solid angle. Selection is greedy: take the camera with the
// largest visible weight, remove that weight, and repeat. Gains only fall, so a stale gain that cannot win is not
// computed again.
//
// A change of the ranking costs a join, so there is hysteresis in two passes: the first selects the streams and favours
// the current ones, and the second orders them and favours their current ranks. See journal/coverage-ranker.md.
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "core/view/body_model.h"
#include "core/view/ranker.h"

namespace viewcast {

class CoverageRanker final : public Ranker {
 public:
  // A site with more dancers is modelled by an evenly spaced subset, unless the picture shows none of its samples.
  static constexpr size_t kMaxDancerCountPerSite = 16;
  // Of the sites in view, only the nearest are ranked.
  static constexpr size_t kMaxVisibleSiteCount = 64;

  void set_layout(const SpaceLayout& layout) override;
  void update_site(const SiteLayout& site) override;
  void set_current_ranking(std::span<const StreamId> ranking) override;
  // A site of which no other camera would be selected is ranked as usual, so that the viewer is told why it is missing.
  bool set_offline_streams(std::span<const StreamId> streams) override;
  // Each gets at most one rank, after all others, so that the viewer is told why it is missing. Together they take at
  // most a quarter of the ranks from other sites.
  bool set_late_sites(std::span<const SiteId> sites) override;
  std::vector<StreamId> rank_streams(const Viewpoint& viewpoint) override;

 private:
  struct Camera {
    StreamId stream;
    std::array<uint8_t, body_model::kSampleCount> visibilities{};  // 255 is certainty.
  };
  struct Site {
    std::string name;
    SiteLayout layout;
    std::vector<body_model::Dancer> dancers;
    std::vector<Camera> cameras;
  };
  struct VisibleSite {
    const Site* site = nullptr;
    std::unique_ptr<Site> close_up;  // If set, `site` points to it.
    body_model::SampleValues weights{};
    body_model::SampleValues uncovered_weights{};  // What the selected cameras leave of `weights`.
  };
  struct Candidate {
    const Camera* camera = nullptr;
    VisibleSite* visible_site = nullptr;
    float gain = 0;
    std::optional<size_t> current_rank;
    bool is_stale = true;  // `gain` is only an upper bound.
  };

  static Site make_site(const SiteLayout& layout);
  static std::vector<Camera> make_cameras(const SiteLayout& layout, std::span<const body_model::Dancer> dancers,
                                          std::span<const body_model::Dancer> occluders);
  // A site's dancers share its samples, so a close or narrow picture can lie between them. This gives all samples to
  // the nearest dancer in the picture, if there is one.
  static void weigh_close_up(const Viewpoint& viewpoint, VisibleSite& visible_site);
  [[nodiscard]] std::vector<VisibleSite> weigh_visible_sites(const Viewpoint& viewpoint) const;
  [[nodiscard]] std::vector<Candidate> list_candidates(std::vector<VisibleSite>& visible_sites) const;
  // At most `count` candidates in greedy order. `is_incumbent(candidate, rank)` tells which ones hysteresis favours.
  static std::vector<Candidate> select_candidates(std::vector<Candidate> candidates, size_t count,
                                                  const auto& is_incumbent);
  [[nodiscard]] std::vector<Candidate> select_streams(std::vector<Candidate> candidates, size_t count) const;
  // The best camera of each site of `candidates`, best first.
  static std::vector<Candidate> select_site_cameras(const std::vector<Candidate>& candidates);

  std::vector<Site> sites_;
  std::vector<StreamId> current_ranking_;
  std::set<StreamId> offline_streams_;
  std::set<SiteId> late_sites_;
};

}  // namespace viewcast
