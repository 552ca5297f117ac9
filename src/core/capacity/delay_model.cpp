#include "core/capacity/delay_model.h"

#include <algorithm>
#include <cmath>

#include "core/capacity/virtual_queue.h"

namespace viewcast {
namespace {

constexpr size_t kMinSegmentSamples = 3;

// The backlog that causes no delay.
double get_burst_us(const BottleneckModel& model) {
  return to_microseconds(model.drop_backlog.value_or(model.burst_time));
}

}  // namespace

void UplinkSchedule::replay_log(const UplinkLog& log, TimePoint start_time, const BottleneckModel& model,
                                BitRate configured_rate) {
  first_index_ = log.find_partition_index([&](const UplinkTrain& train) { return train.send_time < start_time; });
  services_.resize(log.get_end_index() - first_index_);
  if (model.competing_flow_count) {
    replay_fair_queue(log, model.rate, *model.competing_flow_count, services_);
    for (TrainService& service : services_) service.start_time_us -= get_burst_us(model);
    return;
  }
  const BitRate line_rate = model.competition == Competition::kUnresponsive ? configured_rate : model.rate;
  const double line_us_per_byte = get_microseconds_per_byte(std::max(model.rate, line_rate));
  const double drain_us_per_byte = get_microseconds_per_byte(model.rate);
  const double share = line_us_per_byte / drain_us_per_byte;
  double idle_time_us = to_microseconds(kDistantPast);
  for (size_t offset = 0; offset < services_.size(); ++offset) {
    const UplinkTrain& train = log[first_index_ + offset];
    const double send_time_us = to_microseconds(train.send_time);
    const double backlog_us = std::max(0.0, idle_time_us - send_time_us);
    services_[offset] = {send_time_us + (share * backlog_us) - get_burst_us(model), line_us_per_byte};
    idle_time_us = send_time_us + backlog_us + (static_cast<double>(train.byte_count) * drain_us_per_byte);
  }
}

TrainService UplinkSchedule::get_service(const SentTrain& train) const {
  const uint64_t offset = train.uplink_index - first_index_;
  return offset < services_.size() ? services_[offset] : TrainService{to_microseconds(train.send_time)};
}

SampleWindow::SampleWindow(const SendLog& log, TimePoint start_time, TimePoint evidence_time, const TransitBound& bound)
    : log_(&log),
      first_train_index_(log.find_train_index(std::max(start_time - kWarmupTime, evidence_time))),
      first_sample_index_(log.find_sample_index(std::max(start_time, evidence_time))),
      bound_(bound) {
  const auto& samples = log.get_samples();
  for (uint64_t end_index = samples.get_end_index(); end_index > first_sample_index_;) {
    const TimePoint segment_start_time = samples[end_index - 1].send_time - kReportInterval;
    uint64_t begin_index = end_index;
    size_t exact_count = 0;
    while (begin_index > first_sample_index_ && samples[begin_index - 1].send_time > segment_start_time) {
      if (samples[--begin_index].is_exact()) ++exact_count;
    }
    if (exact_count >= kMinSegmentSamples) {
      segments_.push_back({.begin_index = begin_index, .end_index = end_index});
      degrees_of_freedom_ += exact_count - 1;
    }
    end_index = begin_index;
  }
}

void SampleWindow::append_errors(const UplinkSchedule& uplink, const BottleneckModel& link,
                                 std::vector<double>& errors_us) const {
  compute_residuals(uplink, link);
  for (const Segment& segment : segments_) errors_us.push_back(compute_segment_error(segment));
}

void SampleWindow::compute_residuals(const UplinkSchedule& uplink, const BottleneckModel& link) const {
  const auto& trains = log_->get_trains();
  const auto& samples = log_->get_samples();
  const double link_us_per_byte = get_microseconds_per_byte(link.rate);
  const double link_burst_us = get_burst_us(link);
  double idle_time_us = to_microseconds(kDistantPast);
  residuals_us_.clear();
  uint64_t sample_index = first_sample_index_;
  for (uint64_t train_index = first_train_index_; sample_index < samples.get_end_index(); ++train_index) {
    const SentTrain& train = trains[train_index];
    const TrainService service = uplink.get_service(train);
    const double uplink_packet_us = train.packet_size * service.microseconds_per_byte;
    const double link_packet_us = train.packet_size * link_us_per_byte;
    const auto get_entry_time_us = [&](double packet_count) {
      return std::max(to_microseconds(train.send_time), service.start_time_us + (packet_count * uplink_packet_us));
    };
    double link_start_time_us = std::max(idle_time_us, get_entry_time_us(1));
    // Without the link's token bucket.
    const auto get_exit_time_us = [&](double packet_count) {
      return std::max(link_start_time_us + (packet_count * link_packet_us),
                      get_entry_time_us(packet_count) + link_packet_us);
    };
    for (; sample_index < samples.get_end_index() && samples[sample_index].train_index == train_index; ++sample_index) {
      const DelaySample& sample = samples[sample_index];
      const int64_t overflow_count =
          are_all_losses_overflows_ && sample_index > samples.get_begin_index()
              ? std::max<int64_t>(sample.lost_count - samples[sample_index - 1].lost_count, 0)
              : sample.overflow_count;
      link_start_time_us -= static_cast<double>(overflow_count) * link_packet_us;
      const auto packet_count = static_cast<double>(sample.packet_number - train.first_packet_number + 1);
      const double exit_time_us =
          std::max(get_exit_time_us(packet_count) - link_burst_us, get_entry_time_us(packet_count));
      residuals_us_.push_back(to_microseconds(sample.send_time + sample.transit_time) - exit_time_us);
    }
    idle_time_us = get_exit_time_us(train.packet_count);
  }
}

double SampleWindow::compute_segment_error(const Segment& segment) const {
  const auto& samples = log_->get_samples();
  sorted_residuals_us_.clear();
  for (uint64_t index = segment.begin_index; index < segment.end_index; ++index) {
    if (samples[index].is_exact()) sorted_residuals_us_.push_back(residuals_us_[index - first_sample_index_]);
  }
  const auto median = sorted_residuals_us_.begin() + (std::ssize(sorted_residuals_us_) - 1) / 2;
  std::ranges::nth_element(sorted_residuals_us_, median);
  const double transit_us = samples[segment.end_index - 1].send_time <= bound_.end_time
                                ? std::max(*median, static_cast<double>(bound_.transit_time.count()))
                                : *median;
  double error_us = 0;
  for (uint64_t index = segment.begin_index; index < segment.end_index; ++index) {
    const double excess_us = residuals_us_[index - first_sample_index_] - transit_us;
    // The downlink or aggregation can explain a late packet, but not an early one.
    if (excess_us < 0 || samples[index].is_exact()) error_us += std::abs(excess_us);
  }
  return error_us;
}

}  // namespace viewcast
