#include "capacity/capacity_fitter.h"

#include <algorithm>
#include <ranges>

#include "capacity/capacity_search.h"
#include "capacity/delay_model.h"
#include "capacity/overload_detector.h"
#include "capacity/sample_interval.h"

namespace viewcast {
namespace {

using Verdict = SearchResult::Verdict;

constexpr Duration kShortWindow = 300ms;
constexpr Duration kLongWindow = 2s;
constexpr Duration kLongFitInterval = 400ms;
constexpr double kMinShortWindowChange = 0.05;
constexpr double kLargeChange = 0.15;
constexpr Duration kTransitTolerance = 1ms;
constexpr size_t kMinDegreesOfFreedom = 5;
// Inside a site, the time that a busy process takes to read a burst resembles a queue of a few milliseconds.
constexpr double kMinLocalDecreaseEvidenceUs = 5000;
// Jitter delays packets in a burst more than single ones, which resembles a short queue.
constexpr double kDecreaseEvidenceUsPerRatio = 5000;

constexpr double kIncreaseEvidenceUsPerRatio = 2500;
constexpr double kMaxIncreaseEvidenceUs = 500;
constexpr double kMinEvidenceAgainstOperatorUs = 600;

constexpr double kRecoveredShare = 0.9;
constexpr Duration kUplinkSettlingTime = 1s;

struct LinkFit {
  Path* path;
  TimePoint start_time;
  SampleWindow window;
  SearchDirection direction;
  SearchResult result;
};

bool has_fresh_bulk_samples(const Path& path, TimePoint since_time) {
  const auto& samples = path.log.get_samples();
  return !samples.empty() && samples.back().send_time > since_time && path.bulk_send_time > since_time;
}

// Withdraws a change that the window is too short or the evidence too weak for.
void filter_result(SearchResult& result, const Bottleneck& bottleneck, Duration window_length) {
  const BitRate current_capacity = bottleneck.get_capacity();
  const double ratio = result.capacity / current_capacity;
  // The missing backlog is all the evidence that an increase can have.
  const double backlog_share = to_seconds(bottleneck.get_backlog_limit()) / to_seconds(kPacedBacklog);
  const bool is_too_fine = window_length == kShortWindow && std::abs(ratio - 1) < kMinShortWindowChange;
  const double min_reduction_us =
      ratio < 1
          ? kDecreaseEvidenceUsPerRatio * (1 - ratio)
          : std::min(kIncreaseEvidenceUsPerRatio * (ratio - 1), kMaxIncreaseEvidenceUs) * backlog_share * backlog_share;
  const bool is_too_weak = result.mean_reduction_us < min_reduction_us;
  if (is_too_fine || is_too_weak) result = {.capacity = current_capacity, .is_upper_bound = is_too_fine};
}

// Older samples would outvote those that are to confirm such a change, so even a suspicion discards them.
bool is_large_change(const SearchResult& result, BitRate current_capacity) {
  return result.verdict != Verdict::kUnchanged && std::abs((result.capacity / current_capacity) - 1) > kLargeChange;
}

std::optional<LinkFit> make_link_fit(Path& path, Duration window_length, TimePoint evidence_time) {
  if (path.log.get_samples().empty()) return std::nullopt;
  const TimePoint start_time = path.log.get_samples().back().send_time - window_length;
  if (path.bulk_send_time < start_time) return std::nullopt;
  SampleWindow window(
      path.log, start_time, std::max(evidence_time, path.evidence_time),
      {.transit_time = std::min(path.unqueued_transit_minimum.get_minimum(), path.long_transit_minimum.get_minimum()) -
                       kTransitTolerance,
       .end_time = path.unqueued_send_time});
  if (window.get_degrees_of_freedom() < kMinDegreesOfFreedom) return std::nullopt;
  const uint64_t first_index = path.log.find_sample_index(std::max({start_time, evidence_time, path.evidence_time}));
  const SampleInterval interval(path, first_index, path.log.get_samples().get_end_index() - 1);
  // Lost packets, and a queue that drains, both make delays fall below the model's without any spare capacity.
  const bool is_congested =
      path.loss_trial.is_loss_unexplained(interval.get_packet_count(), interval.get_lost_count()) ||
      interval.get_mean_queue_delay() > kCongestedDelay;
  return LinkFit{.path = &path,
                 .start_time = start_time,
                 .window = std::move(window),
                 .direction = is_congested ? SearchDirection::kDown : SearchDirection::kBoth};
}

void search_link(LinkFit& fit, const UplinkSchedule& schedule, Duration window_length) {
  const auto compute_errors = [&](BitRate capacity) {
    std::vector<double> errors_us;
    fit.window.append_errors(schedule, capacity, errors_us);
    return errors_us;
  };
  const BitRate capacity = fit.path->link.get_capacity();
  fit.result = search_capacity(compute_errors, fit.window.get_degrees_of_freedom(), capacity, fit.direction);
  filter_result(fit.result, fit.path->link, fit.path->is_measured ? window_length : kLongWindow);
}

// The queue that traffic above the new capacity has left in the network must drain before more is sent.
Duration get_standing_delay(const Path& path) {
  return get_queue_delay(path, path.log.get_samples().back());
}

void apply_link_fit(TimePoint now, const LinkFit& fit) {
  Path& path = *fit.path;
  const SearchResult& result = fit.result;
  const bool is_accepted = result.verdict == Verdict::kChanged || (result.verdict == Verdict::kSuspected &&
                                                                   !path.is_measured && path.kind == PathKind::kRemote);
  if (result.verdict == Verdict::kSuspected || (is_accepted && !result.is_upper_bound)) path.is_probe_requested = true;
  if (result.is_upper_bound && result.verdict != Verdict::kSuspected) {
    path.confirmed_time = std::max(path.confirmed_time, fit.start_time);
    path.is_measured = true;
  }
  if (is_accepted || (is_large_change(result, path.link.get_capacity()) && now - path.evidence_time > kLongWindow)) {
    path.evidence_time = std::max(path.evidence_time, fit.start_time - SampleWindow::kWarmupTime);
  }
  if (!is_accepted) return;
  if (result.capacity < path.link.get_capacity()) path.link.get_queue().raise_backlog(now, get_standing_delay(path));
  set_link_capacity(now, path, path.link.limit_increase(now, result.capacity));
}

// One window of all kRemote paths.
class SiteFit {
 public:
  SiteFit(TimePoint now, Uplink& uplink, Duration window_length)
      : now_(now), uplink_(&uplink), window_length_(window_length) {
    for (Path* path : uplink.paths) {
      std::optional<LinkFit> fit = make_link_fit(*path, window_length, uplink.evidence_time);
      // A path that has stopped reporting says nothing about the present.
      if (!fit || now - fit->start_time > window_length + path->round_trip_time + 250ms) continue;
      start_time_ = std::min(start_time_, fit->start_time);
      fits_.push_back(std::move(*fit));
    }
  }

