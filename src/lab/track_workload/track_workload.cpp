#include "lab/track_workload/track_workload.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/error.h"
#include "core/base/random.h"
#include "sdk/client/track_endpoint.h"

namespace viewcast::simulator {
namespace {

ByteVector make_payload(uint64_t sequence, size_t size) {
  ByteVector payload(size);
  for (size_t index = 0; index < size; ++index) payload[index] = static_cast<uint8_t>((sequence * 31 + index) % 251);
  return payload;
}

class PublisherProgram final : public Program, Endpoint {
 public:
  PublisherProgram(ProgramEnvironment environment, PublisherRecord& record)
      : environment_(std::move(environment)), record_(record), source_(record.source) {}

  Endpoint& get_endpoint() override { return *this; }
  Duration advance(Duration now) override {
    if (now < source_.start_time) return source_.start_time;
    if (now >= source_.end_time) {
      exit_process(now);
      return now + 1h;
    }
    if (now >= source_.pause_start_time && now < source_.pause_end_time) {
      capture_time_ = source_.pause_end_time;
      if (!source_.runs_during_pause) return capture_time_;
    }
    if (!endpoint_) create_endpoint(now);
    if (now >= capture_time_) publish_message(now);
    const TimePoint next_time = advance(environment_.clock.to_local_time(now));
    if (endpoint_->count_unacknowledged_messages() == 0) record_.acknowledged_count = record_.capture_times.size();
    return std::min({capture_time_, source_.end_time, environment_.clock.to_true_time(next_time)});
  }

 private:
  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    if (endpoint_) endpoint_->receive_datagram(now, source, datagram);
  }
  TimePoint advance(TimePoint now) override { return endpoint_->advance(now); }

  [[nodiscard]] Duration get_period() const { return Duration(1s) / source_.messages_per_second; }

  void create_endpoint(Duration now) {
    const viewcast_track_client_options options{
        .format = source_.format.c_str(),
        .bits_per_second = static_cast<uint32_t>(source_.payload_size * 8 * source_.messages_per_second),
        .messages_per_second = source_.messages_per_second};
    endpoint_ = std::make_unique<TrackEndpoint>(make_client_host(environment_), options, nullptr);
    record_.epoch = endpoint_->find_publisher()->get_epoch();
    capture_time_ = std::max(now, 0us) + Duration(Random(environment_.seed).draw_index(get_period().count()));
    if (source_.starts_with_message) capture_time_ = now;
  }

  void exit_process(Duration now) {
    if (endpoint_ && source_.leaves_gateways) {
      endpoint_->request_leave();
      endpoint_->advance(environment_.clock.to_local_time(now));
    }
    endpoint_.reset();
  }

  void publish_message(Duration now) {
    capture_time_ += get_period();
    const ByteVector payload =
        source_.constant_payload.value_or(make_payload(record_.capture_times.size() + 1, source_.payload_size));
    if (const auto error =
            endpoint_->publish_message(payload, endpoint_->get_api_time_us() - source_.publish_delay.count())) {
      record_.last_error = error->message;
    } else {
      record_.capture_times.push_back(now - source_.publish_delay);
    }
  }

  ProgramEnvironment environment_;
  PublisherRecord& record_;
  const TrackSource& source_;
  std::unique_ptr<TrackEndpoint> endpoint_;
  Duration capture_time_{};
};

class SubscriberProgram final : public Program {
 public:
  SubscriberProgram(ProgramEnvironment environment, SubscriberRecord& record, const std::vector<std::string>& patterns,
                    Duration end_time)
      : environment_(std::move(environment)),
        record_(record),
        end_time_(end_time),
        endpoint_(make_client_host(environment_), {}, nullptr) {
    set_patterns(patterns);
    record_.start_time = environment_.clock.to_true_time(endpoint_.get_time());
  }

  Endpoint& get_endpoint() override { return endpoint_; }
  Duration advance(Duration now) override {
    if (now >= end_time_) set_patterns({});
    const TimePoint local_now = environment_.clock.to_local_time(now);
    const TimePoint next_time = endpoint_.advance(local_now);
    DataSubscriber& subscriber = endpoint_.get_subscriber();
    while (const auto delivery = subscriber.poll_message(local_now)) record_delivery(now, *delivery);
    for (const DataTrackId& track : std::views::keys(record_.ranges)) {
      const TimePoint time = subscriber.get_progress(track).complete_time;
      if (time == kDistantPast) continue;
      const Duration true_time = environment_.clock.to_true_time(time);
      Duration& complete_time = complete_times_.try_emplace(track, true_time).first->second;
      complete_time = std::max(complete_time, true_time);
    }
    record_.routes.clear();
    if (const auto& catalog = subscriber.get_catalog()) {
      for (const DataRoute& route : catalog->routes) record_.routes[route.descriptor.get_id()] = route;
    }
    if (const auto stamp = endpoint_.read_space_clock(local_now)) {
      record_.clock_deviation = {stamp->capture_time - scenario::SiteClock::kWallOrigin - now,
                                 stamp->reference_error + stamp->hop_error};
    }
    return environment_.clock.to_true_time(std::min(next_time, subscriber.get_next_poll_time()));
  }

