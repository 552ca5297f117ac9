#include "lab/emulator/link_emulator.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cstring>

#include "core/base/error.h"

namespace viewcast::emulator {
namespace {

constexpr int kIdleTimeoutMs = 20;

std::shared_ptr<uint8_t[]> copy_bytes(ByteSpan bytes) {
  auto copy = std::make_shared_for_overwrite<uint8_t[]>(bytes.size());
  std::memcpy(copy.get(), bytes.data(), bytes.size());
  return copy;
}

// The low 32 bits of a time in microseconds, least significant byte first.
constexpr size_t kTrailerSize = 4;

void append_time_trailer(Packet& packet) {
  auto bytes = std::make_shared_for_overwrite<uint8_t[]>(packet.size + kTrailerSize);
  std::memcpy(bytes.get(), packet.bytes.get(), packet.size);
  const auto time_us = static_cast<uint32_t>(std::chrono::ceil<Duration>(packet.time).count());
  for (size_t index = 0; index < kTrailerSize; ++index)
    bytes[packet.size++] = static_cast<uint8_t>(time_us >> (8 * index));
  packet.bytes = std::move(bytes);
}

// Returns the time within 35 minutes of `now` that has the trailer's bits.
Time read_time_trailer(ByteSpan packet, Time now) {
  uint32_t time_us = 0;
  for (size_t index = 0; index < kTrailerSize; ++index)
    time_us |= uint32_t{packet.last(kTrailerSize)[index]} << (8 * index);
  const auto reference_time = std::chrono::floor<Duration>(now);
  return reference_time + Duration(static_cast<int32_t>(time_us - static_cast<uint32_t>(reference_time.count())));
}

// The upper edge of the bucket that holds the percentile.
double get_lateness_percentile_ms(const DeliveryStatistics& statistics, double fraction) {
  size_t bucket = 0;
  for (uint64_t count = 0; static_cast<double>(count) < fraction * static_cast<double>(statistics.packet_count);) {
    count += statistics.lateness_histogram[bucket++];
  }
  return std::chrono::duration<double, std::milli>(DeliveryStatistics::kBucketWidth * bucket).count();
}

}  // namespace

LinkEmulator::LinkEmulator(const scenario::Scenario& scenario, AddressPlan& plan, RunClock clock, size_t worker_count)
    : scenario_(scenario),
      plan_(plan),
      clock_(clock),
      model_(scenario),
      model_time_(clock.read_precise_time()),
      poller_(epoll_create1(EPOLL_CLOEXEC)),
      sent_byte_counts_(plan.get_gateway_count()),
      outboxes_(worker_count) {
  for (size_t port_index = 0; port_index < plan.get_port_count(); ++port_index) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = port_index}};
    const int result = epoll_ctl(poller_.get(), EPOLL_CTL_ADD, plan.get_socket(port_index).get_descriptor(), &event);
    VIEWCAST_ASSERT(result == 0);
  }
  for (size_t index = 0; index < worker_count; ++index)
    workers_.push_back(std::make_unique<DeliveryWorker>(scenario, clock));
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

void LinkEmulator::run_loop(const std::stop_token& stop_token) {
  configure_emulator_thread("emulator-recv");
  std::vector<epoll_event> events(plan_.get_port_count());
  while (!stop_token.stop_requested()) {
    // Everything stamped before poll_time is read in this turn. A later train waits for the next turn, because an
    // earlier one may have reached another socket after that was read.
    const Time poll_time = clock_.read_precise_time();
    const int count =
        epoll_wait(poller_.get(), events.data(), static_cast<int>(events.size()), trains_.empty() ? kIdleTimeoutMs : 0);
    for (int index = 0; index < count; ++index) receive_trains(events[index].data.u64);
    std::ranges::stable_sort(trains_, {}, &Train::time);
    const auto later_trains = std::ranges::upper_bound(trains_, poll_time, {}, &Train::time);
    std::for_each(trains_.begin(), later_trains, [&](const Train& train) { forward_train(train); });
    const bool has_forwarded = later_trains != trains_.begin();
    trains_.erase(trains_.begin(), later_trains);
    for (size_t index = 0; index < workers_.size(); ++index) workers_[index]->submit_packets(outboxes_[index]);
    // Polling in ticks spares the senders the cost of waking this thread for each train.
    if (has_forwarded) clock_.sleep_until(poll_time + kTickInterval);
  }
}

void LinkEmulator::receive_trains(size_t port_index) {
  const Time wall_clock_offset = clock_.read_precise_time() - std::chrono::system_clock::now().time_since_epoch();
  plan_.get_socket(port_index).receive_trains([&](const ReceivedTrain& train) {
    if (train.bytes.empty()) return;
    // The bounds keep a step of the wall clock harmless.
    const Time time = std::clamp(train.wall_time + wall_clock_offset, model_time_, clock_.read_precise_time());
    trains_.push_back(
        {time, port_index, train.source, train.segment_size, train.bytes.size(), copy_bytes(train.bytes)});
  });
}

