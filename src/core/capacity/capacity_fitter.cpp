#include "core/capacity/capacity_fitter.h"

#include <algorithm>
#include <ranges>

#include "core/capacity/drop_attribution.h"
#include "core/capacity/queue_discipline.h"
#include "core/capacity/sample_interval.h"

namespace viewcast {
namespace {

using Verdict = SearchResult::Verdict;

// Inside a site, the time that a busy process takes to read a burst resembles a queue of a few milliseconds.
constexpr Duration kMinLocalQueueDelay = 5ms;
constexpr double kMinEvidenceAgainstOperatorUs = 600;
constexpr double kPriorShareOfUplink = 0.4;
// With a smaller share of a shared line, the queue that a probe predicts is below the jitter, so that no probe could
// show that the other traffic has ended.
constexpr double kMinTestableShare = 0.1;
constexpr size_t kMinPathsForPrior = 3;
// The paths that one call fits. It bounds the CPU time of a turn, during which the uplink may run empty.
constexpr size_t kMaxGroupSize = 8;

struct ErrorTotals {
  double error_us = 0;           // Under the current models.
  double link_reduction_us = 0;  // What other link rates would remove.
  double min_reduction_us = 0;   // That another discipline must remove.

  [[nodiscard]] bool is_explained() const { return error_us - link_reduction_us < min_reduction_us; }
};

ErrorTotals sum_totals(std::span<const ErrorTotals> path_totals) {
  ErrorTotals sum;
  for (const ErrorTotals& totals : path_totals) {
    sum.error_us += totals.error_us;
    sum.link_reduction_us += totals.link_reduction_us;
    sum.min_reduction_us += totals.min_reduction_us;
  }
  return sum;
}

// The uplink's discipline affects every path, whereas a stall or a full downlink can dominate the error of a single
// one.
bool is_supported_by_several_paths(const DisciplineFit& fit, std::span<const ErrorTotals> path_totals) {
  std::vector<double> surpluses_us;
  for (size_t index = 0; index < path_totals.size(); ++index) {
    const ErrorTotals& totals = path_totals[index];
    surpluses_us.push_back(totals.error_us - fit.path_errors_us[index] - (totals.min_reduction_us / 2));
  }
  return sum_errors(surpluses_us) > std::ranges::max(surpluses_us);
}

// One window of a group of kRemote paths.
class SiteFit {
 public:
  SiteFit(TimePoint now, Uplink& uplink, std::span<const PeerId> peers, Duration window_length)
      : now_(now), uplink_(&uplink), arbiter_(&uplink.arbiter), window_length_(window_length) {
    for (Path* path : uplink.paths) {
      if (std::ranges::count(peers, path->peer) == 0 || path->link.arbiter.has_responsive_traffic()) continue;
      std::optional<LinkFit> fit = LinkFit::create_fit(*path, window_length, get_evidence_time(uplink, *path));
      // A path that has stopped reporting says nothing about the present.
      if (!fit || now - fit->get_start_time() > window_length + path->delays.get_round_trip_time() + kFitDelay)
        continue;
      start_time_ = std::min(start_time_, fit->get_start_time());
      fits_.push_back(std::move(*fit));
    }
  }

  void run(bool includes_uplink) {
    if (fits_.empty() || arbiter_->has_responsive_traffic()) return;
    includes_uplink &= arbiter_->is_delay_informative();
    if (includes_uplink && has_heavy_loss()) arbiter_->record_heavy_loss(now_);
    if (includes_uplink) select_uplink_model();
    const bool is_error_unusual = search_links();
    const bool has_competing_flows = arbiter_->get_model().competing_flow_count > 0;
    if (includes_uplink && !arbiter_->has_responsive_traffic() && (is_error_unusual || has_competing_flows)) {
      if (select_queue_discipline() || (!has_competing_flows && fit_uplink())) return;
    }
    // The links would take up the error that remains in a new estimate of the uplink.
    if (now_ - arbiter_->get_change_time() < kSettlingTime) return;
    for (const LinkFit& fit : fits_) fit.apply_result(now_);
  }