  void run() {
    if (fits_.empty()) return;
    replay_uplink(uplink_->bottleneck.get_capacity());
    for (LinkFit& fit : fits_) search_link(fit, schedule_, window_length_);
    SearchResult result = search_uplink(SearchDirection::kDown);
    if (result.verdict == Verdict::kUnchanged || !is_uplink_the_cause(result)) result = search_uplink_increase();
    if (result.verdict == Verdict::kSuspected) uplink_->is_probe_requested = true;
    if (is_large_change(result, uplink_->bottleneck.get_capacity()) && now_ - uplink_->evidence_time > kLongWindow) {
      uplink_->evidence_time = std::max(uplink_->evidence_time, start_time_);
    }
    if (result.verdict == Verdict::kChanged && apply_uplink_fit(result)) return;
    // The links would take up the error that remains in a new estimate of the uplink.
    if (now_ - uplink_->bottleneck.get_change_time() < kUplinkSettlingTime) return;
    for (const LinkFit& fit : fits_) apply_link_fit(now_, fit);
  }

 private:
  void replay_uplink(BitRate capacity) {
    schedule_.replay_log(uplink_->log, std::max(start_time_ - SampleWindow::kWarmupTime, uplink_->evidence_time),
                         capacity);
  }

  // An increase of the uplink must explain what faster links cannot. A link that the traffic has not filled may be
  // as fast as its estimate or far faster, whichever fits better.
  void append_link_errors(const LinkFit& fit, SearchDirection direction, std::vector<double>& errors_us) const {
    const BitRate capacity = fit.path->link.get_capacity();
    const size_t first_index = errors_us.size();
    fit.window.append_errors(
        schedule_, direction == SearchDirection::kUp ? std::max(capacity, fit.result.capacity) : capacity, errors_us);
    if (direction == SearchDirection::kDown || fit.result.is_upper_bound) return;
    std::vector<double> unlimited_errors_us;
    fit.window.append_errors(schedule_, kMaxCapacity, unlimited_errors_us);
    const std::span link_errors_us = std::span(errors_us).subspan(first_index);
    if (sum_errors(unlimited_errors_us) < sum_errors(link_errors_us))
      std::ranges::copy(unlimited_errors_us, link_errors_us.begin());
  }

