// Delays the confirmation of a page's command until every running sibling has its packets, and the disk has its
// sequence number.
//
// The gateway is the publisher of a page's tracks, so its crash ends their log. A sibling that takes over lists the
// ended epoch, and serves the command to the reliable subscribers from its cache. Without a sibling, the restarted
// gateway reports it in a gap.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/gateway_context/gateway_context.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast {

class CommandReplicator {
 public:
  explicit CommandReplicator(const GatewayContext& context) : context_(context) {}

  // Returns false, and ignores the packet, unless it is of a command. `revision` is that of the DataEpochTable with it.
  bool add_packet(TimePoint now, const DataPacket& packet, uint64_t revision);
  // `handler` is called once the packets so far are acknowledged, which may be at once.
  void add_handler(std::function<void()> handler);
  // The caller must store replica.command_packets.
  void receive_replica(PeerId sibling, const DataReplica& replica);
  void remove_peer(PeerId peer) { siblings_.erase(peer); }
  // Removes the packets that are acknowledged and written, and calls their handlers.
  void confirm_commands(TimePoint now, uint64_t written_revision);

  // Without the epochs.
  [[nodiscard]] DataReplica make_replica(PeerId sibling) const;

 private:
  struct Sibling {
    uint64_t received_count = 0;      // Of its packets here.
    uint64_t acknowledged_count = 0;  // Of this gateway's packets there.
  };
  struct Entry {
    DataPacket packet;
    uint64_t revision = 0;
    TimePoint write_timeout_time;
    std::vector<std::function<void()>> handlers;
  };

  [[nodiscard]] Sibling get_sibling(PeerId peer) const;

  const GatewayContext& context_;
  std::map<PeerId, Sibling> siblings_;
  // The last of all packets. The publisher sockets' limit of unanswered requests bounds them.
  std::deque<Entry> entries_;
  uint64_t packet_count_ = 0;
};

}  // namespace viewcast
