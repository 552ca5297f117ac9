#include "core/data_tracks/command_replicator.h"

#include <algorithm>

#include "core/wire/page_track_kinds.h"

namespace viewcast {
namespace {

// Several heartbeats of a standby, and well within the 3 s for which a page awaits a response.
constexpr Duration kSiblingTimeout = 1s;
// A stalled disk must not make a page repeat a command that subscribers have received.
constexpr Duration kWriteTimeout = 1s;

}  // namespace

bool CommandReplicator::add_packet(TimePoint now, const DataPacket& packet, uint64_t revision) {
  // The exclusive tracks are the voice and the view, whose next message replaces a lost one.
  const auto* kind = std::ranges::find(kPageTracks, packet.track.name, &PageTrackKind::name);
  if (packet.sequence == 0 || kind == kPageTracks.end() || kind->is_exclusive) return false;
  entries_.push_back({packet, revision, now + kWriteTimeout});
  ++packet_count_;
  return true;
}

void CommandReplicator::add_handler(std::function<void()> handler) {
  entries_.empty() ? handler() : entries_.back().handlers.push_back(std::move(handler));
}

void CommandReplicator::receive_replica(PeerId sibling, const DataReplica& replica) {
  siblings_[sibling] = {replica.command_packet_count, replica.acknowledged_packet_count};
}

CommandReplicator::Sibling CommandReplicator::get_sibling(PeerId peer) const {
  const auto entry = siblings_.find(peer);
  return entry != siblings_.end() ? entry->second : Sibling{};
}

void CommandReplicator::confirm_commands(TimePoint now, uint64_t written_revision) {
  if (entries_.empty()) return;
  uint64_t confirmed_count = packet_count_;
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.kind == PeerKind::kSibling && now < context_.transport.get_last_receive_time(peer) + kSiblingTimeout)
      confirmed_count = std::min(confirmed_count, get_sibling(peer).acknowledged_count);
  }
  for (; entries_.size() > packet_count_ - confirmed_count; entries_.pop_front()) {
    if (entries_.front().revision > written_revision && now < entries_.front().write_timeout_time) break;
    for (const std::function<void()>& handler : entries_.front().handlers) handler();
  }
}

DataReplica CommandReplicator::make_replica(PeerId sibling) const {
  DataReplica replica{.command_packet_count = packet_count_,
                      .acknowledged_packet_count = get_sibling(sibling).received_count};
  for (const Entry& entry : entries_) replica.command_packets.push_back(entry.packet);
  return replica;
}

}  // namespace viewcast
