// Drives a Playout on virtual time as a host and an application would, and records its events.
#pragma once

#include <bit>
#include <functional>
#include <map>
#include <stdexcept>

#include "core/playout/playout.h"
#include "core/wire/codec.h"

namespace viewcast {

struct TimedEvent {
  TimePoint time;
  ViewerEvent event;
};

class PlayoutDriver {
 public:
  static inline const SiteId kLocalSite = make_site_id("local");
  static inline const SiteId kRemoteSite = make_site_id("remote");
  static constexpr uint32_t kGatewayClockId = 1;
  static constexpr Duration kGatewayClockOffset = 2h;
  static constexpr Duration kReferenceError = 2ms;
  static constexpr Duration kPacketError = 10'438us;  // 10.5 ms with the last hop's margin.

  explicit PlayoutDriver(Duration deadline = 300ms, Duration period = 66667us, PlayoutOptions options = {})
      : period_(period), playout_(complete_options(options)) {
    playout_.set_timing(deadline, period);
  }

  [[nodiscard]] Playout& get_playout() { return playout_; }
  [[nodiscard]] const std::vector<TimedEvent>& get_events() const { return events_; }
  [[nodiscard]] TimePoint get_tick_time(int tick) const { return TimePoint(period_ * tick); }

  void schedule_action(TimePoint time, std::function<void(TimePoint)> action) {
    actions_.emplace(time, std::move(action));
  }
  void schedule_view(TimePoint time, const std::vector<StreamId>& ranking, Duration acknowledgement_delay = 1ms) {
    schedule_action(time, [=, this](TimePoint now) {
      playout_.add_view(now, ranking);
      const uint64_t view_id = playout_.get_views().get_latest_view().id;
      schedule_action(now + acknowledgement_delay, [=, this](TimePoint) { playout_.acknowledge_view(view_id); });
    });
  }
  void schedule_status(TimePoint time, const StreamStatus& status) {
    schedule_action(time, [=, this](TimePoint now) { playout_.set_gateway_status(now, status); });
  }
  void schedule_state(TimePoint time, StreamId stream, StreamState state) {
    schedule_status(time, {.stream = stream, .state = state});
  }
  // The first packet arrives transfer_time before the last. A remote frame without a clock id gets one of its own.
  void schedule_frame(TimePoint arrival_time, FrameInfo info, FrameEnvelope envelope, Duration transfer_time = 0us) {
    info.frame_number = (envelope.epoch * 100'000) + static_cast<uint32_t>(envelope.sequence);
    if (info.track.site != kLocalSite && !envelope.reference_stamp && envelope.site_stamp.clock_id == 0)
      envelope.site_stamp.clock_id = ++last_clock_id_;
    if (transfer_time > 0us) {
      schedule_action(arrival_time - transfer_time, [=, this](TimePoint) { playout_.record_frame_start(info); });
    }
    schedule_action(arrival_time, [=, this](TimePoint now) {
      const auto digest =
          std::make_shared<DigestBytes>(std::bit_cast<DigestBytes>(get_digest(envelope.sequence, info.track.layer)));
      playout_.receive_frame(now, info, {.envelope = envelope, .payload = *digest}, digest,
                             make_references(info, envelope));
    });
  }
  // A payload is the bytes of this value.
  static uint64_t get_digest(uint64_t sequence, size_t layer) { return (sequence * kMaxLayerCount) + layer; }
  static uint64_t read_digest(ByteSpan payload) {
    DigestBytes bytes{};
    std::ranges::copy(payload, bytes.begin());
    return std::bit_cast<uint64_t>(bytes);
  }
  static ReferenceStamp make_reference_stamp(TimePoint capture_time) {
    return {.capture_time = capture_time.time_since_epoch(), .reference_error = kReferenceError};
  }
  // The application does not poll in [start, end).
  void schedule_pause(TimePoint start, TimePoint end) {
    schedule_action(start, [=, this](TimePoint) { resume_time_ = end; });
  }
  // After each instant, the application does not poll for render_time, plus frame_time for each of its frames.
  void set_render_time(Duration render_time, Duration frame_time = {}) {
    render_time_ = render_time;
    frame_time_ = frame_time;
  }

  void run_until(TimePoint end) {
    while (true) {
      const TimePoint action_time = actions_.empty() ? kNever : actions_.begin()->first;
      const TimePoint poll_time = std::max({playout_.get_next_poll_time(now_), resume_time_, now_});
      if (std::min(action_time, poll_time) > end) break;
      now_ = std::min(action_time, poll_time);
      if (action_time <= poll_time) {
        actions_.extract(actions_.begin()).mapped()(now_);
        playout_.drop_expired_frames(now_);
        continue;
      }
      for (size_t event_count = 0; auto event = playout_.poll_event(now_); ++event_count) {
        if (event_count == kMaxEventCountPerWakeup) throw std::runtime_error("poll_event returns events without end");
        events_.push_back({.time = now_, .event = std::move(*event)});
        if (render_time_ + frame_time_ > 0us && events_.back().event.type == ViewerEvent::Type::kInstant) {
          resume_time_ = now_ + render_time_ + (frame_time_ * std::ssize(events_.back().event.frames));
          break;
        }
      }
      ++wakeup_count_;
    }
    now_ = end;
  }
  [[nodiscard]] size_t get_wakeup_count() const { return wakeup_count_; }

 private:
  using DigestBytes = std::array<uint8_t, sizeof(uint64_t)>;
  static constexpr size_t kMaxEventCountPerWakeup = 1000;

  // Packets prove a frame without a reference stamp to within kPacketError of the interval that the hops state.
  static GatewayReferences make_references(const FrameInfo& info, const FrameEnvelope& envelope) {
    GatewayClock clock{
        .reference = {.state = ReferenceState::kTracking, .offset = -kGatewayClockOffset, .error = kReferenceError}};
    if (const CaptureStamp& stamp = envelope.site_stamp; !envelope.reference_stamp && stamp.clock_id != 0) {
      clock.peer_clocks.push_back({.clock_id = stamp.clock_id,
                                   .peer_time = stamp.capture_time,
                                   .offset = info.sender_stamp.capture_time - stamp.capture_time,
                                   .error = info.sender_stamp.clock_error + kPacketError});
    }
    GatewayReferences references;
    references.receive_reference(PeerId{kGatewayClockId}, encode_message(clock));
    return references;
  }

  static PlayoutOptions complete_options(PlayoutOptions options) {
    options.local_site = kLocalSite;
    options.min_wakeup_margin = 2ms;
    return options;
  }

  Duration period_;
  Playout playout_;
  uint32_t last_clock_id_ = 1000;
  std::multimap<TimePoint, std::function<void(TimePoint)>> actions_;
  std::vector<TimedEvent> events_;
  TimePoint now_{-1s};
  TimePoint resume_time_ = kDistantPast;
  Duration render_time_{};
  Duration frame_time_{};
  size_t wakeup_count_ = 0;
};

}  // namespace viewcast