 private:
  void set_patterns(const std::vector<std::string>& patterns) {
    if (const auto error = endpoint_.get_subscriber().set_patterns(endpoint_.get_time(), patterns, record_.mode))
      throw InputError(*error);
  }

  void record_delivery(Duration now, const DataDelivery& delivery) {
    const DataMessage& message = delivery.message;
    const DataTrackId track = delivery.descriptor.get_id();
    PolledRange& range = record_.ranges[track].emplace_back(
        PolledRange{delivery.descriptor.format, message.sequence, message.get_end_sequence(), message.is_gap()});
    if (complete_times_.contains(track)) range.previous_complete_time = complete_times_.at(track);
    if (message.is_gap()) return record_.gaps[track].push_back(message);
    record_.deliveries[track].push_back(
        {.time = now,
         .epoch = message.epoch,
         .sequence = message.sequence,
         .is_intact = message.payload == make_payload(message.sequence, delivery.descriptor.bits_per_second / 8 /
                                                                            delivery.descriptor.messages_per_second),
         .earliest_capture_time = environment_.clock.to_true_time(message.timing.earliest_time),
         .latest_capture_time = environment_.clock.to_true_time(message.timing.latest_time),
         .is_late = delivery.is_late});
  }

  ProgramEnvironment environment_;
  SubscriberRecord& record_;
  Duration end_time_;
  TrackEndpoint endpoint_;
  std::map<DataTrackId, Duration> complete_times_;
};

}  // namespace

const PublisherRecord& TrackWorkload::add_publisher(const TrackSource& source) {
  PublisherRecord& record = publishers_.emplace_back(PublisherRecord{.source = source});
  const std::string& site_name = simulation_.get_scenario().sites.at(source.site_index).name;
  simulation_.add_program(source.site_index, {.role = Role::kTrack, .site_name = site_name, .viewer_name = source.name},
                          [&record](ProgramEnvironment environment) {
                            return std::make_unique<PublisherProgram>(std::move(environment), record);
                          });
  return record;
}

const SubscriberRecord& TrackWorkload::add_subscriber(size_t site_index, const std::vector<std::string>& patterns,
                                                      Duration end_time, DataDeliveryMode mode) {
  SubscriberRecord& record = subscribers_.emplace_back(SubscriberRecord{.site_index = site_index, .mode = mode});
  const std::string& site_name = simulation_.get_scenario().sites.at(site_index).name;
  simulation_.add_program(site_index, {.role = Role::kViewer, .site_name = site_name, .viewer_name = "subscriber"},
                          [&record, patterns, end_time](ProgramEnvironment environment) {
                            return std::make_unique<SubscriberProgram>(std::move(environment), record, patterns,
                                                                       end_time);
                          });
  return record;
}

DataTrackId TrackWorkload::get_track_id(const PublisherRecord& publisher) const {
  return make_data_track_id(simulation_.get_scenario().sites.at(publisher.source.site_index).name,
                            publisher.source.name);
}

TrackScore TrackWorkload::score_track(const PublisherRecord& publisher, const SubscriberRecord& subscriber,
                                      Duration start_time, Duration end_time) const {
  const auto is_inside = [&](Duration time) { return time >= start_time && time < end_time; };
  TrackScore score{.published_count = static_cast<size_t>(std::ranges::count_if(publisher.capture_times, is_inside))};
  const Duration deadline = simulation_.get_scenario().get_deadline({.site_index = subscriber.site_index});
  const auto entry = subscriber.deliveries.find(get_track_id(publisher));
  const TrackDelivery* previous = nullptr;
  Duration previous_capture_time = start_time;
  for (const TrackDelivery& delivery :
       entry != subscriber.deliveries.end() ? entry->second : std::span<const TrackDelivery>()) {
    const Duration capture_time = publisher.capture_times.at(delivery.sequence - 1);
    const bool is_correct = delivery.is_intact &&
                            (delivery.time <= capture_time + deadline ||
                             (delivery.is_late && subscriber.mode == DataDeliveryMode::kReliable)) &&
                            (previous == nullptr || previous->sequence < delivery.sequence) &&
                            capture_time >= delivery.earliest_capture_time &&
                            capture_time <= delivery.latest_capture_time;
    if (!is_correct) ++score.violation_count;
    if (is_inside(capture_time)) {
      score.latencies.push_back(delivery.time - capture_time);
      score.max_gap = std::max({score.max_gap, capture_time - std::exchange(previous_capture_time, capture_time),
                                previous != nullptr ? delivery.time - previous->time : 0us});
    }
    previous = &delivery;
  }
  score.max_gap = std::max(score.max_gap, end_time - previous_capture_time);
  std::ranges::sort(score.latencies);
  return score;
}

}  // namespace viewcast::simulator
