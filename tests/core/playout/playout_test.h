// The fixture of playout's tests: streams named by letter, with regular frames.
#pragma once

#include <gmock/gmock.h>

#include "core/playout/playout_driver.h"

namespace viewcast {

// A to F are of one remote site, each of P to S is of a further one, and x and y are local.
inline StreamId get_stream(char letter) {
  SiteId site = letter >= 'P' ? make_site_id(std::string(1, letter)) : PlayoutDriver::kRemoteSite;
  if (letter >= 'a') site = PlayoutDriver::kLocalSite;
  return {.site = site, .camera_index = static_cast<uint16_t>(letter)};
}

struct Flow {
  int first_tick = 0;
  int end_tick = 0;
  Duration latency = 50ms;
  Duration phase{};
  int keyframe_interval = 1;
  uint32_t epoch = 1;
  uint32_t clock_id = 0;
  Duration clock_error{};
  Duration error_bound{};
  Duration last_hop_error_bound{};  // Part of error_bound.
  bool has_reference = false;
  Duration period{};  // 0 for the space's.
  uint8_t layer = 0;
  uint8_t layer_count = 1;
  uint8_t dependent_layer_mask = 0;
  Duration transfer_time{};  // Part of latency.
};

class PlayoutTest : public testing::Test, public PlayoutDriver {
 protected:
  using PlayoutDriver::PlayoutDriver;
  using Type = ViewerEvent::Type;

  void request_view(Duration time, std::string_view letters, Duration acknowledgement_delay = 1ms) {
    std::vector<StreamId> ranking;
    for (const char letter : letters) ranking.push_back(get_stream(letter));
    schedule_view(TimePoint(time), ranking, acknowledgement_delay);
  }

  void send_frames(std::string_view letters, const Flow& flow) {
    for (const char letter : letters) {
      for (int tick = flow.first_tick; tick < flow.end_tick; ++tick) {
        const TimePoint capture_time =
            (flow.period == 0us ? get_tick_time(tick) : TimePoint(flow.period * tick)) + flow.phase;
        schedule_frame(
            capture_time + flow.latency,
            {.track = make_track_id(get_stream(letter), flow.layer),
             .capture_time = capture_time + flow.clock_error,
             .is_keyframe = tick % flow.keyframe_interval == 0,
             .clock_error = flow.error_bound,
             .sender_stamp = {kGatewayClockId, capture_time + flow.clock_error + kGatewayClockOffset,
                              flow.error_bound - flow.last_hop_error_bound}},
            {.epoch = flow.epoch,
             .sequence = static_cast<uint64_t>(tick),
             .site_stamp = {flow.clock_id, capture_time + 1h},
             .grid_state = flow.phase == 0ms ? GridState::kOnGrid : GridState::kMissed,
             .grid_offset = flow.phase,
             .layer_count = flow.layer_count,
             .reference_stamp = flow.has_reference ? std::optional(make_reference_stamp(capture_time)) : std::nullopt,
             .dependent_layer_mask = flow.dependent_layer_mask},
            flow.transfer_time);
      }
    }
  }

  // The gateway grants every layer.
  void describe_stream(Duration time, char letter, const std::vector<TrackDescriptor>& descriptors) {
    StreamStatus status{.stream = get_stream(letter), .state = StreamState::kFlowing};
    for (const TrackDescriptor& descriptor : descriptors) status.layers.push_back({StreamState::kFlowing, descriptor});
    schedule_status(TimePoint(time), status);
  }

  [[nodiscard]] std::vector<TimedEvent> select_events(Type type) const {
    std::vector<TimedEvent> selected;
    std::ranges::copy_if(get_events(), std::back_inserter(selected),
                         [type](const TimedEvent& timed) { return timed.event.type == type; });
    return selected;
  }

  // The letters delivered for each tick in [first_tick, end_tick).
  [[nodiscard]] std::vector<std::string> get_instants(int first_tick, int end_tick) const {
    std::vector<std::string> instants(static_cast<size_t>(end_tick - first_tick));
    for (const TimedEvent& timed : select_events(Type::kInstant)) {
      for (const PlayoutFrame& frame : timed.event.frames) {
        const auto index = static_cast<size_t>(static_cast<int>(frame.sequence) - first_tick);
        if (index < instants.size()) instants[index] += static_cast<char>(frame.stream.camera_index);
      }
    }
    return instants;
  }

  // The instants that hold the stream, each reduced to that frame.
  [[nodiscard]] std::vector<TimedEvent> select_deliveries(char letter) const {
    std::vector<TimedEvent> instants = select_events(Type::kInstant);
    for (TimedEvent& timed : instants) {
      std::erase_if(timed.event.frames, [&](const PlayoutFrame& frame) { return frame.stream != get_stream(letter); });
    }
    std::erase_if(instants, [](const TimedEvent& timed) { return timed.event.frames.empty(); });
    return instants;
  }

  [[nodiscard]] Duration get_last_latency(char letter) const {
    const TimedEvent last = select_deliveries(letter).back();
    return last.time - last.event.frames.front().capture_time;
  }

  [[nodiscard]] RefusalDetail get_last_detail(char letter) const {
    RefusalDetail detail;
    for (const TimedEvent& timed : select_events(Type::kStreamStatus)) {
      if (timed.event.stream == get_stream(letter)) detail = timed.event.detail;
    }
    return detail;
  }

  [[nodiscard]] std::vector<std::string> list_status_causes(char letter) const {
    std::vector<std::string> causes;
    for (const TimedEvent& timed : select_events(Type::kStreamStatus)) {
      if (timed.event.stream == get_stream(letter)) causes.emplace_back(get_cause_name(timed.event.detail.cause));
    }
    return causes;
  }

  // Omits the statuses of single missing frames.
  [[nodiscard]] std::vector<std::string> get_refusals() const {
    std::vector<std::string> refusals;
    for (const TimedEvent& timed : select_events(Type::kStreamStatus)) {
      if (timed.event.reason == RefusalReason::kNone || timed.event.detail.cause == RefusalCause::kFrameMissing)
        continue;
      refusals.push_back(static_cast<char>(timed.event.stream.camera_index) + std::string(" ") +
                         get_reason_name(timed.event.reason));
    }
    return refusals;
  }

  // Expects that these are the only refusals.
  void expect_refusals_between_captures(char letter, size_t refusal_count) const {
    const auto is_between_captures = [letter](const TimedEvent& timed) {
      return timed.event.stream == get_stream(letter) && timed.event.detail.cause == RefusalCause::kBetweenCaptures;
    };
    EXPECT_EQ(std::ranges::count_if(select_events(Type::kStreamStatus), is_between_captures), refusal_count);
    EXPECT_THAT(get_refusals(), testing::SizeIs(refusal_count));
  }

  [[nodiscard]] Duration get_longest_gap() const {
    const auto instants = select_events(Type::kInstant);
    Duration gap{};
    for (size_t index = 1; index < instants.size(); ++index) {
      gap = std::max(gap, instants[index].time - instants[index - 1].time);
    }
    return gap;
  }

  uint64_t get_drop_count(FrameDropCause cause) { return get_playout().get_statistics().get_drop_count(cause); }
};

}  // namespace viewcast