 private:
  [[nodiscard]] TimePoint get_replay_start_time() const {
    return std::max(start_time_ - SampleWindow::kWarmupTime, arbiter_->get_evidence_time());
  }

  void replay_uplink(const BottleneckModel& model) {
    schedule_.replay_log(uplink_->log, get_replay_start_time(), model, arbiter_->get_configured_rate());
  }

  // Other traffic and a slower line leave the same share, but the same backlog delays less on the faster line. Taking
  // that for spare capacity makes an increase fail. Only that, or a lasting decline, has the other model tried.
  void select_uplink_model() {
    if (arbiter_->get_model().competing_flow_count) return;
    if (!arbiter_->is_below_configured_rate() ||
        arbiter_->get_rate() < arbiter_->get_configured_rate() * kMinTestableShare)
      return arbiter_->record_other_traffic(now_, false);
    if (!arbiter_->has_increase_failed(now_) && !arbiter_->is_declining(now_)) return;
    const auto measure_error_us = [&](Competition competition, Duration burst_time) {
      BottleneckModel model = arbiter_->get_model();
      model.competition = competition;
      model.burst_time = burst_time;
      replay_uplink(model);
      double error_us = 0;
      for (const LinkFit& fit : fits_) error_us += fit.measure_error(schedule_).first;
      return error_us;
    };
    const double shared_error_us = measure_error_us(Competition::kUnresponsive, 0us);
    bool is_shared = true;
    for (Duration time = 0us; is_shared && time <= kMaxBurstTime; time += kPacedBacklog) {
      is_shared = shared_error_us < measure_error_us(Competition::kNone, time);
    }
    arbiter_->record_other_traffic(
        now_, is_shared && shared_error_us < measure_error_us(Competition::kNone, arbiter_->get_model().burst_time));
  }

  // Returns whether the model changed.
  bool select_queue_discipline() {
    const BottleneckModel& model = arbiter_->get_model();
    if (window_length_ == kLongWindow && !is_window_settled()) return false;
    std::vector<const LinkFit*> fits;
    std::vector<ErrorTotals> path_totals;
    int frame_path_count = 0;
    for (const LinkFit& fit : fits_) {
      // A link that has not been measured can explain any queue.
      if (!fit.get_path().link.arbiter.is_measured()) continue;
      fits.push_back(&fit);
      path_totals.push_back(
          {.error_us = fit.measure_error(schedule_).first,
           .link_reduction_us = fit.get_result().error_reduction_us,
           .min_reduction_us = kMinEvidenceAgainstOperatorUs * static_cast<double>(fit.get_degrees_of_freedom())});
      if (fit.get_path().log.get_frame_send_time() > start_time_) ++frame_path_count;
    }
    // To a single busy path, competing flows look like a slower link. Probes keep only one path busy at a time.
    const bool is_fifo_likely = frame_path_count < 2 || sum_totals(path_totals).is_explained() || has_shared_queue();
    if (fits.empty() || (!model.competing_flow_count && is_fifo_likely)) return false;
    if (!model.competing_flow_count && uplink_->discipline_budget.is_exhausted(now_)) return false;
    const DisciplineFit fit = fit_queue_discipline(now_, *uplink_, fits, get_replay_start_time());
    if (!fit.competing_flow_count) uplink_->discipline_budget.record_failed_search(now_, window_length_);
    if (!is_discipline_the_cause(fit, sum_totals(path_totals))) return false;
    if (!model.competing_flow_count && !is_supported_by_several_paths(fit, path_totals)) return false;
    arbiter_->record_queue_discipline(now_, fit.competing_flow_count);
    for (Path* path : uplink_->paths) path->link.arbiter.record_misattribution(now_ - kLongWindow);
    return true;
  }

