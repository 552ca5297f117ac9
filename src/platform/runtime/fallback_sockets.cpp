#include "platform/runtime/fallback_sockets.h"

#include <sys/epoll.h>

#include "platform/runtime/fallback_limits.h"

namespace viewcast {

FallbackSockets::FallbackSockets(const UdpHostConfig& config, UdpHostCounters& counters)
    : config_(config), counters_(counters), epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  config_.listen_address.port = 0;
  config_.should_reply_from_dialed_address = false;
}

uint16_t FallbackSockets::open_socket(TimePoint now) {
  const uint16_t open_id = entries_.contains(newest_id_) ? newest_id_ : 0;
  if (now - open_time_ < kFallbackPortLifetime || entries_.size() == kMaxFallbackSocketCount) return open_id;
  open_time_ = now;
  std::unique_ptr<Entry> entry;
  try {
    entry = std::make_unique<Entry>(config_, counters_, now);
    epoll_event event{.events = EPOLLIN};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, entry->socket.get_descriptor(), &event), "epoll_ctl");
  } catch (const std::runtime_error&) {  // No descriptor is free, or the listen address has left the machine.
    return open_id;
  }
  do {
    ++newest_id_;
  } while (newest_id_ == 0 || entries_.contains(newest_id_));
  entries_.emplace(newest_id_, std::move(entry));
  return newest_id_;
}

SendBatch* FallbackSockets::find_send_batch(uint16_t socket_id) {
  const auto entry = entries_.find(socket_id);
  return entry == entries_.end() ? nullptr : &entry->second->send_batch;
}

void FallbackSockets::send_datagrams() {
  for (const auto& [socket_id, entry] : entries_) entry->send_batch.send_datagrams();
}

bool FallbackSockets::deliver_datagrams(Endpoint& endpoint, TimePoint& endpoint_time) {
  bool may_have_more = false;
  for (const auto& [socket_id, entry] : entries_) {
    const uint64_t previous_count = counters_.received_datagram_count;
    may_have_more |= entry->receive_batch.deliver_datagrams(endpoint, endpoint_time, socket_id);
    if (counters_.received_datagram_count > previous_count) entry->receive_time = endpoint_time;
  }
  return may_have_more;
}

void FallbackSockets::close_idle_sockets(TimePoint now) {
  std::erase_if(entries_, [now](const auto& entry) { return now - entry.second->receive_time > kFallbackIdleTimeout; });
}

}  // namespace viewcast
