// Publishers and subscribers of data tracks on the production client library, beside a simulated scenario. All times
// are true times.
#pragma once

#include <deque>
#include <map>

#include "core/viewer/data_subscriber.h"
#include "lab/simulator/simulation.h"

namespace viewcast::simulator {

struct TrackSource {
  size_t site_index = 0;
  std::string name = "voice";
  size_t payload_size = 160;
  uint32_t messages_per_second = 50;
  Duration start_time = -3s;  // Of its process. The first message is published at time 0 or later.
  Duration end_time = Duration::max();
  // It publishes nothing between these two times, and is suspended unless runs_during_pause.
  Duration pause_start_time{};
  Duration pause_end_time{};
  bool runs_during_pause = false;
  std::optional<ByteVector> constant_payload;  // Otherwise each is a function of its sequence.
  Duration publish_delay{};                    // From the capture of each message.
  bool starts_with_message = false;            // Otherwise the first message has a random phase.
  bool leaves_gateways = false;                // At end_time. Otherwise it falls silent, as after a crash.
  std::string format;
};

struct PublisherRecord {
  TrackSource source;
  std::vector<Duration> capture_times;  // By sequence, from 1.
  size_t acknowledged_count = 0;        // Some gateway has acknowledged each message up to this sequence number.
  std::string last_error;
  uint32_t epoch = 0;
};

struct TrackDelivery {
  Duration time{};
  uint32_t epoch = 0;
  uint64_t sequence = 0;
  bool is_intact = false;
  Duration earliest_capture_time{};
  Duration latest_capture_time{};
  bool is_late = false;
};

// The sequence numbers of one message or gap.
struct PolledRange {
  std::string format;
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;  // Exclusive.
  bool is_gap = false;
  Duration previous_complete_time = Duration::min();  // The highest that the subscriber had stated before.
};

struct SubscriberRecord {
  size_t site_index = 0;
  DataDeliveryMode mode = DataDeliveryMode::kLive;
  std::map<DataTrackId, std::vector<TrackDelivery>> deliveries;
  std::map<DataTrackId, std::vector<DataMessage>> gaps;
  std::map<DataTrackId, std::vector<PolledRange>> ranges;  // Of both, in the order of polling.
  Duration start_time{};
  std::map<DataTrackId, DataRoute> routes;  // The newest catalog.
  // The last reading of the space's clock less the truth, and its stated bound.
  std::optional<std::pair<Duration, Duration>> clock_deviation;
};

// Of the messages that one publisher captured in an interval, at one subscriber.
struct TrackScore {
  size_t published_count = 0;
  std::vector<Duration> latencies;  // Of the delivered messages, in ascending order.
  Duration max_gap{};               // Between two deliveries, or between the captures of two delivered messages.
  // Messages that were altered, late without being marked, out of order or duplicated, or whose stated capture time was
  // wrong.
  size_t violation_count = 0;
};

// The records stay valid as long as the workload, which must not be destroyed while the simulation runs.
class TrackWorkload {
 public:
  explicit TrackWorkload(Simulation& simulation) : simulation_(simulation) {}

  const PublisherRecord& add_publisher(const TrackSource& source);
  // It unsubscribes at end_time.
  const SubscriberRecord& add_subscriber(size_t site_index, const std::vector<std::string>& patterns = {"*/*"},
                                         Duration end_time = Duration::max(),
                                         DataDeliveryMode mode = DataDeliveryMode::kLive);
  const SubscriberRecord& add_reliable_subscriber(size_t site_index) {
    return add_subscriber(site_index, {"*/*"}, Duration::max(), DataDeliveryMode::kReliable);
  }

  [[nodiscard]] DataTrackId get_track_id(const PublisherRecord& publisher) const;
  // The track must have no other publisher.
  [[nodiscard]] TrackScore score_track(const PublisherRecord& publisher, const SubscriberRecord& subscriber,
                                       Duration start_time, Duration end_time) const;

 private:
  Simulation& simulation_;
  std::deque<PublisherRecord> publishers_;
  std::deque<SubscriberRecord> subscribers_;
};

}  // namespace viewcast::simulator
