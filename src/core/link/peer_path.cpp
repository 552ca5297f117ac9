#include "core/link/peer_path.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// A longer queue delay is a stalled peer or a passing overload, and says little about the next packet.
constexpr Duration kMaxPredictedQueueDelay = 15ms;
// A new path is assumed to lose one packet in this many.
constexpr double kPriorPacketsPerLoss = 5000;

constexpr std::array<uint8_t, kMaxMtu> kFiller{};

PacketKind to_packet_kind(TrafficKind kind) {
  if (kind == TrafficKind::kControl) return PacketKind::kControl;
  return kind == TrafficKind::kProbe ? PacketKind::kProbe : PacketKind::kFrame;
}

}  // namespace

PeerPath::PeerPath(TimePoint now, LinkContext& context, PeerId peer, PathKind kind, Role role)
    : context_(context),
      peer_(peer),
      id_(context.capacity.add_path(now, peer, kind)),
      is_local_(kind == PathKind::kLocal),
      role_(role),
      next_packet_number_(context.sessions.get_next_packet_number(peer)),
      last_receive_time_(now) {
  refresh_estimate();
}

void PeerPath::close_path() {
  set_timer(kNever);
  context_.capacity.remove_path(id_);
  is_open_ = false;
}

void PeerPath::send_packet(TimePoint now, TrafficKind kind, ByteSpan header, ByteSpan body) {
  const uint64_t packet_number = context_.sessions.send_packet(peer_, header, body);
  const size_t wire_size = header.size() + body.size() + packet_overhead_;
  context_.capacity.record_sent_packet(now, id_, packet_number, wire_size, to_packet_kind(kind));
  next_packet_number_ = packet_number + 1;
  ++packet_count_since_loss_;
  last_send_time_ = now;
  if (kind == TrafficKind::kControl) last_control_send_time_ = now;

  TransportStatistics& statistics = context_.statistics;
  ++statistics.sent_packet_count;
  statistics.sent_bytes[static_cast<size_t>(kind)] += wire_size;
  if (uses_uplink()) statistics.uplink_bytes[static_cast<size_t>(kind)] += wire_size;
}

void PeerPath::send_padding(TimePoint now, size_t mtu, bool is_mtu_probe) {
  MessageWriter writer;
  write_chunk(writer, PaddingChunk{is_mtu_probe});
  const ByteSpan header = writer.get_bytes();
  send_packet(now, TrafficKind::kProbe, header, ByteSpan(kFiller).first(mtu - packet_overhead_ - header.size()));
}

void PeerPath::record_deferrable_packet(TimePoint now, size_t plaintext_size) {
  if (is_local_) return;
  context_.deferrable_budget.spend_bytes(now, plaintext_size + packet_overhead_,
                                         context_.capacity.get_uplink_capacity());
}

void PeerPath::record_received_packet(TimePoint now, uint64_t packet_number, size_t plaintext_size, PacketKind kind) {
  const size_t wire_size = plaintext_size + packet_overhead_;
  context_.capacity.record_received_packet(now, id_, packet_number, wire_size, kind);
  last_receive_time_ = now;
  ++context_.statistics.received_packet_count;
  context_.statistics.received_bytes += wire_size;
}

void PeerPath::refresh_estimate() {
  estimate_ = context_.capacity.get_path_estimate(id_);
  transit_time_ = estimate_.one_way_delay + std::min(estimate_.queue_delay, kMaxPredictedQueueDelay);
  packet_overhead_ = context_.sessions.get_address(peer_).get_header_size() + kSessionOverhead;
}

void PeerPath::seed_estimate(TimePoint now, const PathSeed& seed) {
  context_.capacity.seed_path(now, id_, seed);
  packet_count_since_loss_ = seed.packet_count_since_loss;
  refresh_estimate();
}

void PeerPath::set_timer(TimePoint time) {
  if (!is_open_ || time == timer_time_) return;
  auto node = context_.timers.extract({timer_time_, peer_});
  timer_time_ = time;
  if (time == kNever) return;
  if (node.empty()) {
    context_.timers.emplace(time, peer_);
  } else {
    node.value().first = time;
    context_.timers.insert(std::move(node));
  }
}

void PeerPath::request_send(TimePoint now) {
  if (!is_batched()) return request_timer(now);
  if (std::exchange(is_in_batch_queue_, true)) return;
  (uses_uplink() ? context_.uplink_batches : context_.inside_batches).add_viewer(now, peer_);
}

double PeerPath::get_expected_loss_ratio() const {
  return std::max(estimate_.loss_ratio, 1 / (kPriorPacketsPerLoss + static_cast<double>(packet_count_since_loss_)));
}

}  // namespace viewcast
