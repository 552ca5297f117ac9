// What a LastHop has from upstream: recent frames and packets, statuses and states, with the sessions that use each.
//
// A session has no queue of frames. It has a cursor into the log of each of its tracks, so a frame costs a session no
// allocation and no reference count, and what upstream withdraws is withdrawn from every session.
#pragma once

#include <map>
#include <unordered_map>

#include "core/last_hop/last_hop_messages.h"

namespace viewcast {

struct ViewerSession;

// The items of the last deadline, in order of arrival. An index counts all items that the log has ever had.
template <typename Pointer>
class ItemLog {
 public:
  // Past this, the oldest item is removed.
  static constexpr size_t kMaxItemCount = 1024;

  struct Entry {
    Pointer item;
    TimePoint capture_time;  // The earliest that is possible.
    TimePoint arrival_time;
  };

  void add_entry(Entry entry) {
    if (entries_.size() == kMaxItemCount) remove_entries(1);
    entries_.push_back(std::move(entry));
  }
  void remove_entries_before(TimePoint capture_time) {
    const auto is_kept = [&](const Entry& entry) { return entry.capture_time >= capture_time; };
    remove_entries(static_cast<size_t>(std::ranges::find_if(entries_, is_kept) - entries_.begin()));
  }
  void clear() { remove_entries(entries_.size()); }

  [[nodiscard]] uint64_t get_first_index() const { return first_index_; }
  [[nodiscard]] uint64_t get_end_index() const { return first_index_ + entries_.size(); }
  [[nodiscard]] const Entry& get_entry(uint64_t index) const { return entries_[index - first_index_]; }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

 private:
  void remove_entries(size_t count) {
    entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(count));
    first_index_ += count;
  }

  std::vector<Entry> entries_;
  uint64_t first_index_ = 0;
};

using FrameLog = ItemLog<SharedFramePointer>;
using PacketLog = ItemLog<SharedPacketPointer>;

struct CachedTrack {
  FrameLog frames;
  TimePoint newest_capture_time = kDistantPast;
  TimePoint newest_arrival_time = kDistantPast;
  std::array<Duration, 4> arrival_delays{};  // From capture, of the newest frames.

  // Of the fastest recent frame.
  [[nodiscard]] Duration get_arrival_delay() const { return std::ranges::min(arrival_delays); }
};

struct StreamSource {
  struct Listener {
    ViewerSession* session = nullptr;
    uint8_t layer_count = 0;  // That it is sent.
  };

  StreamStatus status;
  std::array<CachedTrack, kMaxLayerCount> tracks;
  std::vector<Listener> listeners;  // Each session that lists the stream.

  [[nodiscard]] bool is_inter_coded(uint8_t layer) const {
    return layer < status.layers.size() && status.layers[layer].descriptor.is_inter_coded;
  }
  // Whether no frame of the stream may be sent to anyone.
  [[nodiscard]] bool is_withdrawn() const { return is_intended_refusal(status.detail.cause); }
};

struct DataSource {
  PacketLog packets;
  std::vector<ViewerSession*> listeners;
  BitRate wire_rate;                     // Of the recent packets, if each is a message.
  bool has_had_packet = false;           // Lately. Patterns match only such a track.
  TimePoint packet_time = kDistantPast;  // Of the newest arrival.
};

// One value for every session, or for those inside.
struct SharedState {
  std::optional<ByteVector> value;
  std::optional<ByteVector> private_value;
};

// References to a StreamSource or a DataSource stay valid while it has a listener.
struct SourceTable {
  // Returns the source that took the frame, or null for a duplicate or one that may not be sent.
  StreamSource* add_frame(TimePoint now, const SharedFramePointer& frame);
  // Returns whether the packet was added.
  bool add_packet(TimePoint now, DataSource& source, const SharedPacketPointer& packet) const;
  StreamSource& get_stream(StreamId stream);
  // Removes what is past the deadline, and the sources that nothing uses.
  void remove_expired_items(TimePoint now);
  void clear_items();

  std::unordered_map<StreamId, StreamSource> streams;
  std::map<DataTrackId, DataSource> data_tracks;
  std::map<Topic, SharedState> states;
  std::map<SiteId, std::string> site_names;
  std::optional<UpstreamClock> clock;
  PrivateSources private_sources;
  bool is_active = false;  // From kGatewayRole.
  Duration deadline{};     // These two are from kSpaceTiming, and 0 before it.
  Duration period{};
};

}  // namespace viewcast
