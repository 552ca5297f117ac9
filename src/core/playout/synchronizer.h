// Groups frames into ticks.
//
// Ticks are found from the frames themselves and not from the capture grid, so they follow rigs that drift, a window
// that moves, and cameras that are off the grid together. A tick lasts one period, so it has one frame of every stream.
// It is centred on the last instant, so it has every frame that could join that instant's streams.
//
// A *group* of the last instant has its own window, which is centred on its own phase and a little wider than a period,
// so a rig that switches to its other exposures, half a period away, loses no frame. With SyncScope::kSpace a group is
// one stream. With SyncScope::kSite it is one site, and a tick starts after the largest gap between the sites' phases.
// It starts elsewhere if a distant site's frame would otherwise arrive after the tick's first frame has expired.
//
// A camera that is slower than the ticks may capture too far from the others' frames to share an instant with them. If
// it outranks them, its tick is *split* into two instants, so that it costs them no frame. With SyncScope::kSite it
// loses no frame at any rank, as synchronizer_site_scope.cpp explains.
#pragma once

#include "core/playout/playout_stream.h"

namespace viewcast {

struct StreamWindow {
  TimePoint end;
  bool is_deferred = false;  // The stream's frame of this tick is left for the next instant.
};

// The oldest queued frames of the streams, as far as they were captured before their window's end.
struct Tick {
  TimePoint end;  // Of the window of a stream without a group.
  Duration period{};
  TimePoint start = kNever;        // The earliest capture time.
  TimePoint expiry_time = kNever;  // The last moment at which all of the frames may be handed over.
  // The same without the streams that did not fit the last instant, unless the tick has no others.
  TimePoint useful_expiry_time = kNever;
  TimePoint first_arrival_time = kNever;
  TimePoint split_time = kNever;   // The frames from this capture time on are left for the next instant.
  bool has_faster_stream = false;  // Whether a ranked stream is not slower than the ticks.
  // Both are empty unless the scope is SyncScope::kSite and a ranked camera is slower than the ticks.
  std::map<StreamId, StreamWindow> stream_windows;
  std::map<StreamId, TimePoint> deferred_group_centers;

  [[nodiscard]] bool is_deferred(StreamId stream) const {
    const auto entry = stream_windows.find(stream);
    return entry != stream_windows.end() && entry->second.is_deferred;
  }
  [[nodiscard]] bool has_deferred_stream() const {
    return std::ranges::any_of(stream_windows, [](const auto& entry) { return entry.second.is_deferred; });
  }
};

// Names the site whose clock contributes most to the error between the two capture times.
RefusalDetail describe_clock_error(const CaptureTiming& first, const CaptureTiming& second);

class Synchronizer {
 public:
  explicit Synchronizer(const PlayoutSettings& settings) : settings_(settings) {}

  [[nodiscard]] std::optional<Tick> find_oldest_tick(PlayoutStreams streams) const;
  [[nodiscard]] TimePoint get_window_end(TimePoint tick_end, const StreamBuffer& buffer) const;
  [[nodiscard]] TimePoint get_window_end(const Tick& tick, const StreamBuffer& buffer) const;
  [[nodiscard]] bool has_frame(const Tick& tick, const StreamBuffer& buffer) const {
    return buffer.has_frame_before(get_window_end(tick, buffer));
  }
  // The stream's frames that were captured before this are overtaken.
  [[nodiscard]] TimePoint get_position(const StreamBuffer& buffer) const;

  // Why the oldest frame of `candidate` cannot share an instant with that of `selected`; kNone if it can.
  [[nodiscard]] Refusal check_window(const PlayoutStream& candidate, const PlayoutStream& selected) const;

  // Call it before the oldest frames of `delivered` leave their queues. Those of `unsynchronized` did not fit.
  void record_instant(TimePoint now, const Tick& tick, PlayoutStreams delivered, PlayoutStreams unsynchronized,
                      PlayoutStreams live_streams);
  // The ticks before `end` have no instant.
  void skip_ticks(TimePoint end) {
    last_tick_end_ = position_ = std::max(position_, end);
    split_time_.reset();
    stream_positions_.clear();
  }
  [[nodiscard]] SyncScope get_sync_scope() const { return settings_.sync_scope; }

 private:
  // A group's window extends this fraction of a period past half a period, on both sides.
  static constexpr int kGroupOverlapDivisor = 10;

