// Groups frames into ticks.
//
// Ticks are found from the frames themselves and not from the capture grid, so they follow rigs that drift, a window
// that moves, and cameras that are off the grid together. A tick lasts one period, so it has one frame of every stream.
// It is centred on the last instant, so it has every frame that could join that instant's streams.
//
// A *group* of the last instant has its own window, which is centred on its own phase and a little wider than a period,
// so a rig that switches to its other exposures, half a period away, loses no frame. With SyncScope::kSpace a group is
// one stream. With SyncScope::kSite it is one site, and a tick starts after the largest gap between the sites' phases.
//
// A camera that is slower than the ticks may capture too far from the others' frames to share an instant with them. If
// it outranks them, its tick is *split* into two instants, so that it costs them no frame.
#pragma once

#include "core/playout/playout_stream.h"

namespace viewcast {

// The oldest queued frames of the streams, as far as they were captured before their window's end.
struct Tick {
  TimePoint end;                   // Of the window of a stream without a group.
  TimePoint start = kNever;        // The earliest capture time.
  TimePoint expiry_time = kNever;  // The last moment at which all of the frames may be handed over.
  // The same without the streams that did not fit the last instant, unless the tick has no others.
  TimePoint useful_expiry_time = kNever;
  TimePoint first_arrival_time = kNever;
  TimePoint split_time = kNever;   // The frames from this capture time on are left for the next instant.
  bool has_faster_stream = false;  // Whether a ranked stream is not slower than the ticks.
};

// Names the site whose clock contributes most to the error between the two capture times.
RefusalDetail describe_clock_error(const CaptureTiming& first, const CaptureTiming& second);

class Synchronizer {
 public:
  explicit Synchronizer(const PlayoutSettings& settings) : settings_(settings) {}

  [[nodiscard]] std::optional<Tick> find_oldest_tick(PlayoutStreams streams) const;
  [[nodiscard]] TimePoint get_window_end(TimePoint tick_end, const StreamBuffer& buffer) const;
  [[nodiscard]] TimePoint get_window_end(const Tick& tick, const StreamBuffer& buffer) const {
    return std::min(get_window_end(tick.end, buffer), tick.split_time);
  }
  [[nodiscard]] bool has_frame(const Tick& tick, const StreamBuffer& buffer) const {
    return buffer.has_frame_before(get_window_end(tick, buffer));
  }
  // The stream's frames that were captured before this are overtaken.
  [[nodiscard]] TimePoint get_position(const StreamBuffer& buffer) const;

  // Why the oldest frame of `candidate` cannot share an instant with that of `selected`; kNone if it can.
  [[nodiscard]] Refusal check_window(const PlayoutStream& candidate, const PlayoutStream& selected) const;

  // Call it before the oldest frames of `delivered` leave their queues. Those of `unsynchronized` did not fit.
  void record_instant(TimePoint now, const Tick& tick, PlayoutStreams delivered, PlayoutStreams unsynchronized);
  // The ticks before `end` have no instant.
  void skip_ticks(TimePoint end) {
    last_tick_end_ = position_ = std::max(position_, end);
    split_time_.reset();
  }

 private:
  struct GroupPhase {
    Duration offset{};  // From the centre of a tick.
    TimePoint delivery_time;
  };

  [[nodiscard]] StreamId get_group(StreamId stream) const;
  [[nodiscard]] const GroupPhase* find_phase(const StreamBuffer& buffer) const;
  [[nodiscard]] TimePoint get_window_start(const StreamBuffer& buffer) const;
  // Returns kNever if `tick` needs no split.
  [[nodiscard]] TimePoint find_split_time(const Tick& tick, PlayoutStreams streams) const;
  // The centre of a set of the streams' phases that fits the window and outweighs `delivered`, from that of
  // `delivered`.
  [[nodiscard]] std::optional<Duration> find_better_phase(TimePoint center, PlayoutStreams delivered,
                                                          PlayoutStreams unsynchronized) const;
  void move_boundary_to_largest_gap();

  const PlayoutSettings& settings_;
  TimePoint position_ = kDistantPast;  // The start of the next tick.
  TimePoint last_tick_end_ = kDistantPast;
  std::optional<TimePoint> split_time_;  // Of the last instant's tick.
  std::map<StreamId, GroupPhase> phases_;
  TimePoint instant_time_ = kDistantPast;
  bool has_tick_phase_ = true;  // Otherwise the next tick is centred on its oldest frame.
};

}  // namespace viewcast
