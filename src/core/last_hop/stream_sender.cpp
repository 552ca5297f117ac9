#include "core/last_hop/stream_sender.h"

#include <algorithm>

#include "core/last_hop/session_output.h"
#include "core/wire/client_messages.h"

namespace viewcast {
namespace {

// A larger batch saves nothing by waiting: its bytes cost far more than its write.
constexpr size_t kFullBatchSize = 64 << 10;
constexpr size_t kMaxBatchSize = 1 << 20;
// A batch that waits for a missing frame leaves this long before its first frame would be late.
constexpr Duration kHoldMargin = 60ms;
// For the viewer to read a message and to poll.
constexpr Duration kDeliveryMargin = 8ms;
// The link's queue takes at most a third of the time that frames and packets have left, within these limits.
constexpr Duration kMinQueueDelay = 15ms;
constexpr Duration kMaxQueueDelay = 75ms;
// A paced message takes this part of that queue.
constexpr int kPartsPerQueue = 3;
constexpr Duration kMinPartTime = 8ms;
constexpr size_t kMinPartSize = 1000;
// While an acknowledgment is overdue by more, further frames would only age in a queue.
constexpr Duration kMaxFrameOverdueTime = 40ms;
constexpr Duration kMaxPacketOverdueTime = 1s;
// An acknowledgment costs a third as much as an instant. So without pacing, a message with frames is marked after half
// of the time that frames have left, within these limits. The first one applies for a while after any pacing,
// and for good once the link has been full, since an unnoticed dip fills its queue.
constexpr Duration kMinMarkInterval = 100ms;
constexpr Duration kMaxMarkInterval = 250ms;
constexpr Duration kPacingMemory = 3s;
// Other messages do not measure the link, so they are marked this much later.
constexpr Duration kFramelessMarkDelay = 90ms;
constexpr Duration kStandbyMarkInterval = 900ms;
// A paced burst after this much silence starts with an empty message, whose arrival starts the burst's service time.
constexpr Duration kMinIdleTime = 7ms;
// Such a message also shows whether a backlog that the model sees is a longer route.
constexpr Duration kMaxMarkerInterval = 50ms;
// An edge's viewers move after a short silence.
constexpr Duration kEdgeHeartbeatInterval = 100ms;
// Keeps a standby's link model and clock bound current, at about 2% of a viewer's CPU time.
constexpr Duration kEdgeStandbyHeartbeatInterval = 2s;
constexpr int kHeartbeatSlotCount = 5;
// The rest of the link's rate absorbs the variation of the frames' sizes.
constexpr double kMaxUsableShare = 0.88;

constexpr std::array<uint8_t, 64 << 10> kPadding{};

Duration get_transfer_time(const ViewerSession& session, size_t size) {
  return session.link.model.get_rate().get_transfer_time(static_cast<double>(size));
}

// The ViewerClockBound adds the return path to a frame's age, so a frame needs the whole round trip.
Duration get_path_time(const ViewerSession& session) {
  return session.link.model.get_round_trip_time() + kDeliveryMargin;
}

bool could_be_in_time(const ViewerSession& session, TimePoint capture_time, TimePoint arrival_time) {
  return arrival_time + get_path_time(session) < capture_time + session.deadline;
}

Duration get_part_time(Duration max_queue_delay) {
  return std::max(max_queue_delay / kPartsPerQueue, kMinPartTime);
}

bool is_marker_due(TimePoint now, const StreamLink& link, Duration backlog) {
  return now > link.last_send_time + kMinIdleTime &&
         (backlog == Duration() || now > link.marker_time + kMaxMarkerInterval);
}

// What waits for a session, and what its tracks are expected to bring.
struct Survey {
  size_t frame_size = 0;
  TimePoint frontier = kNever;
  const CachedTrack* last_track = nullptr;  // Of those that the batch lacks, the one that is likely to arrive last.
  TimePoint first_arrival_time = kNever;    // Of the frames that wait.
  TimePoint first_capture_time = kNever;
  TimePoint packet_arrival_time = kNever;
  Duration frame_delay{};  // From capture to here, of the slowest track that can be in time.
  Duration packet_delay{};
  BitRate packet_rate;
};

void survey_frames(TimePoint now, const ViewerSession& session, Duration period, Survey& survey) {
  const TimePoint min_arrival_time = now - (period * 5 / 2);
  const Duration max_delay = session.deadline - get_path_time(session);
  for (const ViewEntry& entry : session.entries) {
    for (uint8_t layer = 0; layer < entry.layer_count; ++layer) {
      const CachedTrack& track = entry.source->tracks.at(layer);
      if (track.newest_arrival_time > min_arrival_time && entry.is_ranked) {
        survey.frontier = std::min(survey.frontier, track.newest_capture_time);
        if (track.newest_capture_time <= session.link.sent_frontier + (period / 2) &&
            (survey.last_track == nullptr || track.newest_arrival_time >= survey.last_track->newest_arrival_time))
          survey.last_track = &track;
        if (const Duration delay = track.arrival_delays.front(); delay < max_delay)
          survey.frame_delay = std::max(survey.frame_delay, delay);
      }
      const uint64_t first_index = std::max(entry.cursors.at(layer).next_index, track.frames.get_first_index());
      for (uint64_t index = first_index; index < track.frames.get_end_index(); ++index) {
        const FrameLog::Entry& frame = track.frames.get_entry(index);
        survey.frame_size += frame.item->record.size();
        survey.first_arrival_time = std::min(survey.first_arrival_time, frame.arrival_time);
        survey.first_capture_time = std::min(survey.first_capture_time, frame.capture_time);
      }
    }
  }
  if (session.link.partial_frame)
    survey.frame_size += session.link.partial_frame->record.size() - session.link.partial_offset;
}

void survey_packets(const ViewerSession& session, Survey& survey) {
  for (const DataSubscription& subscription : session.data_subscriptions) {
    const PacketLog& packets = subscription.source->packets;
    if (packets.get_entries().empty()) continue;
    const PacketLog::Entry& newest = packets.get_entries().back();
    survey.packet_delay = std::max(survey.packet_delay, newest.arrival_time - newest.capture_time);
    survey.packet_rate += subscription.source->wire_rate;
    const uint64_t index = std::max(subscription.next_index, packets.get_first_index());
    if (index < packets.get_end_index())
      survey.packet_arrival_time = std::min(survey.packet_arrival_time, packets.get_entry(index).arrival_time);
  }
}

// A viewer that needs whole frames has no use for layer 0 without the others.
size_t get_required_size(const ViewerSession& session, const ViewEntry& entry, uint8_t layer,
                         const SharedFrame& frame) {
  size_t size = frame.record.size();
  if (session.accepts_partial_frames()) return size;
  while (++layer < entry.layer_count) {
    for (const FrameLog::Entry& other : entry.source->tracks.at(layer).frames.get_entries()) {
      if (other.item->info.frame_number == frame.info.frame_number) size += other.item->record.size();
    }
  }
  return size;
}

ByteVector encode_hello(const LastHopConfig& config) {
  return encode_message(StreamHello{config.site_name, config.server_index, config.site_urls, config.is_edge});
}

}  // namespace

void append_hello(ByteVector& message, const LastHopConfig& config) {
  append_record(message, RecordType::kVersions, kStreamVersions);
  append_record(message, RecordType::kHello, encode_hello(config));
}

void append_end(ByteVector& message, SessionEndReason reason, Duration retry_delay, std::string_view text) {
  append_record(message, RecordType::kRetryDelay, encode_message(StreamRetryDelay{retry_delay}));
  append_record_start(message, RecordType::kEnd, 1 + text.size());
  message.push_back(static_cast<uint8_t>(reason));
  message.insert(message.end(), text.begin(), text.end());
}

TimePoint StreamSender::get_heartbeat_time(TimePoint now, const ViewerSession& session) const {
  const StreamLink& link = session.link;
  // Each answer is a sample of LanEvidence.
  if (session.location == LocationState::kUndecided && link.model.get_oldest_send_time() == kNever)
    return link.last_send_time + kMinIdleTime;
  if (context_.heartbeat && now >= context_.heartbeat->expiry_time) return kNever;
  const Duration own_interval = context_.config.is_edge
                                    ? kEdgeHeartbeatInterval
                                    : get_heartbeat_interval({.is_active = context_.sources.is_active});
  const Duration active_interval = context_.heartbeat ? context_.heartbeat->interval : own_interval;
  const Duration interval = session.is_standby ? kEdgeStandbyHeartbeatInterval : active_interval;
  // Heartbeats fall on a grid, so that one wakeup of the loop sends many.
  const TimePoint time = link.last_send_time + interval;
  return time - (time.time_since_epoch() % (interval / kHeartbeatSlotCount));
}

StreamSender::Schedule StreamSender::make_schedule(TimePoint now, ViewerSession& session) const {
  const StreamLink& link = session.link;
  session.awaited_track = nullptr;
  session.awaits_acknowledgment = true;
  if (!link.has_sent_hello || session.phase == SessionPhase::kEnding) return {.control_time = now};
  if (session.phase != SessionPhase::kOpen || link.model.is_full()) return {};
  session.link.model.set_pacing_limit(link.budget.get_pacing_limit());
  const Duration period = context_.sources.period;
  Survey survey;
  survey_frames(now, session, period, survey);
  survey_packets(session, survey);
  const Duration frame_time_left = session.deadline - survey.frame_delay - get_path_time(session);
  const Duration packet_time_left = context_.sources.deadline - survey.packet_delay - get_path_time(session);
  session.link_demand.packet_rate = survey.packet_rate;
  if (period > Duration())
    session.link_demand.usable_share =
        kMaxUsableShare * std::clamp(to_seconds(frame_time_left) / to_seconds(period), 0.5, 1.0);

  const Duration overdue_time = link.model.get_overdue_time(now);
  Schedule schedule{
      .frontier = survey.frontier,
      .frame_size = survey.frame_size,
      .backlog = link.model.get_backlog(now),
      .max_queue_delay = std::clamp(std::min(frame_time_left, packet_time_left) / 3, kMinQueueDelay, kMaxQueueDelay)};
  schedule.may_send_packets = overdue_time < kMaxPacketOverdueTime && schedule.backlog < context_.sources.deadline;
  schedule.control_time = get_heartbeat_time(now, session);
  if (session.due_states.any() || link.is_move_due || link.has_stated_parent != context_.has_parent)
    schedule.control_time = now;
  if (schedule.may_send_packets) {
    const TimePoint packet_time =
        session.repairs.empty() ? survey.packet_arrival_time + context_.config.max_packet_hold_time : now;
    schedule.control_time = std::min(schedule.control_time, packet_time);
  }

  const Duration transfer_time = link.model.get_pacing_rate().get_transfer_time(static_cast<double>(survey.frame_size));
  schedule.is_paced =
      session.link_admitted_rate < session.link_demand.requested_rate || link.budget.is_probing() ||
      link.partial_frame || survey.frame_size > kMaxBatchSize ||
      std::max(schedule.backlog + transfer_time, link.model.get_queue_time()) > schedule.max_queue_delay;
  if (overdue_time > kMaxFrameOverdueTime || link.model.is_draining()) return schedule;
  const bool was_paced = now < link.marker_time + kPacingMemory || link.budget.get_capacity() > BitRate();
  session.link.mark_interval =
      was_paced ? kMinMarkInterval : std::clamp(frame_time_left / 2, kMinMarkInterval, kMaxMarkInterval);
  session.awaits_acknowledgment =
      schedule.is_paced || !schedule.may_send_packets || session.location == LocationState::kUndecided;
  const Duration max_hold_time = period * 3 / 2;
  const bool is_batched = !link.is_batch_open && session.report.sync_scope != SyncScope::kIndependent;
  if (!schedule.is_paced && is_batched && survey.last_track != nullptr &&
      frame_time_left > max_hold_time + kHoldMargin + (schedule.max_queue_delay / 2)) {
    // A batch that would need pacing does not wait.
    const double unpaced_size =
        link.model.get_pacing_rate().get_byte_count(schedule.max_queue_delay - schedule.backlog);
    session.awaited_track = survey.last_track;
    session.spare_size =
        static_cast<int64_t>(std::min<double>(unpaced_size, kFullBatchSize)) - static_cast<int64_t>(survey.frame_size);
    schedule.review_time = now + max_hold_time;
  }
  const Duration part_time = get_part_time(schedule.max_queue_delay);
  const TimePoint room_time = now + schedule.backlog - (schedule.max_queue_delay - part_time);
  if (survey.frame_size == 0) {
    // Padding keeps a shorter queue, so that it delays the next frames less.
    if (link.model.get_queue_time() < 2 * part_time || link.model.get_oldest_send_time() == kNever)
      schedule.padding_time = std::max(link.budget.get_padding_time(now), room_time + part_time);
  } else if (schedule.is_paced) {
    schedule.frame_time = room_time;
  } else if (!is_batched || survey.frame_size >= kFullBatchSize ||
             survey.frontier > link.sent_frontier + (period / 2)) {
    schedule.frame_time = now;
  } else {
    const TimePoint latest_time = survey.first_capture_time + session.deadline - get_path_time(session) - transfer_time;
    schedule.frame_time = std::min(survey.first_arrival_time + period, latest_time - kHoldMargin);
  }
  return schedule;
}

TimePoint StreamSender::get_due_time(TimePoint now, ViewerSession& session) const {
  const Schedule schedule = make_schedule(now, session);
  return std::min(schedule.get_send_time(), schedule.review_time);
}

std::optional<StreamMessage> StreamSender::take_message(TimePoint now, ViewerSession& session, TimePoint& due_time) {
  StreamLink& link = session.link;
  const Schedule schedule = make_schedule(now, session);
  const bool is_control_due = schedule.control_time <= now;
  due_time = std::min(schedule.get_send_time(), schedule.review_time);
  if (due_time > now) return std::nullopt;
  session.awaited_track = nullptr;
  head_.clear();
  parts_.resize(1);
  body_size_ = 0;
  if (!std::exchange(link.has_sent_hello, true)) append_hello(head_, context_.config);
  const size_t header_offset = head_.size();
  head_.resize(header_offset + StreamHeader::kRecordSize);
  add_control_records(now, session, schedule.may_send_packets);
  const bool has_control = is_control_due || head_.size() > header_offset + StreamHeader::kRecordSize;

  if (!schedule.is_paced) {
    // Frames that wait for others also share the write of a packet.
    if (schedule.frame_time != kNever) add_all_frames(now, session);
  } else if (has_control || is_marker_due(now, link, schedule.backlog)) {
    link.marker_time = now;
    return finish_message(now, session, header_offset, /*is_paced=*/true);
  } else {
    const auto part_size =
        static_cast<size_t>(link.model.get_pacing_rate().get_byte_count(get_part_time(schedule.max_queue_delay)));
    if (schedule.frame_time <= now) {
      link.is_batch_open =
          add_paced_frames(now, session, schedule.backlog, std::clamp(part_size, kMinPartSize, kMaxBatchSize));
    } else {
      const size_t padding_size = std::clamp(part_size, kMinPartSize, kPadding.size());
      append_record_start(head_, RecordType::kPadding, padding_size);
      add_part(ByteSpan(kPadding).first(padding_size));
    }
  }
  if (schedule.frame_time <= now) link.sent_frontier = schedule.frontier == kNever ? kDistantPast : schedule.frontier;
  if (!has_control && body_size_ == 0) return std::nullopt;
  return finish_message(now, session, header_offset, schedule.is_paced);
}

void StreamSender::add_control_records(TimePoint now, ViewerSession& session, bool may_send_packets) {
  for (size_t index = 0; session.due_states.any(); ++index) {
    if (!session.due_states[index]) continue;
    session.due_states.reset(index);
    const auto state = static_cast<SessionState>(index);
    const std::optional<ByteSpan> value = find_state_value(context_, session, state, state_buffer_);
    if (value && state == SessionState::kClock) {
      const UpstreamClock& clock = context_.sources.clock.value();
      append_record(head_, RecordType::kClock, encode_message(StreamClock{clock.clock_id, clock.gateway_clock}));
    } else if (value) {
      append_topic_record(head_, RecordType::kState, get_topic(state), *value);
    }
  }
  if (std::exchange(session.link.is_move_due, false))
    append_record(head_, RecordType::kMove, encode_hello(context_.config));
  if (std::exchange(session.link.has_stated_parent, context_.has_parent) != context_.has_parent)
    append_record(head_, RecordType::kParentState, std::array{static_cast<uint8_t>(context_.has_parent)});
  if (session.phase == SessionPhase::kEnding) {
    append_end(head_, session.end_reason, context_.retry_pacer.take_retry_delay(now));
    session.phase = SessionPhase::kEnded;
  }
  if (!may_send_packets) return;
  const auto add_packet = [this](const SharedPacket& packet) {
    head_.insert(head_.end(), packet.record.begin(), packet.record.end());
  };
  take_packets(context_, session, add_packet);
  for (auto& [repair, stamp] : std::exchange(session.repairs, {})) {
    if (!repair.packet) {
      append_topic_record(head_, RecordType::kEvent, Topic::kDataRepair, encode_message(repair));
    } else if (may_send(context_, session, *repair.packet)) {
      add_packet(*make_shared_packet(std::move(*repair.packet), stamp));
    }
  }
}

void StreamSender::add_part(ByteSpan part) {
  parts_.push_back(part);
  body_size_ += part.size();
}

void StreamSender::record_drop(TimePoint now, ViewerSession& session, ViewEntry& entry, uint8_t layer,
                               bool is_link_at_fault) {
  entry.cursors.at(layer).record_drop();
  ++context_.statistics.dropped_frame_count;
  // An event loop without CPU time is late by itself.
  if (is_link_at_fault && !context_.is_cpu_busy &&
      session.link.budget.record_drop(now, session.link.model, session.link_demand))
    context_.mark_view_stale(session);
}

const FrameLog::Entry* StreamSender::find_unexpired_frame(TimePoint now, ViewerSession& session, ViewEntry& entry,
                                                          uint8_t layer) {
  TrackCursor& cursor = entry.cursors.at(layer);
  const CachedTrack& track = entry.source->tracks.at(layer);
  if (cursor.next_index < track.frames.get_first_index()) {
    context_.statistics.dropped_frame_count += track.frames.get_first_index() - cursor.next_index - 1;
    cursor.next_index = track.frames.get_first_index();
    record_drop(now, session, entry, layer, could_be_in_time(session, now, now + track.get_arrival_delay()));
  }
  for (; const FrameLog::Entry* frame = find_next_frame(session, entry, layer); ++cursor.next_index) {
    if (frame->capture_time + session.deadline > now) return frame;
    // A new subscription starts with cached frames.
    const bool is_new = frame->arrival_time < session.request_time;
    record_drop(now, session, entry, layer,
                !is_new && could_be_in_time(session, frame->capture_time, frame->arrival_time));
  }
  return nullptr;
}

void StreamSender::add_all_frames(TimePoint now, ViewerSession& session) {
  for (ViewEntry& entry : session.entries) {
    for (uint8_t layer = 0; layer < entry.layer_count; ++layer) {
      TrackCursor& cursor = entry.cursors.at(layer);
      for (; const FrameLog::Entry* frame = find_unexpired_frame(now, session, entry, layer); ++cursor.next_index) {
        cursor.chain = ChainState::kFlowing;
        add_part(frame->item->record);
      }
    }
  }
  context_.statistics.sent_frame_count += parts_.size() - 1;
  session.link.is_batch_open = false;
}

StreamSender::Candidate StreamSender::select_frame(TimePoint now, ViewerSession& session) {
  Candidate best;
  const auto get_order = [&](const Candidate& candidate) {
    return std::tuple(!candidate.entry->is_ranked, session.accepts_partial_frames() ? candidate.layer : 0,
                      candidate.entry, candidate.frame->capture_time, candidate.layer);
  };
  for (ViewEntry& entry : session.entries) {
    for (uint8_t layer = 0; layer < entry.layer_count; ++layer) {
      const Candidate candidate{&entry, layer, find_unexpired_frame(now, session, entry, layer)};
      if (candidate.frame != nullptr && (best.frame == nullptr || get_order(candidate) < get_order(best)))
        best = candidate;
    }
  }
  return best;
}

bool StreamSender::is_in_time(TimePoint now, const ViewerSession& session, const Candidate& candidate,
                              Duration backlog) const {
  const FrameLog::Entry& frame = *candidate.frame;
  // Frames that are late at any rate let the viewer measure and report their delay.
  if (!could_be_in_time(session, frame.capture_time, frame.arrival_time)) return !session.link.budget.get_rate();
  if (!session.link.model.has_rate()) return true;
  const size_t size = get_required_size(session, *candidate.entry, candidate.layer, *frame.item);
  const BitRate rate = session.link.model.get_rate();
  // Packets overtake the frame's later parts.
  const BitRate frame_rate = std::max(rate - session.link_demand.packet_rate, rate / 4);
  return now + backlog + frame_rate.get_transfer_time(static_cast<double>(size)) + get_path_time(session) <=
         frame.capture_time + session.deadline;
}

bool StreamSender::add_paced_frames(TimePoint now, ViewerSession& session, Duration backlog, size_t max_size) {
  StreamLink& link = session.link;
  if (link.partial_frame && add_frame_part(now, session, backlog, max_size)) return true;
  for (Candidate next; (next = select_frame(now, session)).frame != nullptr;) {
    const SharedFramePointer& frame = next.frame->item;
    TrackCursor& cursor = next.entry->cursors.at(next.layer);
    // The frames of an inter-coded layer are still needed for the next ones.
    const bool lacks_lower_layer = next.layer > 0 && next.entry->dropped_frame_number == frame->info.frame_number &&
                                   !next.entry->source->is_inter_coded(next.layer);
    if (lacks_lower_layer || !is_in_time(now, session, next, backlog + get_transfer_time(session, body_size_))) {
      next.entry->dropped_frame_number = frame->info.frame_number;
      ++cursor.next_index;
      record_drop(now, session, *next.entry, next.layer,
                  !lacks_lower_layer && next.frame->arrival_time >= session.request_time &&
                      could_be_in_time(session, next.frame->capture_time, next.frame->arrival_time));
      continue;
    }
    const bool fits = body_size_ + frame->record.size() <= max_size;
    if (!fits && body_size_ > 0) return true;
    ++cursor.next_index;
    cursor.chain = ChainState::kFlowing;
    ++context_.statistics.sent_frame_count;
    if (fits) {
      add_part(frame->record);
      continue;
    }
    link.partial_frame = frame;
    link.partial_offset = 0;
    if (add_frame_part(now, session, backlog, max_size)) return true;
  }
  return false;
}

bool StreamSender::add_frame_part(TimePoint now, ViewerSession& session, Duration backlog, size_t max_size) {
  StreamLink& link = session.link;
  last_part_owner_ = std::move(link.partial_frame);
  const FrameInfo& info = last_part_owner_->info;
  ViewEntry& entry = *std::ranges::find(session.entries, info.track.get_stream(),
                                        [](const ViewEntry& other) { return other.source->status.stream; });
  const ByteSpan rest = ByteSpan(last_part_owner_->record).subspan(link.partial_offset);
  const Duration transfer_time = link.model.has_rate() ? backlog + get_transfer_time(session, rest.size()) : 0us;
  // Half of that time, because the rate may be underestimated, and the earlier parts would be wasted.
  const bool is_late = link.partial_offset > 0 && now + (transfer_time / 2) > info.capture_time + session.deadline;
  if (is_late || !may_send(session, entry, info)) {
    --context_.statistics.sent_frame_count;
    entry.dropped_frame_number = info.frame_number;
    record_drop(now, session, entry, info.track.layer, is_late);
    return false;
  }
  // The parts have equal sizes, so that the last one is large enough to measure the link.
  const size_t part_count = (rest.size() + max_size - 1) / max_size;
  const ByteSpan part = rest.first((rest.size() + part_count - 1) / part_count);
  append_record_start(head_, link.partial_offset == 0 ? RecordType::kFirstPart : RecordType::kNextPart, part.size());
  add_part(part);
  link.partial_offset += part.size();
  if (part.size() < rest.size()) link.partial_frame = last_part_owner_;
  return true;
}

StreamMessage StreamSender::finish_message(TimePoint now, ViewerSession& session, size_t header_offset, bool is_paced) {
  StreamLink& link = session.link;
  const Duration frameless_interval =
      context_.sources.is_active ? link.mark_interval + kFramelessMarkDelay : kStandbyMarkInterval;
  const Duration mark_interval = body_size_ > 0 ? link.mark_interval : frameless_interval;
  const bool is_marked = is_paced || session.location == LocationState::kUndecided ||
                         now >= link.model.get_last_mark_time() + mark_interval;
  const StreamHeader header{.clock_offset = link.clock.has_estimate() ? link.clock.get_offset(now) : Duration(),
                            .token = is_marked ? static_cast<uint32_t>(random_.draw_bits()) | 1U : 0};
  write_stream_header(header, MutableByteSpan(head_).subspan(header_offset, StreamHeader::kRecordSize));
  parts_.front() = head_;
  const size_t size = head_.size() + body_size_;
  link.budget.record_message(now, link.model.record_message(now, size, header.token));
  link.last_send_time = now;
  ++context_.statistics.message_count;
  context_.statistics.sent_size += size;
  return {parts_, size};
}

}  // namespace viewcast
