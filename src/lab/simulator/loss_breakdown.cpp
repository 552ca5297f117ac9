#include "lab/simulator/loss_breakdown.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "lab/simulator/loss_classifier.h"
#include "lab/simulator/viewer_replays.h"

namespace viewcast::simulator {
namespace {

constexpr size_t kMaxPrintedSiteCount = 16;

struct Tally {
  LossShares lost_weights{};
  double tick_count = 0;

  [[nodiscard]] LossShares get_shares() const {
    LossShares shares = lost_weights;
    for (double& share : shares) share /= std::max(tick_count, 1.0);
    return shares;
  }
};

struct Tallies {
  Tally total;
  std::vector<Tally> by_layer;
  std::vector<Tally> by_site;
  std::vector<Tally> by_second;
};

// Adds one viewer's ticks to the tallies.
class TickCounter final : public checker::ViewerObserver {
 public:
  TickCounter(const checker::ViewerState& state, const SiteTrace& trace, Tallies& tallies)
      : ViewerObserver(state),
        classifier_(state, trace),
        tallies_(tallies),
        layers_(state.run.get_scenario().stream.list_layers()),
        period_(from_seconds(1 / state.run.get_scenario().stream.fps)),
        last_tick_{.delivery_time = state.run.get_scenario().get_deadline(state.viewer) / 2} {}

  void on_view_sent(uint64_t /*view_id*/, const checker::Ranking& ranking) override {
    classifier_.record_view(ranking);
  }

  void on_status(checker::StreamIndex stream, const history::StreamStatus& status,
                 const history::StreamStatus* /*previous*/) override {
    classifier_.record_status(stream, status.reason);
  }

  void on_instant(const checker::ResolvedInstant& instant) override {
    if (!instant.captures ||
        instant.captures->start - last_tick_.captures.start < checker::get_min_tick_distance(state_.run.get_scenario()))
      return;
    // An instant that holds other rigs than the one before may start up to half a period later.
    while (last_tick_.captures.start + (period_ * 3 / 2) < instant.captures->start) {
      add_missed_tick(std::min(last_tick_.delivery_time + period_, state_.now));
    }
    last_tick_ = {*instant.captures, state_.now};
    add_tick({*instant.captures, state_.now, &instant});
  }

  void on_run_ended() override {
    while (last_tick_.delivery_time + period_ < state_.now) add_missed_tick(last_tick_.delivery_time + period_);
  }

 private:
  void add_missed_tick(Duration delivery_time) {
    last_tick_ = {{last_tick_.captures.start + period_, last_tick_.captures.end + period_}, delivery_time};
    add_tick(last_tick_);
  }

  void add_tick(const Tick& tick) {
    const Duration time = tick.delivery_time;
    const checker::Ranking& ranking = find_ranking_at(state_.scored_rankings, time);
    if (ranking.empty() || time >= state_.run.get_end_time() || state_.clock.is_paused_during({time, time})) return;
    const bool is_scored = state_.run.is_scored(time);
    std::vector<Tally*> tallies{&tallies_.by_second.at(time / 1s)};
    if (is_scored) tallies.insert(tallies.end(), {&tallies_.total, &tallies_.by_site[state_.viewer.site_index]});
    for (Tally* tally : tallies) ++tally->tick_count;
    for (size_t position = 0; position < ranking.size(); ++position) {
      const size_t layer_count = tick.instant != nullptr ? tick.instant->count_layers(ranking[position]) : 0;
      const auto lowest_cause = classifier_.classify_tick(tick, ranking[position], layer_count);
      for (size_t layer = layer_count; lowest_cause && layer < layers_.size(); ++layer) {
        const auto refusal =
            layer > layer_count ? classifier_.find_refusal(tick, ranking[position], layer) : std::nullopt;
        const auto cause = static_cast<size_t>(refusal.value_or(*lowest_cause));
        const double utility = layers_[layer].utility - (layer > 0 ? layers_[layer - 1].utility : 0);
        const double weight = utility * checker::get_rank_weight(position) / checker::get_total_weight(ranking);
        for (Tally* tally : tallies) tally->lost_weights[cause] += weight;
        if (is_scored) tallies_.by_layer[refusal ? layer : layer_count].lost_weights[cause] += weight;
      }
    }
  }