  bool is_discipline_the_cause(const DisciplineFit& fit, const ErrorTotals& totals) {
    const std::optional<double> current_count = arbiter_->get_model().competing_flow_count;
    const std::optional<double> count = fit.competing_flow_count;
    if (count == current_count || (count < current_count && !is_window_settled())) return false;
    // Competing flows stay in the model only while they explain something.
    if (window_length_ == kLongWindow && current_count > 0 && count <= 0) return true;
    const double reduction_us = totals.error_us - fit.error_us;
    if (reduction_us < totals.min_reduction_us) return false;
    // Transfers start and end often, but a router's discipline rarely changes.
    if (count && current_count) return reduction_us * kRateStepRatio > totals.link_reduction_us;
    const double rate_reduction_us =
        std::max(totals.link_reduction_us, search_uplink(SearchDirection::kDown).error_reduction_us);
    return fit.error_us < (totals.error_us - rate_reduction_us) * kMaxAlternativeErrorRatio;
  }

  // TCP in a FIFO slows a burst as it does under a queue per flow, but it also delays every path's first packet.
  [[nodiscard]] bool has_shared_queue() const {
    return std::ranges::all_of(uplink_->paths, [&](const Path* path) {
      const auto interval = find_interval(*path, start_time_, kNever);
      return !interval || interval->get_min_queue_delay() > kJitterTolerance;
    });
  }

  [[nodiscard]] bool is_window_settled() const { return start_time_ > arbiter_->get_change_time(); }

  // Returns whether the uplink is worth a search.
  bool search_links() {
    replay_uplink(arbiter_->get_model());
    const bool is_long = window_length_ == kLongWindow;
    double error_us = 0;
    double usual_error_us = 0;
    for (LinkFit& fit : fits_) {
      bool is_unusual = is_long || now_ - fit.get_path().fits.get_search_time() > kSettlingTime;
      if (!is_long) {
        const auto [path_error_us, usual_path_error_us] = fit.measure_error(schedule_);
        error_us += path_error_us;
        usual_error_us += usual_path_error_us;
        is_unusual |= path_error_us * kMaxAlternativeErrorRatio > usual_path_error_us;
      }
      if (is_unusual) fit.search_capacity(now_, schedule_);
    }
    return is_long || arbiter_->is_below_configured_rate() || error_us * kMaxAlternativeErrorRatio > usual_error_us;
  }

  // Returns whether the model changed.
  bool fit_uplink() {
    SearchResult result = search_uplink(SearchDirection::kDown);
    if (result.verdict == Verdict::kUnchanged || !is_uplink_the_cause(result)) {
      // An unchanged result still confirms the rate, which shortens the paced backlog.
      if (is_uplink_increase_possible()) {
        result = search_uplink(SearchDirection::kUp);
      } else if (result.verdict != Verdict::kUnchanged) {
        return false;
      }
    }
    const BitRate old_rate = arbiter_->get_rate();
    if (!arbiter_->record_delay_fit(now_, result, start_time_)) return false;
    if (arbiter_->get_rate() < old_rate) {
      for (Path* path : uplink_->paths) path->link.arbiter.record_misattribution(start_time_);
      uplink_->queue.raise_backlog(now_, std::ranges::min(std::views::transform(fits_, &LinkFit::get_standing_delay)));
    }
    return true;
  }

  // A full queue has a constant delay, as an empty one has. Each path alone may lose too few packets to tell. An uplink
  // with a queue per flow looks like slower links behind a faster uplink.
  //
  // Handshakes are not paced, and pass the uplink at other times than the log says. A higher rate then fits better only
  // because it predicts less. That error lasts: paths that open through the resulting full queue take it for their
  // base.
  [[nodiscard]] bool is_uplink_increase_possible() const {
    const bool has_link_decreased = std::ranges::any_of(fits_, [&](const LinkFit& fit) {
      return now_ - fit.get_path().link.arbiter.get_decrease_time() < kLongWindow;
    });
    return !arbiter_->is_at_limit() &&
           (arbiter_->is_below_configured_rate() ||
            (!has_heavy_loss() && !has_link_decreased && now_ > uplink_->handshake_load_end_time));
  }

  [[nodiscard]] bool has_heavy_loss() const {
    double excess_count = 0;
    for (const LinkFit& fit : fits_)
      excess_count += fit.get_lost_count() - (kRepairableLossRatio * fit.get_packet_count());
    return excess_count > 0;
  }

