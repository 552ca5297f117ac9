#include "core/capacity/sample_interval.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kEvenArrivalTolerance = 3ms;

// A lower bound on the transit time from when the packet left this process.
Duration get_network_time(const DelaySample& sample) {
  return sample.transit_time - sample.send_delay;
}

}  // namespace

Duration get_serialization_time(const Path& path) {
  // The link, and the uplink and downlink together.
  return std::min<Duration>(2 * path.link.arbiter.get_rate().get_transfer_time(kTypicalPacketSize), 15ms);
}

Duration get_queue_delay(const Path& path, const DelaySample& sample) {
  return get_network_time(sample) - path.delays.get_base_transit_time() - get_serialization_time(path);
}

std::optional<SampleInterval> find_interval(const Path& path, TimePoint start_time, TimePoint end_time) {
  const uint64_t begin_index = path.log.find_sample_index(start_time);
  const uint64_t end_index = path.log.find_sample_index(end_time);
  return begin_index < end_index ? std::optional(SampleInterval(path, begin_index, end_index - 1)) : std::nullopt;
}

SampleInterval::SampleInterval(const Path& path, uint64_t first_index, uint64_t last_index)
    : path_(&path),
      first_index_(first_index),
      last_index_(last_index),
      first_(path.log.get_samples()[first_index]),
      last_(path.log.get_samples()[last_index]) {}

double SampleInterval::get_packet_count() const {
  return static_cast<double>(last_.packet_number - first_.packet_number);
}

double SampleInterval::get_lost_count() const {
  return std::clamp(static_cast<double>(last_.lost_count - first_.lost_count), 0.0, get_packet_count());
}

double SampleInterval::get_sent_byte_count() const {
  return static_cast<double>(last_.sent_byte_count - first_.sent_byte_count);
}

double SampleInterval::get_received_byte_count() const {
  return get_sent_byte_count() * (1 - (get_lost_count() / std::max(1.0, get_packet_count())));
}

double SampleInterval::get_passed_byte_count() const {
  return std::min(get_sent_byte_count(), get_received_byte_count() / (1 - path_->loss.get_loss_ratio()));
}

auto SampleInterval::get_samples() const {
  return std::views::iota(first_index_, last_index_ + 1) |
         std::views::transform([this](uint64_t index) { return path_->log.get_samples()[index]; });
}

Duration SampleInterval::get_min_transit_time() const {
  return std::ranges::min(get_samples(), {}, &DelaySample::transit_time).transit_time;
}

Duration SampleInterval::get_min_unpaced_transit_time() const {
  return std::ranges::min(get_samples() | std::views::transform([this](const DelaySample& sample) {
                            return get_network_time(sample) - path_->log.get_trains()[sample.train_index].backlog;
                          }));
}

Duration SampleInterval::get_min_queue_delay() const {
  return get_queue_delay(*path_, std::ranges::min(get_samples(), {}, get_network_time));
}

Duration SampleInterval::get_max_queue_delay() const {
  return get_queue_delay(*path_, std::ranges::max(get_samples(), {}, get_network_time));
}

Duration SampleInterval::get_mean_queue_delay() const {
  double sum_s = 0;
  double count = 0;
  for (const DelaySample& sample : get_samples()) {
    if (!sample.is_exact()) continue;
    sum_s += to_seconds(get_queue_delay(*path_, sample));
    ++count;
  }
  return from_seconds(sum_s / std::max(1.0, count));
}

bool SampleInterval::has_even_arrivals() const {
  const double span_s = to_seconds(get_arrival_span());
  const double received_byte_count = std::max(1.0, get_received_byte_count());
  double byte_count = 0;
  double deviation_sum_s = 0;
  for (uint64_t index = first_index_ + 1; index <= last_index_; ++index) {
    byte_count += SampleInterval(*path_, index - 1, index).get_received_byte_count();
    const double elapsed_s = to_seconds(SampleInterval(*path_, first_index_, index).get_arrival_span());
    deviation_sum_s += std::abs(elapsed_s - (span_s * byte_count / received_byte_count));
  }
  // Which packets were lost, small or large ones, is unknown.
  const double tolerance_s =
      to_seconds(kEvenArrivalTolerance) +
      std::min(to_seconds(kEvenArrivalTolerance), span_s * kTypicalPacketSize / received_byte_count);
  return deviation_sum_s <= tolerance_s * static_cast<double>(last_index_ - first_index_);
}

bool SampleInterval::is_downlink_contended() const {
  const auto contended_count = std::ranges::count_if(get_samples(), &DelaySample::is_downlink_contended);
  return static_cast<uint64_t>(contended_count) * 4 > (last_index_ - first_index_ + 1) * 3;
}

}  // namespace viewcast