  LossClassifier classifier_;
  Tallies& tallies_;
  std::vector<scenario::LayerSettings> layers_;
  Duration period_;
  Tick last_tick_;  // Without its instant.
};

nlohmann::ordered_json format_shares(const LossShares& shares) {
  auto object = nlohmann::ordered_json::object();
  for (size_t cause = 0; cause < shares.size(); ++cause) {
    if (shares[cause] > 0) object[kLossCauseNames[cause]] = std::round(shares[cause] * 1e5) / 1e5;
  }
  return object;
}

double get_uplink_utilization(const Simulation& simulation, size_t site_index) {
  return simulation.get_network().get_uplink(site_index).get_statistics(simulation.get_time()).utilization;
}

}  // namespace

LossBreakdown run_with_loss_breakdown(Simulation& simulation) {
  const SiteTrace trace(simulation);
  const scenario::Scenario& scenario = simulation.get_scenario();
  Tallies tallies{.by_layer = std::vector<Tally>(scenario.stream.list_layers().size()),
                  .by_site = std::vector<Tally>(scenario.sites.size()),
                  .by_second = std::vector<Tally>(static_cast<size_t>(std::ceil(scenario.duration_s)))};
  replay_viewers(simulation, [&](const checker::ViewerState& state) {
    return std::make_unique<TickCounter>(state, trace, tallies);
  });
  for (Tally& tally : tallies.by_layer) tally.tick_count = tallies.total.tick_count;
  LossBreakdown breakdown{.total = tallies.total.get_shares(), .accounting = account_for_frames(simulation, trace)};
  std::ranges::transform(tallies.by_layer, std::back_inserter(breakdown.by_layer), &Tally::get_shares);
  std::ranges::transform(tallies.by_site, std::back_inserter(breakdown.by_site), &Tally::get_shares);
  std::ranges::transform(tallies.by_second, std::back_inserter(breakdown.by_second), &Tally::get_shares);
  return breakdown;
}

std::string format_loss_breakdown_json(const Simulation& simulation, const LossBreakdown& breakdown) {
  nlohmann::ordered_json root{{"format_version", 1}, {"total", format_shares(breakdown.total)}};
  for (const LossShares& shares : breakdown.by_layer) root["by_layer"].push_back(format_shares(shares));
  for (size_t site_index = 0; site_index < breakdown.by_site.size(); ++site_index) {
    root["by_site"][simulation.get_scenario().sites[site_index].name] = {
        {"uplink_utilization", get_uplink_utilization(simulation, site_index)},
        {"losses", format_shares(breakdown.by_site[site_index])}};
  }
  for (const LossShares& shares : breakdown.by_second) root["by_second"].push_back(format_shares(shares));
  return root.dump(1) + "\n";
}

std::string format_loss_breakdown_text(const Simulation& simulation, const LossBreakdown& breakdown) {
  struct Column {
    std::string title;
    LossShares shares;
    double uplink_utilization = 0;
  };
  std::vector<Column> columns{{"all", breakdown.total}};
  for (size_t layer = 0; breakdown.by_layer.size() > 1 && layer < breakdown.by_layer.size(); ++layer) {
    columns.push_back({fmt::format("layer{}", layer), breakdown.by_layer[layer]});
  }
  const auto& sites = simulation.get_scenario().sites;
  for (size_t index = 0; index < std::min(sites.size(), kMaxPrintedSiteCount); ++index) {
    columns.push_back({sites[index].name, breakdown.by_site[index], get_uplink_utilization(simulation, index)});
  }
  std::string text = fmt::format("{:<26}", "lost points of 100");
  for (const Column& column : columns) text += fmt::format("{:>7.6}", column.title);
  const auto append_row = [&](std::string_view label, const auto& get_share) {
    text += fmt::format("\n{:<26}", label);
    for (const Column& column : columns) {
      text += get_share(column) > 0 ? fmt::format("{:7.2f}", get_share(column) * 100) : "      .";
    }
  };
  for (size_t cause = 0; cause < kLossCauseNames.size(); ++cause) {
    if (breakdown.total[cause] > 0)
      append_row(kLossCauseNames[cause], [&](const Column& column) { return column.shares[cause]; });
  }
  append_row("sum", [](const Column& column) { return std::reduce(column.shares.begin(), column.shares.end()); });
  append_row("uplink utilization, %", [](const Column& column) { return column.uplink_utilization; });
  return text + '\n' + format_frame_accounting(breakdown.accounting);
}

}  // namespace viewcast::simulator
