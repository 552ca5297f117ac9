#include "core/viewer/data_subscriber.h"

#include <algorithm>
#include <utility>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

// A track is kLossy for this time after a loss, so that a program that lists the tracks every second notices it.
constexpr Duration kLossStateDuration = 2s;
// Longer than a takeover.
constexpr Duration kGatewayTimeout = 4 * kClientHeartbeatInterval;

std::optional<DataTrackId> parse_pattern(std::string_view pattern) {
  const size_t separator = pattern.find('/');
  if (separator == std::string_view::npos) return std::nullopt;
  const std::string_view site_name = pattern.substr(0, separator);
  const std::string_view track_name = pattern.substr(separator + 1);
  for (const std::string_view name : {site_name, track_name}) {
    if (name != kDataWildcard && !is_valid_name(name)) return std::nullopt;
  }
  DataTrackId id = make_data_track_id(site_name, track_name);
  if (site_name == kDataWildcard) id.site = SiteId::kNone;
  return id;
}

}  // namespace

const char* get_state_name(DataTrackState state) {
  if (state == DataTrackState::kAvailable) return "available";
  if (state == DataTrackState::kBandwidth) return "bandwidth";
  if (state == DataTrackState::kLossy) return "lossy";
  return state == DataTrackState::kOffAir ? "off_air" : "unreachable";
}

const char* get_gap_name(DataGapReason reason) {
  return reason == DataGapReason::kWithheld ? "withheld" : "lost";
}

const DataTrackDescriptor* DataSubscriber::Track::find_descriptor(uint32_t epoch) const {
  const auto descriptor = std::ranges::find(descriptors, epoch, &DataTrackDescriptor::epoch);
  return descriptor != descriptors.end() ? &*descriptor : nullptr;
}

void DataSubscriber::Track::add_descriptor(const DataTrackDescriptor& descriptor) {
  std::erase_if(descriptors, [&](const DataTrackDescriptor& other) { return other.epoch == descriptor.epoch; });
  descriptors.push_front(descriptor);
  if (descriptors.size() > DataReliableSubscription::kMaxEpochCount) descriptors.pop_back();
}

void DataSubscriber::Track::receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing) {
  const DataTrackDescriptor* descriptor = find_descriptor(packet.epoch);
  if (descriptor == nullptr) {
    if (pending_packets.size() == DataBuffer::kMaxMessageCount) pending_packets.pop_front();
    pending_packets.emplace_back(std::move(packet), timing);
  } else if (packet.sequence > 0) {
    reliable_subscription
        ? reliable_subscription->get_buffer(*descriptor).receive_packet(now, std::move(packet), timing)
        : buffer.receive_packet(now, std::move(packet), timing);
  } else if (const std::optional<IdleReportPayload> payload = parse_idle_report(packet)) {
    if (idle_report && timing.capture_time <= idle_report->time) return;
    idle_report = IdleReport{.time = timing.capture_time,
                             .epoch = packet.epoch,
                             .last_sequence = payload->last_sequence,
                             .last_private_sequence = packet.last_private_sequence,
                             .complete_time = timing.earliest_time - payload->max_publish_delay - 1us};
    reliable_subscription ? reliable_subscription->get_buffer(*descriptor).receive_idle_report(now, *idle_report)
                          : buffer.record_idle_report(now, *idle_report);
  }
}

TimePoint DataSubscriber::Track::get_release_time(Duration deadline) const {
  return reliable_subscription ? reliable_subscription->get_release_time() : buffer.get_release_time(deadline);
}

std::optional<DataMessage> DataSubscriber::Track::take_message(TimePoint now, Duration deadline) {
  std::optional<DataMessage> message =
      reliable_subscription ? reliable_subscription->take_message(now) : buffer.take_message(now, deadline);
  if (!message) return std::nullopt;
  const std::pair position(message->epoch, message->get_end_sequence() - 1);
  if (position.first == delivered_position.first && position <= delivered_position) return std::nullopt;
  delivered_position = position;
  return message;
}