  SearchResult search_uplink(SearchDirection direction) {
    // A link that has not been measured can explain any queue.
    const auto is_usable = [&](const LinkFit& fit) {
      return direction == SearchDirection::kDown ? fit.get_path().link.arbiter.is_measured() : !fit.is_congested();
    };
    auto fits = std::views::filter(fits_, is_usable);
    if (fits.empty()) return {};
    const auto compute_errors = [&](const BottleneckModel& model) {
      replay_uplink(model);
      std::vector<double> errors_us;
      for (const LinkFit& fit : fits) fit.append_errors(schedule_, direction, arbiter_->get_rate(), errors_us);
      return errors_us;
    };
    size_t degrees_of_freedom = 0;
    for (const LinkFit& fit : fits) degrees_of_freedom += fit.get_degrees_of_freedom();
    const BitRate current_capacity = arbiter_->get_rate();
    SearchResult result = search_capacity(compute_errors, degrees_of_freedom, arbiter_->get_model(), direction);
    const bool is_increase_of_share =
        arbiter_->get_model().competition == Competition::kUnresponsive && direction == SearchDirection::kUp;
    // On the faster line a backlog delays less, so its absence is less evidence too.
    if (is_increase_of_share) result.mean_reduction_us *= arbiter_->get_configured_rate() / current_capacity;
    filter_result(result, arbiter_->get_model(), window_length_);
    if (current_capacity == arbiter_->get_configured_rate() &&
        result.mean_reduction_us < kMinEvidenceAgainstOperatorUs) {
      result.verdict = Verdict::kUnchanged;
    }
    return result;
  }

  // With one path, a slower uplink and a slower link look alike; the link is the cheaper mistake.
  [[nodiscard]] bool is_uplink_the_cause(const SearchResult& decrease) const {
    double link_reduction_us = 0;
    int affected_count = 0;
    for (const LinkFit& fit : fits_) {
      if (!fit.get_path().link.arbiter.is_measured() ||
          fit.get_result().capacity >= fit.get_path().link.arbiter.get_rate())
        continue;
      link_reduction_us += fit.get_result().error_reduction_us;
      ++affected_count;
    }
    return decrease.error_reduction_us > link_reduction_us * (affected_count > 1 ? 0.9 : 1.25);
  }

