#include "core/capacity/link_fit.h"

#include <algorithm>

#include "core/capacity/sample_interval.h"

namespace viewcast {
namespace {

using Verdict = SearchResult::Verdict;

constexpr size_t kMinDegreesOfFreedom = 5;
constexpr double kMaxIncreaseEvidenceUs = 500;

}  // namespace

LinkFit::LinkFit(Path& path, Duration window_length, TimePoint evidence_time)
    : path_(&path),
      window_length_(window_length),
      start_time_(path.log.get_samples().back().send_time - window_length),
      window_(path.log, start_time_, evidence_time, path.delays.get_transit_bound()),
      result_{.capacity = path.link.arbiter.get_rate()} {}

std::optional<LinkFit> LinkFit::create_fit(Path& path, Duration window_length, TimePoint evidence_time) {
  const auto& samples = path.log.get_samples();
  if (samples.empty() || samples.back().send_time - path.log.get_bulk_send_time() > window_length) return std::nullopt;
  LinkFit fit(path, window_length, evidence_time);
  if (fit.get_degrees_of_freedom() < kMinDegreesOfFreedom) return std::nullopt;
  const uint64_t first_index = path.log.find_sample_index(std::max(fit.start_time_, evidence_time));
  const SampleInterval interval(path, first_index, samples.get_end_index() - 1);
  fit.packet_count_ = interval.get_packet_count();
  fit.lost_count_ = interval.get_lost_count();
  fit.is_congested_ = path.loss.is_excess_loss(fit.packet_count_, fit.lost_count_) ||
                      interval.get_mean_queue_delay() > kCongestedDelay ||
                      interval.get_max_queue_delay() > 3 * kCongestedDelay;
  return fit;
}

std::vector<double> LinkFit::compute_errors(const UplinkSchedule& schedule, const BottleneckModel& model) const {
  std::vector<double> errors_us;
  window_.append_errors(schedule, model, errors_us);
  return errors_us;
}

std::pair<double, double> LinkFit::measure_error(const UplinkSchedule& schedule) const {
  return {sum_errors(compute_errors(schedule, path_->link.arbiter.get_model())),
          path_->fits.get_noise_us() * static_cast<double>(get_degrees_of_freedom())};
}

double LinkFit::measure_least_error(TimePoint now, const UplinkSchedule& schedule) const {
  const double error_us = measure_error(schedule).first;
  const BitRate peak_rate = path_->link.arbiter.get_peak_rate(now);
  if (peak_rate == path_->link.arbiter.get_rate()) return error_us;
  return std::min(error_us, sum_errors(compute_errors(schedule, {.rate = peak_rate})));
}

void LinkFit::search_capacity(TimePoint now, const UplinkSchedule& schedule) {
  const CapacityArbiter& arbiter = path_->link.arbiter;
  if (!arbiter.is_delay_informative()) return;
  const auto compute_least_errors = [&](BottleneckModel model) {
    std::vector<double> errors_us = compute_errors(schedule, model);
    if (arbiter.get_model().burst_time < kMaxBurstTime || model.rate <= arbiter.get_rate()) return errors_us;
    // The search tries higher rates without a bucket of kMaxBurstTime. Even the highest then predicts as long a queue
    // for a burst as the current model does, so a much faster link shows only in a model that keeps the bucket's bytes.
    model.burst_time = from_seconds(to_seconds(kMaxBurstTime) * (arbiter.get_rate() / model.rate));
    std::vector<double> bucket_errors_us = compute_errors(schedule, model);
    return sum_errors(bucket_errors_us) < sum_errors(errors_us) ? bucket_errors_us : errors_us;
  };
  result_ = viewcast::search_capacity(compute_least_errors, get_degrees_of_freedom(), arbiter.get_model(),
                                      is_congested_ ? SearchDirection::kDown : SearchDirection::kBoth);
  // Probes overflow the short queue of a link that has become slow, and the dropped packets delay no later ones. That
  // resembles spare capacity, so an increase must also hold if every loss was an overflow.
  if (result_.capacity > arbiter.get_rate() && lost_count_ > 0 && arbiter.is_far_below_peak_rate(now)) {
    window_.set_all_losses_as_overflows(true);
    result_ = viewcast::search_capacity(compute_least_errors, get_degrees_of_freedom(), arbiter.get_model(),
                                        SearchDirection::kUp);
    window_.set_all_losses_as_overflows(false);
  }
  has_searched_ = true;
  if (window_length_ < kLongWindow) path_->fits.record_search(now, result_.noise_us);
  filter_result(result_, arbiter.get_model(), arbiter.is_measured() ? window_length_ : kLongWindow);
}

void LinkFit::apply_result(TimePoint now) const {
  if (!has_searched_) return;
  Bottleneck& link = path_->link;
  const BitRate old_rate = link.arbiter.get_rate();
  link.arbiter.record_delay_fit(now, result_, start_time_ - SampleWindow::kWarmupTime);
  if (link.arbiter.get_rate() >= old_rate) return;
  link.queue.raise_backlog(now, get_standing_delay());
  // Packets that left at twice the new rate may have overflowed the queue, even if no report shows that yet.
  if (is_congested_ || link.arbiter.get_rate() < old_rate / 2) link.arbiter.discard_evidence(now);
}

// An increase of the uplink must explain what faster links cannot. A link that the traffic has not filled may be as
// fast as its estimate or far faster, whichever fits better. One that was measured at the uplink's rate says nothing of
// its own, and must not explain the uplink's queue.
void LinkFit::append_errors(const UplinkSchedule& schedule, SearchDirection direction, BitRate uplink_rate,
                            std::vector<double>& errors_us) const {
  BottleneckModel model = path_->link.arbiter.get_model();
  const bool is_increase = direction == SearchDirection::kUp;
  const size_t first_index = errors_us.size();
  if (is_increase)
    model.rate = is_within_step(model.rate, uplink_rate) ? kMaxCapacity : std::max(model.rate, result_.capacity);
  window_.append_errors(schedule, model, errors_us);
  if (!is_increase || result_.is_upper_bound) return;
  const std::vector<double> unlimited_errors_us = compute_errors(schedule, {.rate = kMaxCapacity});
  const std::span link_errors_us = std::span(errors_us).subspan(first_index);
  if (sum_errors(unlimited_errors_us) < sum_errors(link_errors_us)) {
    std::ranges::copy(unlimited_errors_us, link_errors_us.begin());
  }
}

Duration LinkFit::get_standing_delay() const {
  return get_queue_delay(*path_, path_->log.get_samples().back());
}

void filter_result(SearchResult& result, const BottleneckModel& model, Duration window_length) {
  const double change = (result.capacity / model.rate) - 1;
  // A real change alters the mean paced backlog in proportion, so it must reduce the mean error by as much. Jitter,
  // which delays packets in a burst more than single ones, resembles a smaller queue. An increase needs half of that,
  // since the missing backlog is all the evidence that it can have.
  const double mean_backlog_us = to_microseconds(kPacedBacklog) / 2;
  const double min_reduction_us =
      change < 0 ? mean_backlog_us * -change
                 : std::min(mean_backlog_us * change / 2, kMaxIncreaseEvidenceUs) * model.get_backlog_share();
  const bool is_too_fine = window_length == kShortWindow && std::abs(change) < kRateTolerance;
  if (result.verdict != Verdict::kUnchanged && (is_too_fine || result.mean_reduction_us < min_reduction_us)) {
    result = {.capacity = model.rate,
              .is_upper_bound = is_too_fine && result.is_upper_bound,
              .burst_time = result.burst_time};
  }
  if (result.verdict != Verdict::kChanged && window_length == kShortWindow) result.burst_time.reset();
}

}  // namespace viewcast