DataTrackState DataSubscriber::Track::get_state(TimePoint now) const {
  if (buffer.is_late()) return DataTrackState::kUnreachable;
  const TimePoint loss_time = reliable_subscription ? reliable_subscription->get_loss_time() : buffer.get_loss_time();
  return now < loss_time + kLossStateDuration ? DataTrackState::kLossy : DataTrackState::kAvailable;
}

void DataSubscriber::Track::discard_messages() {
  pending_packets.clear();
  buffer.discard_messages();
}

void DataSubscriber::add_gateway(PeerId gateway) {
  catalogs_[gateway].reset();
  is_request_stale_ = true;
}

void DataSubscriber::remove_gateway(PeerId gateway) {
  catalogs_.erase(gateway);
  references_.remove_gateway(gateway);
}

void DataSubscriber::discard_messages() {
  for (auto& [id, track] : tracks_) {
    if (!track.reliable_subscription) track.discard_messages();
  }
}

void DataSubscriber::receive_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) {
  if (!catalogs_.contains(gateway)) return;
  if (topic == Topic::kTimeReference) references_.receive_reference(gateway, value);
  if (const auto repair = topic == Topic::kDataRepair ? parse_repair(value) : std::nullopt; repair && repair->gap) {
    const auto track = tracks_.find(repair->gap->track);
    if (track != tracks_.end() && track->second.reliable_subscription)
      track->second.reliable_subscription->receive_gap(now, *repair->gap);
  }
  if (topic != Topic::kDataCatalog) return;
  catalogs_[gateway] = parse_data_catalog(value);
  is_request_stale_ = true;
}

void DataSubscriber::receive_packet(TimePoint now, PeerId gateway, DataPacket packet, const CaptureStamp& local_stamp) {
  if (!tracks_.contains(packet.track) && tracks_.size() < kMaxDataTrackCount &&
      matches_data_pattern(patterns_, packet.track)) {
    apply_patterns(packet.track, tracks_[packet.track]);
  }
  const auto track = tracks_.find(packet.track);
  if (track == tracks_.end() || !track->second.is_subscribed) return;
  const FrameInfo info{.track = {.site = packet.track.site},
                       .capture_time = local_stamp.capture_time,
                       .clock_error = std::min(local_stamp.clock_error, kMaxClockError),
                       .sender_stamp = {.clock_id = static_cast<uint32_t>(gateway),
                                        .capture_time = packet.capture_time,
                                        .clock_error = packet.clock_error}};
  const FrameEnvelope stamps{.site_stamp = packet.site_stamp, .reference_stamp = packet.reference_stamp};
  CaptureTiming timing = make_capture_timing(now, site_, info, stamps, references_);
  // The proof for another site's message extrapolates the gateway's present skew, and allows for one deadline of that.
  if (const Duration lateness = now - timing.capture_time - deadline_; !timing.is_local && lateness > 0us) {
    const Duration drift = from_seconds(to_seconds(lateness) * PeerClockBound::kMaxSkewError);
    timing.earliest_time -= drift;
    timing.latest_time += drift;
  }
  track->second.receive_packet(now, std::move(packet), timing);
}

TimePoint DataSubscriber::advance(TimePoint now, PeerId active_gateway, Duration deadline) {
  advance_time_ = now;
  deadline_ = deadline;
  if (active_gateway != PeerId::kNone)
    active_receive_time_ = std::max(active_receive_time_, channel_.get_last_receive_time(active_gateway));
  is_gateway_lost_ = now >= active_receive_time_ + kGatewayTimeout;
  is_request_stale_ |= std::exchange(active_gateway_, active_gateway) != active_gateway;
  if (std::exchange(is_request_stale_, false)) send_request(now);
  return send_repair_requests(now);
}