  struct GroupPhase {
    Duration offset{};  // From the centre of a tick.
    TimePoint delivery_time;
    TimePoint resume_center = kDistantPast;  // Of the next window of a site that is left out of one tick.
    bool follows_tick_rate_streams = false;  // Cameras with the ticks' rate have set this site's offset.
  };

  struct SiteArrival {
    Duration offset{};  // As in GroupPhase.
    Duration latency{};
    Duration clock_error{};
    double weight = 0;  // Of its highest rank.
    // Its frames are provably later than the tick's first, so they can enter the next instant.
    bool can_start_tick = true;
  };
  using SiteArrivals = std::map<StreamId, SiteArrival>;

  [[nodiscard]] StreamId get_group(StreamId stream) const;
  [[nodiscard]] const GroupPhase* find_phase(const StreamBuffer& buffer) const;
  [[nodiscard]] TimePoint get_window_start(const StreamBuffer& buffer) const;
  // Returns kNever if `tick` needs no split.
  [[nodiscard]] TimePoint find_split_time(const Tick& tick, PlayoutStreams streams) const;
  // The centre of a set of the streams' phases that fits the window and outweighs `delivered`, from that of
  // `delivered`.
  [[nodiscard]] std::optional<Duration> find_better_phase(TimePoint center, PlayoutStreams delivered,
                                                          PlayoutStreams unsynchronized) const;
  // Of the sites whose frames meet their own deadlines, whether or not they are delivered.
  [[nodiscard]] SiteArrivals list_site_arrivals(TimePoint now, PlayoutStreams delivered, PlayoutStreams streams) const;
  // The time from the arrival of the frames of `site` until their instant expires, after move_boundary(boundary).
  [[nodiscard]] Duration measure_slack(const SiteArrival& site, const SiteArrivals& arrivals, Duration boundary) const;
  // Whether `boundary`, compared with `alternative`, takes needed slack from a site that outranks all that gain some.
  [[nodiscard]] bool harms_higher_rank(const SiteArrivals& arrivals, Duration boundary, Duration alternative) const;
  // By how much a tick's last frame would arrive too late for its instant after move_boundary(boundary); at least 0.
  [[nodiscard]] Duration measure_overrun(const SiteArrivals& arrivals, Duration boundary) const;
  // Returns whether it has moved the boundary.
  bool move_boundary_to_distant_site(TimePoint now, const SiteArrivals& arrivals);
  void move_boundary_to_largest_gap(const SiteArrivals& arrivals);
  // The sites with an offset of at least `boundary` become the first of the following tick.
  void move_boundary(Duration boundary);

  // The streams with a decodable frame in `tick`, in capture order.
  [[nodiscard]] std::vector<const PlayoutStream*> list_deliverable_streams(const Tick& tick,
                                                                           PlayoutStreams streams) const;
  // A frame of `stream` from this capture time on is provably later than first_frame.
  [[nodiscard]] TimePoint get_min_window_end(const PlayoutFrame& first_frame, const PlayoutStream& stream) const;
  void set_stream_windows(Tick& tick, PlayoutStreams streams) const;
  // Defers `stream`, and with a faster one those of its site. Their captures lie in [first_time, last_time].
  void defer_streams(Tick& tick, const PlayoutStream* stream, TimePoint first_time, TimePoint last_time,
                     PlayoutStreams streams) const;
  void defer_trailing_frames(Tick& tick, PlayoutStreams streams) const;
  void defer_conflicting_frames(Tick& tick, PlayoutStreams streams) const;
  void record_stream_positions(const Tick& tick, PlayoutStreams delivered);

  const PlayoutSettings& settings_;
  TimePoint position_ = kDistantPast;  // The start of the next tick.
  TimePoint last_tick_end_ = kDistantPast;
  std::optional<TimePoint> split_time_;  // Of the last instant's tick.
  std::map<StreamId, GroupPhase> phases_;
  std::map<StreamId, TimePoint> stream_positions_;  // From the stream_windows of the last instant's tick.
  bool is_tick_continued_ =
      false;  // Whether that instant held only slower cameras, and left frames of its tick queued.
  TimePoint instant_time_ = kDistantPast;
  bool has_tick_phase_ = true;  // Otherwise the next tick is centred on its oldest frame.
};

}  // namespace viewcast
