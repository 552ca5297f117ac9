#include "core/session/session_registry.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {

ConnectionIdLease::ConnectionIdLease(SessionRegistry& registry, Random& random) {
  VIEWCAST_ASSERT(registry.sessions_by_connection_.size() < UINT16_MAX);
  ConnectionId connection_id = ConnectionId::kNone;
  do {
    connection_id = static_cast<ConnectionId>(1 + random.draw_index(UINT16_MAX));
  } while (!registry.sessions_by_connection_.emplace(connection_id, nullptr).second);
  releaser_ = {&registry, Releaser{connection_id}};
}

void ConnectionIdLease::Releaser::operator()(SessionRegistry* registry) const {
  registry->sessions_by_connection_.erase(connection_id);
}

Session& SessionRegistry::add_session(std::unique_ptr<Session> session) {
  Session& added = *session;
  VIEWCAST_ASSERT(last_peer_id_ < UINT32_MAX);
  added.peer = PeerId{++last_peer_id_};
  sessions_by_connection_.at(added.local_connection.get_id()) = &added;
  if (added.credential.identity.role != Role::kViewer) sessions_by_identity_.emplace(added.credential.identity, &added);
  sessions_by_instance_.emplace(added.remote.instance_id, &added);
  sessions_.emplace(added.peer, std::move(session));
  return added;
}

std::unique_ptr<Session> SessionRegistry::take_session(PeerId peer) {
  auto node = sessions_.extract(peer);
  if (!node) return nullptr;
  std::unique_ptr<Session> session = std::move(node.mapped());
  sessions_by_connection_.at(session->local_connection.get_id()) = nullptr;
  const auto erase_entry = [peer](auto& index, const auto& key) {
    const auto [begin, end] = index.equal_range(key);
    index.erase(std::find_if(begin, end, [peer](const auto& entry) { return entry.second->peer == peer; }));
  };
  if (session->credential.identity.role != Role::kViewer)
    erase_entry(sessions_by_identity_, session->credential.identity);
  erase_entry(sessions_by_instance_, session->remote.instance_id);
  return session;
}

Session* SessionRegistry::find_session(PeerId peer) const {
  const auto entry = sessions_.find(peer);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

Session* SessionRegistry::find_session(ConnectionId connection_id) const {
  const auto entry = sessions_by_connection_.find(connection_id);
  return entry == sessions_by_connection_.end() ? nullptr : entry->second;
}

Session* SessionRegistry::find_session(const Identity& identity, InstanceId instance_id) const {
  for (auto [entry, end] = sessions_by_instance_.equal_range(instance_id); entry != end; ++entry) {
    if (entry->second->credential.identity == identity) return entry->second;
  }
  return nullptr;
}

Session* SessionRegistry::find_predecessor(const Session& successor) const {
  const Identity& identity = successor.credential.identity;
  Session* same_process = find_session(identity, successor.remote.instance_id);
  if (same_process != nullptr || identity.role == Role::kViewer) return same_process;
  const auto [begin, end] = sessions_by_identity_.equal_range(identity);
  if (std::distance(begin, end) < (identity.role == Role::kGateway ? 1 : kMaxSessionsPerCamera)) return nullptr;
  return std::ranges::min_element(begin, end, {}, [](const auto& entry) { return entry.second->last_receive_time; })
      ->second;
}

std::vector<PeerId> SessionRegistry::list_peers() const {
  std::vector<PeerId> peers;
  peers.reserve(sessions_.size());
  for (const auto& [peer, session] : sessions_) peers.push_back(peer);
  std::ranges::sort(peers);
  return peers;
}

std::optional<TimePoint> get_process_start_time(TimePoint now, const Signal& signal) {
  constexpr Duration kMaxUptime = std::chrono::years(100);
  if (!signal.uptime || *signal.uptime < Duration() || *signal.uptime > kMaxUptime) return std::nullopt;
  return now - *signal.uptime;
}

std::optional<Duration> SessionContext::get_uptime(TimePoint now) const {
  if (security.get_identity().role != Role::kGateway) return std::nullopt;
  return now - std::min(start_time, now);
}

void SessionContext::send_replacement_notice(Session& session) {
  send_sealed_signal(session, SignalType::kClose, std::array{kReplacementNotice});
}

bool SessionContext::record_replacement_notice(const Session& session, ByteSpan message) {
  if (message.empty() || message.front() != kReplacementNotice || session.credential.identity.role != Role::kGateway ||
      security.is_revoked(session.credential)) {
    return false;
  }
  ++counters.replacement_notice_count;
  return true;
}

bool SessionContext::is_replaced(TimePoint now, const Session& session) const {
  const Session* current = registry.find_predecessor(session);
  return current != nullptr && current->is_newer_gateway(session) &&
         now < current->last_receive_time + config.redial_timeout;
}

}  // namespace viewcast