TimePoint DataSubscriber::send_repair_requests(TimePoint now) {
  TimePoint next_time = kNever;
  for (auto& [id, track] : tracks_) {
    if (!track.reliable_subscription) continue;
    for (const DataRepairRequest& request : track.reliable_subscription->poll_requests(now)) {
      if (active_gateway_ != PeerId::kNone)
        channel_.send_event(now, active_gateway_, Topic::kDataRepairRequest, encode_message(request));
    }
    next_time = std::min(next_time, track.reliable_subscription->get_request_time());
  }
  return next_time;
}

void DataSubscriber::send_request(TimePoint now) {
  const auto active_catalog = catalogs_.find(active_gateway_);
  if (active_catalog != catalogs_.end() && active_catalog->second) catalog_ = active_catalog->second;
  update_tracks(now);
  DataRequest request{.patterns = {patterns_.begin(), patterns_.end()}};
  for (auto& [id, track] : tracks_) {
    if (track.is_subscribed && (track.is_listed || tracks_.size() <= kMaxDataTrackCount)) request.tracks.push_back(id);
    for (auto& [packet, timing] : std::exchange(track.pending_packets, {}))
      track.receive_packet(now, std::move(packet), timing);
  }
  if (catalog_) {
    for (const DataRoute& route : catalog_->routes) {
      if (route.state != DataTrackState::kBandwidth) continue;
      const auto track = std::ranges::find(request.tracks, route.descriptor.get_id());
      if (track != request.tracks.end())
        request.refused_track_indices.push_back(static_cast<uint8_t>(track - request.tracks.begin()));
    }
  }
  const ByteVector value = encode_message(request);
  for (const auto& [gateway, catalog] : catalogs_) channel_.send_state(now, gateway, Topic::kDataRequest, value);
}

void DataSubscriber::apply_patterns(const DataTrackId& id, Track& track) const {
  TimePoint subscription_time = kNever;
  for (const auto& [pattern, time] : reliable_patterns_) {
    if (matches_data_pattern({pattern}, id)) subscription_time = std::min(subscription_time, time);
  }
  track.is_subscribed = matches_data_pattern(patterns_, id);
  if (!track.is_subscribed) track.discard_messages();
  if (subscription_time == kNever) {
    track.reliable_subscription.reset();
  } else if (!track.reliable_subscription) {
    track.buffer.discard_messages();
    track.reliable_subscription.emplace(subscription_time);
  }
}

DataSubscriber::Track* DataSubscriber::record_route(TimePoint now, const DataRoute& route, bool is_running) {
  const DataTrackId id = route.descriptor.get_id();
  if (!matches_data_pattern(patterns_, id)) return nullptr;
  Track& track = tracks_[id];
  if (route.merged_epoch) track.add_descriptor(route.merged_epoch->epoch.descriptor);
  for (const EndedDataEpoch& epoch : route.ended_epochs) track.add_descriptor(epoch.descriptor);
  track.add_descriptor(route.descriptor);
  apply_patterns(id, track);
  if (track.reliable_subscription) track.reliable_subscription->record_route(now, route, is_running);
  return &track;
}

void DataSubscriber::update_tracks(TimePoint now) {
  for (auto& [id, track] : tracks_) {
    track.is_listed = track.is_ended = false;
    apply_patterns(id, track);
    if (track.reliable_subscription) track.reliable_subscription->record_unlisting(now);
  }
  if (!catalog_) return;
  for (const DataRoute& route : catalog_->ended_routes) {
    if (Track* track = record_route(now, route, /*is_running=*/false)) track->is_ended = true;
  }
  for (const DataRoute& route : catalog_->routes) {
    if (Track* track = record_route(now, route, /*is_running=*/true)) {
      track->buffer.set_backup_lag(route.backup_delay - route.delay);
      track->is_listed = true;
    }
  }
  if (tracks_.size() > kMaxDataTrackCount)
    std::erase_if(tracks_, [](const auto& entry) { return !entry.second.is_listed && !entry.second.is_ended; });
}

