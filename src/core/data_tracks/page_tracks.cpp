#include "core/data_tracks/page_tracks.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// After its last session, a track's idle reports let reliable subscribers fetch its last messages.
constexpr Duration kLingerDuration = 5s;
// After this silence of one page, another may publish on an exclusive track.
constexpr Duration kExclusiveDuration = 1s;
// Bounds the burst of a page that states old capture times.
constexpr Duration kMaxCreditDuration = 10s;

}  // namespace

std::optional<PageRequest> parse_page_request(ByteSpan bytes) {
  std::optional<PageRequest> request = decode_message<PageRequest>(bytes);
  if (!request || !is_valid_name(request->track_name) || !is_valid_clock_error(request->clock_error) ||
      !is_valid_clock_value(request->capture_time.time_since_epoch()) ||
      (request->payload && request->payload->size() > kMaxDataMessageSize)) {
    return std::nullopt;
  }
  return request;
}

bool PageTracks::is_serving() const {
  return context_.is_serving() && context_.is_open_to_clients && !context_.is_draining;
}

bool PageTracks::open_track(uint64_t session_id, const std::string& track_name) {
  const auto* kind = std::ranges::find(kPageTracks, track_name, &PageTrackKind::name);
  if (kind == kPageTracks.end()) return false;
  Track& track = tracks_[track_name];
  track.kind = kind;
  track.session_ids.insert(session_id);
  track.end_time = kNever;
  return is_serving() && !track.epoch && track.admission_error.empty();
}

void PageTracks::close_session(TimePoint now, uint64_t session_id) {
  for (Track& track : std::views::values(tracks_)) {
    if (track.session_ids.erase(session_id) > 0 && track.session_ids.empty()) track.end_time = now + kLingerDuration;
  }
}

void PageTracks::admit_tracks(TimePoint now, const DataPublishers& publishers, size_t remote_track_count,
                              std::vector<DataTrackDescriptor>& local_tracks) {
  std::erase_if(tracks_, [now](const auto& entry) { return now >= entry.second.end_time; });
  for (auto& [name, track] : tracks_) {
    DataTrackDescriptor descriptor{context_.config.layout.site_name, name, std::string(track.kind->format),
                                   track.kind->bits_per_second, track.kind->messages_per_second};
    track.admission_error = std::ranges::count(local_tracks, descriptor.get_id(), &DataTrackDescriptor::get_id) > 0
                                ? fmt::format("a native publisher has the track {}", name)
                                : publishers.find_admission_error(descriptor, local_tracks, remote_track_count);
    if (!is_serving() || !track.admission_error.empty()) {
      track.epoch.reset();
      continue;
    }
    if (!track.epoch) {
      descriptor.epoch = static_cast<uint32_t>(random_.draw_bits());
      track.epoch = Epoch{.descriptor = std::move(descriptor)};
    }
    track.epoch->descriptor.is_closed = track.session_ids.empty();
    track.epoch->history.remove_expired_packets(now);
    local_tracks.push_back(track.epoch->descriptor);
  }
}

PageResponse PageTracks::publish_message(TimePoint now, uint64_t session_id, const PageRequest& request) {
  const std::string& name = request.track_name;
  const auto refuse = [](std::string error) { return PageResponse{PageOutcome::kRefused, std::move(error)}; };
  const auto entry = tracks_.find(name);
  if (entry == tracks_.end()) return refuse(fmt::format("a page cannot publish the track {}", name));
  if (!is_serving()) return {PageOutcome::kNotServing};
  Track& track = entry->second;
  if (!track.epoch) return refuse(track.admission_error);
  if (!request.payload) return {};
  Epoch& epoch = *track.epoch;
  if (track.kind->is_exclusive && session_id != epoch.last_session_id &&
      now < epoch.last_capture_time + kExclusiveDuration) {
    return refuse(fmt::format("another page is publishing the track {}", name));
  }
  // Capture times never decrease, and the error grows by the shift.
  const TimePoint capture_time = std::min(std::max(request.capture_time, epoch.last_capture_time), now);
  // The backlog of a stalled line uses the rate of the stall.
  const Duration credit_duration = std::min(now - capture_time, kMaxCreditDuration);
  if (!epoch.rate_limiter.charge_message(now, epoch.descriptor, request.payload->size(), credit_duration)) {
    return refuse(fmt::format("the track {} exceeds {} bits or {} messages per second", name,
                              track.kind->bits_per_second, track.kind->messages_per_second));
  }
  const Duration shift = std::chrono::abs(capture_time - request.capture_time);
  const DataPacket header{.sequence = ++epoch.last_sequence,
                          .capture_time = capture_time,
                          .clock_error = std::min(request.clock_error + shift, kMaxClockError)};
  for (DataPacket& packet : split_data_message(header, *request.payload)) {
    queue_packet(epoch, std::move(packet));
    epoch.history.add_packet(now, packets_.back());
  }
  epoch.last_session_id = session_id;
  epoch.last_capture_time = capture_time;
  epoch.publish_delay = now - capture_time;
  epoch.idle_report_time = std::max(epoch.idle_report_time, now + (kIdleReportInterval / 2));
  return {};
}

void PageTracks::queue_packet(Epoch& epoch, DataPacket packet) {
  packet.track = epoch.descriptor.get_id();
  packet.epoch = epoch.descriptor.epoch;
  packet.packet_number = ++epoch.last_packet_number;
  packet.is_private = context_.access->is_track_data_private(packet.capture_time - packet.clock_error);
  packet.last_private_sequence = epoch.last_private_sequence;
  if (packet.is_private) epoch.last_private_sequence = std::max(epoch.last_private_sequence, packet.sequence);
  stamp_packet_(packet);
  packets_.push_back(std::move(packet));
}

std::vector<DataPacket> PageTracks::take_packets(TimePoint now) {
  for (Track& track : std::views::values(tracks_)) {
    if (!track.epoch || now < track.epoch->idle_report_time) continue;
    track.epoch->idle_report_time = now + kIdleReportInterval;
    // No page can still send a message of a closed track.
    const Duration max_publish_delay =
        track.session_ids.empty() ? 0us : context_.config.deadline + track.epoch->publish_delay;
    DataPacket report = make_idle_report(track.epoch->last_sequence, max_publish_delay);
    report.capture_time = now;
    queue_packet(*track.epoch, std::move(report));
  }
  return std::exchange(packets_, {});
}

const PageTracks::Epoch* PageTracks::find_epoch(const DataTrackId& track) const {
  const auto entry = tracks_.find(track.name);
  if (track.site != context_.site || entry == tracks_.end()) return nullptr;
  const std::optional<Epoch>& epoch = entry->second.epoch;
  return epoch ? &*epoch : nullptr;
}

std::optional<std::vector<DataRepair>> PageTracks::answer_request(TimePoint now, const DataRepairRequest& request) {
  const Epoch* epoch = find_epoch(request.track);
  if (epoch == nullptr || epoch->descriptor.epoch != request.epoch) return std::nullopt;
  return tracks_.at(request.track.name).epoch.value().history.answer_request(now, request);
}

}  // namespace viewcast