void LinkEmulator::forward_train(const Train& train) {
  const Time warmup_end_time = from_seconds(scenario_.warmup_s);
  if (model_time_ < warmup_end_time && train.time >= warmup_end_time) model_.reset_statistics(train.time);
  model_time_ = train.time;
  model_.apply_events(model_time_);
  const std::optional<Forwarding> forwarding = plan_.route_datagram(model_, train.port_index, train.source);
  if (!forwarding) return;
  if (forwarding->sending_gateway) sent_byte_counts_[*forwarding->sending_gateway] += train.size;
  for (size_t offset = 0; offset < train.size; offset += train.segment_size) {
    forward_packet(*forwarding, {train.bytes, train.bytes.get() + offset},
                   std::min(train.segment_size, train.size - offset));
  }
}

void LinkEmulator::forward_packet(const Forwarding& forwarding, std::shared_ptr<uint8_t[]> bytes, size_t size) {
  Time arrival_time = model_time_;
  if (forwarding.is_from_other_machine) {
    if (size <= kTrailerSize) return;
    arrival_time = std::max(arrival_time, read_time_trailer({bytes.get(), size}, model_time_));
    size -= kTrailerSize;
  }
  const network_model::Transit transit = forwarding.passes_link
                                             ? model_.send_packet(model_time_, forwarding.route, size)
                                             : network_model::Transit{.copy_count = 1, .arrival_time = arrival_time};
  const auto add_packet = [&](std::shared_ptr<uint8_t[]> packet_bytes) {
    Packet packet{.bytes = std::move(packet_bytes),
                  .socket = forwarding.socket,
                  .time = transit.arrival_time + forwarding.added_delay,
                  .destination = forwarding.destination,
                  .route = forwarding.route,
                  .size = static_cast<uint16_t>(size),
                  .passes_downlink = forwarding.passes_downlink,
                  .is_to_other_machine = forwarding.is_to_other_machine};
    if (packet.is_to_other_machine) {
      append_time_trailer(packet);
      packet.time = model_time_;
    }
    outboxes_[forwarding.site_index % workers_.size()].push_back(std::move(packet));
  };
  if (transit.copy_count == 0) return;
  if (transit.copy_count > 1) add_packet(copy_bytes({bytes.get(), size}));
  if (transit.is_corrupted) model_.corrupt_payload({bytes.get(), size});
  add_packet(std::move(bytes));
}

SiteReport LinkEmulator::make_site_report(size_t site_index, Time now) const {
  SiteReport report{
      .uplink = model_.get_uplink(site_index).get_statistics(now),
      .downlink = workers_[site_index % workers_.size()]->get_model().get_downlink(site_index).get_statistics(now)};
  for (uint32_t destination = 0; destination < scenario_.sites.size(); ++destination) {
    const auto* link =
        model_.find_link({.source_index = static_cast<uint32_t>(site_index), .destination_index = destination});
    if (link != nullptr) report.link_queue_drop_count += link->get_fifo().get_statistics(now).dropped_packet_count;
  }
  return report;
}

EmulatorReport LinkEmulator::stop() {
  thread_ = {};
  EmulatorReport report;
  DeliveryStatistics total;
  for (const auto& worker : workers_) {
    worker->stop();
    const DeliveryStatistics& statistics = worker->get_statistics();
    total.packet_count += statistics.packet_count;
    total.max_lateness = std::max(total.max_lateness, statistics.max_lateness);
    std::ranges::transform(total.lateness_histogram, statistics.lateness_histogram, total.lateness_histogram.begin(),
                           std::plus{});
    report.byte_count += statistics.byte_count;
    report.train_count += statistics.train_count;
    report.kernel_drop_count += statistics.refused_packet_count;
  }
  report.packet_count = total.packet_count;
  report.lateness_p50_ms = get_lateness_percentile_ms(total, 0.5);
  report.lateness_p99_ms = get_lateness_percentile_ms(total, 0.99);
  report.lateness_max_ms = std::chrono::duration<double, std::milli>(total.max_lateness).count();
  for (size_t index = 0; index < plan_.get_port_count(); ++index)
    report.kernel_drop_count += plan_.get_socket(index).read_drop_count();
  const Time now = clock_.read_precise_time();
  for (size_t index = 0; index < scenario_.sites.size(); ++index) report.sites.push_back(make_site_report(index, now));
  return report;
}

}  // namespace viewcast::emulator
