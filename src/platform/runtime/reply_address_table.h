// Remembers the local address at which each peer reaches a wildcard socket.
//
// Entries last for one to two generations after a peer's last datagram. The first datagram of a generation decides, so
// a peer that dials two addresses sees one source. Datagrams are not yet authenticated here, so the table is bounded;
// a flood can keep new peers out of it, but displaces none.
#pragma once

#include <optional>
#include <unordered_map>
#include <utility>

#include "core/base/socket_address.h"
#include "core/base/units.h"

namespace viewcast {

class ReplyAddressTable {
 public:
  static constexpr Duration kGenerationTime = 2s;  // Twice the longest heartbeat interval.
  static constexpr size_t kMaxPeerCount = 32'768;

  struct Entry {
    std::optional<SocketAddress>
        local_address;      // Once empty, the routing table chooses for as long as the entry lasts.
    uint32_t scope_id = 0;  // The interface of a link-local peer.
  };

  void record_datagram(const SocketAddress& peer, const SocketAddress& local_address, uint32_t scope_id = 0) {
    if (current_.contains(peer)) return;
    Entry entry{.local_address = local_address, .scope_id = scope_id};
    if (const auto node = previous_.extract(peer); node && !node.mapped().local_address) entry.local_address.reset();
    if (current_.size() + previous_.size() < kMaxPeerCount) current_.emplace(peer, entry);
  }

  void release_local_address(const SocketAddress& peer) {
    if (const auto entry = current_.find(peer); entry != current_.end()) entry->second.local_address.reset();
  }

  void remove_peer(const SocketAddress& peer) {
    current_.erase(peer);
    previous_.erase(peer);
  }

  void expire_entries(TimePoint now) {
    if (now < generation_end_time_) return;
    generation_end_time_ = now + kGenerationTime;
    previous_ = std::exchange(current_, {});
  }

  [[nodiscard]] std::optional<SocketAddress> find_local_address(const SocketAddress& peer) const {
    return get_entry(peer).local_address;
  }

  [[nodiscard]] Entry get_entry(const SocketAddress& peer) const {
    for (const Generation* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(peer); entry != generation->end()) return entry->second;
    }
    return {};
  }

 private:
  using Generation = std::unordered_map<SocketAddress, Entry>;

  Generation current_;
  Generation previous_;
  TimePoint generation_end_time_ = kDistantPast;
};

}  // namespace viewcast