std::optional<std::string> DataSubscriber::set_patterns(TimePoint now, std::span<const std::string> patterns,
                                                        DataDeliveryMode mode) {
  if (patterns.size() > kMaxDataTrackCount) {
    return "tracks has " + std::to_string(patterns.size()) + " entries; the limit is " +
           std::to_string(kMaxDataTrackCount);
  }
  std::set<DataTrackId> parsed_patterns;
  for (size_t index = 0; index < patterns.size(); ++index) {
    const std::string& pattern = patterns[index];
    std::optional<DataTrackId> id = parse_pattern(pattern);
    if (!id) {
      return "tracks[" + std::to_string(index) + "] = \"" + pattern.substr(0, (2 * kMaxNameLength) + 1) +
             "\" is not of the form SITE/NAME, where either part may be *";
    }
    parsed_patterns.insert(std::move(*id));
  }
  if (mode == DataDeliveryMode::kLive) {
    live_patterns_ = std::move(parsed_patterns);
  } else {
    std::erase_if(reliable_patterns_, [&](const auto& entry) { return !parsed_patterns.contains(entry.first); });
    for (const DataTrackId& pattern : parsed_patterns) reliable_patterns_.try_emplace(pattern, now);
  }
  patterns_ = live_patterns_;
  for (const auto& [pattern, time] : reliable_patterns_) patterns_.insert(pattern);
  update_tracks(now);
  is_request_stale_ = true;
  return std::nullopt;
}

std::optional<DataCatalog> DataSubscriber::get_catalog() const {
  if (!catalog_) return std::nullopt;
  DataCatalog catalog = *catalog_;
  for (DataRoute& route : catalog.routes) {
    if (is_gateway_lost_) route.state = DataTrackState::kUnreachable;
    const auto track = tracks_.find(route.descriptor.get_id());
    if (route.state == DataTrackState::kAvailable && track != tracks_.end())
      route.state = track->second.get_state(advance_time_);
  }
  for (const auto& [id, track] : tracks_) {
    if (!track.is_listed && get_progress(id).pending_message_count > 0)
      catalog.routes.push_back({.descriptor = track.descriptors.front(), .state = DataTrackState::kUnreachable});
  }
  return catalog;
}

std::optional<IdleReport> DataSubscriber::find_idle_report(const DataTrackId& id) const {
  const auto track = tracks_.find(id);
  return track == tracks_.end() ? std::nullopt : track->second.idle_report;
}

DataProgress DataSubscriber::get_progress(const DataTrackId& id) const {
  const auto track = tracks_.find(id);
  if (track == tracks_.end() || !track->second.reliable_subscription) return {};
  return track->second.reliable_subscription->get_progress();
}

std::optional<DataDelivery> DataSubscriber::poll_message(TimePoint now) {
  const auto get_release_time = [this](const auto& entry) { return entry.second.get_release_time(deadline_); };
  while (get_next_poll_time() <= now) {
    Track& track = std::ranges::min_element(tracks_, {}, get_release_time)->second;
    // A reliable subscription may hold more epochs than track.descriptors.
    const DataTrackDescriptor* descriptor = nullptr;
    std::optional<DataTrackDescriptor> reliable_descriptor;
    if (track.reliable_subscription)
      descriptor = &reliable_descriptor.emplace(track.reliable_subscription->get_next_descriptor());
    auto message = track.take_message(now, deadline_);
    if (!message) continue;
    if (const DataTrackDescriptor* listed_descriptor = track.find_descriptor(message->epoch))
      descriptor = listed_descriptor;
    if (descriptor != nullptr) {
      const bool is_late = message->is_gap() || now > message->timing.earliest_time + deadline_;
      return DataDelivery{.descriptor = *descriptor, .message = std::move(*message), .is_late = is_late};
    }
  }
  return std::nullopt;
}

TimePoint DataSubscriber::get_next_poll_time() const {
  TimePoint time = kNever;
  for (const auto& [id, track] : tracks_) time = std::min(time, track.get_release_time(deadline_));
  return time;
}

}  // namespace viewcast
