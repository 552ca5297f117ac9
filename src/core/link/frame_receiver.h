// Assembles one peer's symbols into the frames of the store.
//
// A source symbol goes straight into its frame, where the scheduler can forward it. Only parity, and symbols that
// arrive before their segment's description, are held here. Nothing is written that was not received or decoded from
// symbols of the same segment.
#pragma once

#include <map>

#include "core/link/peer_path.h"
#include "core/link/segment_format.h"

namespace viewcast {

class FrameReceiverListener {
 public:
  virtual ~FrameReceiverListener() = default;
  virtual bool accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) = 0;
  virtual void on_frame_started(TimePoint now, PeerId peer, const FramePointer& frame) = 0;
  // The frame has grown by enough to be worth a send call to local peers.
  virtual void on_frame_extended(TimePoint now, const FramePointer& frame) = 0;
  virtual void on_route_added(TimePoint /*now*/, const FramePointer& /*frame*/) {}
  virtual void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) = 0;
};

class FrameReceiver {
 public:
  static constexpr size_t kMaxSegmentCount = 8192;
  static constexpr size_t kMaxHeldBytes = 16 << 20;

  FrameReceiver(PeerPath& path, FrameReceiverListener& listener) : path_(path), listener_(listener) {}

  void receive_symbol(TimePoint now, uint64_t packet_number, ByteSpan packet);
  void remove_expired_segments(TimePoint now);

 private:
  struct Segment {
    TimePoint start_time;
    uint32_t source_count = 0;
    uint32_t symbol_size = 0;
    uint32_t received_count = 0;  // Of distinct symbols, parity included.
    bool is_finished = false;     // Complete, or of no further use.
    bool is_rejected = false;
    SymbolSet received;
    std::optional<SegmentLayout> layout;
    std::weak_ptr<Frame> frame;
    ByteVector held_indexes;
    ByteVector held_symbols;

    [[nodiscard]] ByteSpan get_held_symbol(size_t position) const {
      return ByteSpan(held_symbols).subspan(position * symbol_size, symbol_size);
    }
  };

  Segment& find_or_add_segment(TimePoint now, uint64_t id, uint32_t source_count, uint32_t symbol_size);
  void add_symbol(TimePoint now, Segment& segment, uint32_t index, ByteSpan symbol);
  void write_source(TimePoint now, Segment& segment, uint32_t index, ByteSpan symbol);
  void open_segment(TimePoint now, Segment& segment, ByteSpan first_symbol);
  bool is_frame_accepted(TimePoint now, const Segment& segment, const FrameInfo& info);
  void recover_segment(TimePoint now, Segment& segment);
  void finish_segment(Segment& segment);
  void remove_oldest_segment();

  PeerPath& path_;
  FrameReceiverListener& listener_;
  std::map<uint64_t, Segment> segments_;
  Segment* last_segment_ = nullptr;
  uint64_t last_segment_id_ = 0;
  size_t held_bytes_ = 0;
};

}  // namespace viewcast
