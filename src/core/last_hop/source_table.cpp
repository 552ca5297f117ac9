#include "core/last_hop/source_table.h"

#include "core/last_hop/link_model.h"
#include "core/wire/stream_messages.h"

namespace viewcast {
namespace {

// Several idle reports.
constexpr Duration kEndedTrackTimeout = 3 * kIdleReportTimeout;

BitRate measure_wire_rate(const PacketLog& packets, TimePoint now) {
  constexpr Duration kMinDuration = 100ms;
  if (packets.get_entries().empty()) return {};
  size_t size = 0;
  for (const PacketLog::Entry& entry : packets.get_entries())
    size += entry.item->record.size() + StreamHeader::kRecordSize + LinkModel::kMessageOverhead;
  return BitRate::from_transfer(static_cast<double>(size),
                                std::max(now - packets.get_entries().front().arrival_time, kMinDuration));
}

}  // namespace

StreamSource& SourceTable::get_stream(StreamId stream) {
  const auto [entry, is_new] = streams.try_emplace(stream);
  if (is_new) entry->second.status.stream = stream;
  return entry->second;
}

StreamSource* SourceTable::add_frame(TimePoint now, const SharedFramePointer& frame) {
  const FrameInfo& info = frame->info;
  StreamSource& stream = get_stream(info.track.get_stream());
  if (!clock || info.sender_stamp.clock_id != clock->clock_id || stream.is_withdrawn()) return nullptr;
  CachedTrack& track = stream.tracks.at(info.track.layer);
  track.frames.remove_entries_before(now - deadline);
  if (std::ranges::any_of(track.frames.get_entries(), [&](const FrameLog::Entry& entry) {
        return entry.item->info.frame_number == info.frame_number;
      }))
    return nullptr;
  const TimePoint capture_time = info.capture_time - info.clock_error;
  track.frames.add_entry({frame, capture_time, now});
  if (track.newest_arrival_time < now - kObservationLifetime) track.arrival_delays.fill(now - capture_time);
  std::shift_right(track.arrival_delays.begin(), track.arrival_delays.end(), 1);
  track.arrival_delays.front() = now - capture_time;
  track.newest_capture_time = std::max(track.newest_capture_time, capture_time);
  track.newest_arrival_time = now;
  return &stream;
}

bool SourceTable::add_packet(TimePoint now, DataSource& source, const SharedPacketPointer& packet) const {
  if (!clock || packet->stamp.clock_id != clock->clock_id) return false;
  source.packet_time = now;
  source.packets.remove_entries_before(now - deadline);
  source.packets.add_entry({packet, packet->stamp.capture_time - packet->stamp.clock_error, now});
  return true;
}

void SourceTable::remove_expired_items(TimePoint now) {
  for (auto& [id, stream] : streams) {
    for (CachedTrack& track : stream.tracks) track.frames.remove_entries_before(now - deadline);
  }
  std::erase_if(streams, [](const auto& entry) {
    const StreamSource& stream = entry.second;
    return stream.listeners.empty() && stream.status.state == StreamState::kJoining && stream.status.layers.empty() &&
           std::ranges::all_of(stream.tracks,
                               [](const CachedTrack& track) { return track.frames.get_entries().empty(); });
  });
  for (auto& [id, track] : data_tracks) {
    track.packets.remove_entries_before(now - deadline);
    // An ended track must not count against the limit of tracks of a session with a pattern.
    if (now > track.packet_time + kEndedTrackTimeout) track.has_had_packet = false;
    track.wire_rate = measure_wire_rate(track.packets, now);
  }
  std::erase_if(data_tracks, [](const auto& entry) {
    return entry.second.listeners.empty() && entry.second.packets.get_entries().empty();
  });
}

void SourceTable::clear_items() {
  for (auto& [id, stream] : streams) {
    for (CachedTrack& track : stream.tracks) track.frames.clear();
  }
  for (auto& [id, track] : data_tracks) track.packets.clear();
}

}  // namespace viewcast