  SearchResult search_uplink(SearchDirection direction) {
    auto fits = fits_ | std::views::filter([&](const LinkFit& fit) {
                  return direction == SearchDirection::kDown || fit.direction == SearchDirection::kBoth;
                });
    if (fits.empty()) return {};
    const auto compute_errors = [&](BitRate capacity) {
      replay_uplink(capacity);
      std::vector<double> errors_us;
      for (const LinkFit& fit : fits) append_link_errors(fit, direction, errors_us);
      return errors_us;
    };
    size_t degrees_of_freedom = 0;
    for (const LinkFit& fit : fits) degrees_of_freedom += fit.window.get_degrees_of_freedom();
    const BitRate current_capacity = uplink_->bottleneck.get_capacity();
    SearchResult result = search_capacity(compute_errors, degrees_of_freedom, current_capacity, direction);
    filter_result(result, uplink_->bottleneck, window_length_);
    if (current_capacity == uplink_->configured_capacity && result.mean_reduction_us < kMinEvidenceAgainstOperatorUs) {
      result.verdict = Verdict::kUnchanged;
    }
    return result;
  }

  SearchResult search_uplink_increase() {
    if (uplink_->bottleneck.get_capacity() == uplink_->bottleneck.get_limit()) return {};
    const SearchResult result = search_uplink(SearchDirection::kUp);
    if (result.is_upper_bound && result.verdict == Verdict::kUnchanged)
      uplink_->confirmed_time = std::max(uplink_->confirmed_time, start_time_);
    return result;
  }

  // With one path, a slower uplink and a slower link look alike; the link is the cheaper mistake.
  [[nodiscard]] bool is_uplink_the_cause(const SearchResult& decrease) const {
    double link_reduction_us = 0;
    int affected_count = 0;
    for (const LinkFit& fit : fits_) {
      if (fit.result.capacity >= fit.path->link.get_capacity()) continue;
      link_reduction_us += fit.result.error_reduction_us;
      ++affected_count;
    }
    return decrease.error_reduction_us > link_reduction_us * (affected_count > 1 ? 0.9 : 1.25);
  }

  // Returns whether the capacity changed.
  bool apply_uplink_fit(const SearchResult& result) {
    const BitRate old_capacity = uplink_->bottleneck.get_capacity();
    // The search stops at a lower bound, so one that comes close to the operator's figure confirms that figure.
    const BitRate recovered_capacity = uplink_->configured_capacity * kRecoveredShare;
    const BitRate capacity = uplink_->bottleneck.limit_increase(now_, result.capacity);
    const bool is_recovered = old_capacity < recovered_capacity && capacity > recovered_capacity;
    set_uplink_capacity(now_, *uplink_, is_recovered ? uplink_->configured_capacity : capacity);
    if (uplink_->bottleneck.get_capacity() == old_capacity) return false;
    uplink_->evidence_time = std::max(uplink_->evidence_time, start_time_);
    if (result.capacity > old_capacity) {
      uplink_->is_probe_requested = !result.is_upper_bound && !is_recovered;
      return true;
    }
    for (Path* path : uplink_->paths) undo_link_decrease(*path, start_time_);
    Duration standing_delay = Duration::max();
    for (const LinkFit& fit : fits_) standing_delay = std::min(standing_delay, get_standing_delay(*fit.path));
    uplink_->bottleneck.get_queue().raise_backlog(now_, standing_delay);
    return true;
  }

  TimePoint now_;
  Uplink* uplink_;
  Duration window_length_;
  TimePoint start_time_ = kNever;
  std::vector<LinkFit> fits_;
  UplinkSchedule schedule_;
};

}  // namespace

void CapacityFitter::fit_remote_paths(TimePoint now, Uplink& uplink) {
  if (now - short_fit_time_ < kFitInterval) return;
  short_fit_time_ = now;
  SiteFit(now, uplink, kShortWindow).run();
  if (now - long_fit_time_ < kLongFitInterval) return;
  long_fit_time_ = now;
  SiteFit(now, uplink, kLongWindow).run();
  const BitRate prior_capacity = get_prior_capacity(uplink);
  for (Path* path : uplink.paths) {
    if (!path->is_measured && now - path->bulk_send_time > kLogRetention) path->link.set_capacity(prior_capacity);
  }
}

void CapacityFitter::fit_local_path(TimePoint now, Path& path) {
  const Duration window_length = path.is_measured ? 2 * kShortWindow : kShortWindow;
  if (now - path.long_fit_time < window_length / 3 || !has_fresh_bulk_samples(path, now - window_length)) return;
  path.long_fit_time = now;
  if (!path.is_measured && path.queue_delay < from_milliseconds(kMinLocalDecreaseEvidenceUs / 1e3)) return;
  std::optional<LinkFit> fit = make_link_fit(path, window_length, kDistantPast);
  if (!fit) return;
  search_link(*fit, UplinkSchedule{}, window_length);
  const bool is_decrease = fit->result.capacity < path.link.get_capacity();
  if (is_decrease ? fit->result.mean_reduction_us >= kMinLocalDecreaseEvidenceUs : path.is_measured) {
    apply_link_fit(now, *fit);
  }
}

}  // namespace viewcast