  TimePoint now_;
  Uplink* uplink_;
  CapacityArbiter* arbiter_;
  Duration window_length_;
  TimePoint start_time_ = kNever;
  std::vector<LinkFit> fits_;
  UplinkSchedule schedule_;
};

// A probe of a Wi-Fi hop arrives in one or two batches, which give too few samples for a fit. The bytes that have
// arrived by a given time are a lower bound on the rate, however they were batched.
void apply_probe_rate(TimePoint now, Path& path) {
  CapacityArbiter& arbiter = path.link.arbiter;
  const TimePoint start_time = path.probes.get_probe_time();
  const auto& samples = path.log.get_samples();
  const uint64_t first_index = path.log.find_sample_index(start_time);
  if (start_time <= arbiter.get_change_time() || first_index == samples.get_begin_index() ||
      arbiter.get_model().burst_time > 0us || !arbiter.is_delay_informative()) {
    return;
  }
  BitRate rate;
  for (uint64_t index = first_index;
       index < samples.get_end_index() && samples[index].lost_count == samples[first_index - 1].lost_count; ++index) {
    const DelaySample& sample = samples[index];
    const uint64_t byte_count =
        sample.sent_byte_count - path.log.get_trains()[path.log.find_train_index(start_time)].earlier_byte_count;
    const Duration duration = sample.send_time + sample.transit_time - path.delays.get_base_transit_time() - start_time;
    rate = std::max(rate,
                    BitRate::from_transfer(static_cast<double>(byte_count), std::max(duration, 0us) + kQueueTolerance));
  }
  if (rate * kMinRevertedRatio < arbiter.get_rate()) return;
  arbiter.record_delay_fit(now, {.verdict = Verdict::kChanged, .capacity = rate}, start_time);
}

}  // namespace

BitRate get_prior_capacity(const Uplink& uplink) {
  std::vector<BitRate> capacities;
  for (const Path* path : uplink.paths) {
    if (path->link.arbiter.is_measured()) capacities.push_back(path->link.arbiter.get_rate());
  }
  if (capacities.size() < kMinPathsForPrior) return uplink.arbiter.get_rate() * kPriorShareOfUplink;
  const auto quartile = capacities.begin() + (std::ssize(capacities) / 4);
  std::ranges::nth_element(capacities, quartile);
  return *quartile;
}

void CapacityFitter::fit_remote_paths(TimePoint now, Uplink& uplink) {
  if (pending_groups_.empty() && now - short_fit_time_ >= kReportInterval) start_round(now, uplink);
  if (pending_groups_.empty() || now - group_fit_time_ < kWakeupInterval) return;
  group_fit_time_ = now;
  const PathGroup& group = pending_groups_.front();
  SiteFit(now, uplink, group.peers, group.window_length).run(group.includes_uplink);
  if (group.includes_uplink) assign_fair_rates(now, uplink);
  pending_groups_.pop_front();
}

void CapacityFitter::enqueue_groups(TimePoint now, const Uplink& uplink, Duration window_length) {
  std::vector<std::pair<uint64_t, PeerId>> sample_counts;
  for (const Path* path : uplink.paths) {
    if (now - path->log.get_bulk_send_time() > kLogRetention) continue;
    const uint64_t first_index = path->log.find_sample_index(path->log.get_acknowledged_send_time() - window_length);
    sample_counts.emplace_back(path->log.get_samples().get_end_index() - first_index, path->peer);
  }
  std::ranges::sort(sample_counts, std::greater{});
  pending_groups_.push_back({.window_length = window_length, .includes_uplink = true});
  for (const auto& [sample_count, peer] : sample_counts) {
    if (pending_groups_.back().peers.size() == kMaxGroupSize)
      pending_groups_.push_back({.window_length = window_length});
    pending_groups_.back().peers.push_back(peer);
  }
}

void CapacityFitter::start_round(TimePoint now, Uplink& uplink) {
  short_fit_time_ = now;
  uplink.arbiter.set_idle(std::ranges::all_of(
      uplink.paths, [now](const Path* path) { return now - path->log.get_frame_send_time() > kIdleTimeout; }));
  detect_remote_drops(now, uplink);
  enqueue_groups(now, uplink, kShortWindow);
  // Only the long window holds two probes.
  const bool is_probing = std::ranges::any_of(uplink.paths, [&](const Path* path) {
    return path->probes.get_probe_time() > path->log.get_frame_send_time() &&
           now - path->probes.get_probe_time() < kSettlingTime;
  });
  if (now - long_fit_time_ < (is_probing ? kShortWindow : kSettlingTime)) return;
  long_fit_time_ = now;
  enqueue_groups(now, uplink, kLongWindow);
  const BitRate prior_capacity = get_prior_capacity(uplink);
  for (Path* path : uplink.paths) {
    if (now - path->log.get_bulk_send_time() > kLogRetention) path->link.arbiter.record_prior(prior_capacity);
  }
}

void CapacityFitter::fit_local_path(TimePoint now, Path& path) {
  detect_local_drops(now, path);
  const bool is_measured = path.link.arbiter.is_measured();
  if (!is_measured && path.delays.get_queue_delay() < kMinLocalQueueDelay) return;
  if (is_measured) apply_probe_rate(now, path);
  // A slow path is probed, and two probes must fit the window.
  const Duration window_length = is_measured ? 3 * kShortWindow : kShortWindow;
  if (now - path.fits.get_search_time() < kReportInterval) return;
  std::optional<LinkFit> fit = LinkFit::create_fit(path, window_length, path.link.arbiter.get_evidence_time());
  if (!fit) return;
  fit->search_capacity(now, UplinkSchedule{});
  const SearchResult& result = fit->get_result();
  if (!is_measured && result.verdict != Verdict::kChanged) return;
  const bool is_decrease = result.capacity < path.link.arbiter.get_rate();
  if (is_decrease ? result.mean_reduction_us >= static_cast<double>(kMinLocalQueueDelay.count()) : is_measured) {
    fit->apply_result(now);
  }
}

}  // namespace viewcast
