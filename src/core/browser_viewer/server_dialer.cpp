#include "core/browser_viewer/server_dialer.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// A server sends heartbeats. A machine that has lost power closes nothing.
constexpr Duration kSilenceTimeout = 3s;
// After repeated failures, Chromium delays a new WebSocket by up to 5 s.
constexpr Duration kFirstMessageTimeout = 8s;
// Firefox opens one WebSocket to a host at a time. The attempt that waits behind a frozen server's must outlast it.
constexpr Duration kTimeoutStagger = 1s;
// So the first attempt is shorter if another server has the same host.
constexpr Duration kSharedHostTimeout = 1500ms;
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 2s;
// When a page resumes from a stall, its timers run before the messages that have waited.
constexpr Duration kMaxTimerDelay = 50ms;
// Several times as long as a takeover.
constexpr Duration kMaxStandbyTime = 1s;

// Three of an edge's heartbeats.
constexpr Duration kEdgeSilenceTimeout = 320ms;
// The delay before each further attempt doubles from this one.
constexpr Duration kAttemptStagger = 200ms;
constexpr size_t kMaxAttemptCount = 4;
// The old edge serves the viewer until the new one has had time to get its view and its streams.
constexpr Duration kHandoverTime = 1s;
// Trials are spread over this time, so that they do not add to a burst of joins.
constexpr Duration kMinTrialDelay = 1s;
constexpr Duration kMaxTrialDelay = 6s;
constexpr size_t kMaxTrialCount = 3;
// A handshake takes three or four round trips. An edge with a faster one than this is near.
constexpr Duration kNearHandshakeTime = 100ms;
constexpr Duration kHandshakeTolerance = 20ms;

std::string normalize_url(std::string_view url) {
  while (url.ends_with('/')) url.remove_suffix(1);
  std::string result(url);
  const std::string_view default_port = url.starts_with("https:") ? ":443" : ":80";
  const size_t path_index = std::min(url.find('/', url.find("//") + 2), url.size());
  if (url.substr(0, path_index).ends_with(default_port))
    result.erase(path_index - default_port.size(), default_port.size());
  return result;
}

std::string_view get_host_name(std::string_view url) {
  url.remove_prefix(std::min(url.find("//") + 2, url.size()));
  return url.substr(0, url.starts_with('[') ? url.find(']') : url.find_first_of(":/"));
}

}  // namespace

void ServerDialer::add_url(std::string_view url) {
  std::string normalized = normalize_url(url);
  if (servers_.size() < (has_edges_ ? kMaxEdgeCount : kMaxGatewayCount) &&
      std::ranges::count(servers_, normalized, &Server::url) == 0)
    servers_.push_back({.url = std::move(normalized)});
}

bool ServerDialer::has_socket(PeerId socket) const {
  return std::ranges::count(connections_, socket, &Connection::socket) > 0;
}

ServerDialer::Connection& ServerDialer::get_connection(PeerId socket) {
  return *std::ranges::find(connections_, socket, &Connection::socket);
}

size_t ServerDialer::count_connections(size_t server) const {
  return static_cast<size_t>(std::ranges::count(connections_, server, &Connection::server));
}

void ServerDialer::record_message(TimePoint now, PeerId socket) {
  get_connection(socket).timeout_time = now + kSilenceTimeout;
}

void ServerDialer::adopt_urls(const StreamHello& hello) {
  if (!std::exchange(has_hello_, true)) has_edges_ = hello.is_edge;
  for (size_t index = 0; index < hello.site_urls.size(); ++index) {
    // A gateway's site_urls is by index, and that gateway may be connected under another name.
    const bool is_connected = !has_edges_ && std::ranges::any_of(connections_, [&](const Connection& connection) {
      return connection.has_hello() && connection.server_index == index;
    });
    if (!is_connected) add_url(hello.site_urls[index]);
    const auto server = std::ranges::find(servers_, normalize_url(hello.site_urls[index]), &Server::url);
    if (server != servers_.end()) server->is_listed = std::ranges::count(hello.site_urls, hello.site_urls[index]) == 1;
  }
}

void ServerDialer::record_hello(TimePoint now, PeerId socket, const StreamHello& hello) {
  Connection& connection = get_connection(socket);
  connection.hello_time = now;
  connection.server_index = hello.server_index;
  servers_[connection.server].retry_delay = {};
  // The next advance closes a connection that is still on trial.
  if (connection.phase != Phase::kOnTrial || is_trial_better(now, connection)) connection.phase = Phase::kAccepted;
  active_time_ = std::min(active_time_, now);
  adopt_urls(hello);
}

bool ServerDialer::is_trial_better(TimePoint now, const Connection& trial) {
  const Connection* current = find_healthy_edge(now);
  if (current == nullptr) return true;
  const Duration current_time = current->hello_time - current->dial_time;
  const Duration trial_time = trial.hello_time - trial.dial_time;
  if (trial_time < (current_time * 2 / 3) - kHandshakeTolerance) return true;
  // The link names one edge for everybody, so all but that edge's share of the viewers leave it.
  return current->server == 0 && trial_count_ == 1 && servers_[0].is_listed &&
         trial_time < (current_time * 5 / 4) + kHandshakeTolerance && random_.draw_index(servers_.size()) > 0;
}

void ServerDialer::record_move_request(TimePoint now, PeerId socket, const StreamHello& hello) {
  Connection& connection = get_connection(socket);
  if (connection.has_hello()) connection.phase = Phase::kLeaving;
  delay_retry(now, servers_[connection.server]);
  adopt_urls(hello);
}

void ServerDialer::record_refusal(PeerId socket, const StreamHello& hello) {
  servers_[get_connection(socket).server].retry_delay = kMaxRetryDelay;
  adopt_urls(hello);
}

void ServerDialer::delay_retry(TimePoint now, Server& server) {
  server.retry_delay = std::clamp(2 * server.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  // A server's viewers fail together, and must not return together.
  server.retry_time = now + from_seconds(to_seconds(server.retry_delay) * random_.draw_uniform(0.5, 1.5));
}

void ServerDialer::record_failure(TimePoint now, PeerId socket, std::string error) {
  Server& server = servers_[get_connection(socket).server];
  server.last_error = std::move(error);
  delay_retry(now, server);
  close_connection(now, socket);
}

void ServerDialer::record_suspension(TimePoint now) {
  while (!connections_.empty()) record_failure(now, connections_.back().socket, "the device was suspended");
}

void ServerDialer::dial_server(TimePoint now, size_t server, Phase phase) {
  const std::string& url = servers_[server].url;
  const bool has_shared_host = std::ranges::any_of(servers_, [&](const Server& other) {
    return other.url != url && get_host_name(other.url) == get_host_name(url);
  });
  const bool is_first_attempt = !std::exchange(servers_[server].was_dialed, true) && !has_hello_;
  const Duration timeout = is_first_attempt && has_shared_host ? kSharedHostTimeout : kFirstMessageTimeout;
  const auto stagger_count = static_cast<int64_t>(has_edges_ ? connections_.size() : server);
  connections_.push_back({.socket = PeerId{++last_socket_},
                          .server = server,
                          .phase = phase,
                          .dial_time = now,
                          .hello_time = kNever,
                          .timeout_time = now + timeout + (stagger_count * kTimeoutStagger)});
  opener_.open_socket(connections_.back().socket, url);
}

void ServerDialer::close_connection(TimePoint now, PeerId socket) {
  std::erase_if(connections_, [socket](const Connection& connection) { return connection.socket == socket; });
  opener_.close_socket(now, socket);
}

TimePoint ServerDialer::advance(TimePoint now, bool has_active_gateway) {
  if (now > due_time_ + kMaxTimerDelay) {
    // Silence counts only while this page runs. Its timers may always be late, so that time is not forgiven whole.
    for (Connection& connection : connections_) connection.timeout_time += now - due_time_ - kMaxTimerDelay;
  }
  const TimePoint expiry_time = expire_connections(now);
  const TimePoint dial_time = has_edges_ ? dial_edges(now) : dial_gateways(now, has_active_gateway);
  // A connection that has just been dialed times out no sooner than this.
  return due_time_ = std::min({expiry_time, dial_time, now + kEdgeSilenceTimeout});
}

TimePoint ServerDialer::expire_connections(TimePoint now) {
  TimePoint next_time = kNever;
  for (size_t index = connections_.size(); index-- > 0;) {
    const Connection& connection = connections_[index];
    if (now < connection.timeout_time) {
      next_time = std::min(next_time, connection.timeout_time);
    } else {
      record_failure(now, connection.socket, connection.has_hello() ? "no message for 3 s" : "no response");
    }
  }
  return next_time;
}

TimePoint ServerDialer::dial_gateways(TimePoint now, bool has_active_gateway) {
  if (has_active_gateway) active_time_ = now;
  // An application that names several URLs has named the gateways themselves.
  const bool has_one_unlisted_url = std::ranges::count(servers_, false, &Server::is_listed) == 1;
  TimePoint next_time = kNever;
  for (size_t server = 0; server < servers_.size(); ++server) {
    const size_t count = count_connections(server);
    const bool may_hide_active_gateway = count == 1 && !servers_[server].is_listed && has_one_unlisted_url &&
                                         now > active_time_ + kMaxStandbyTime &&
                                         std::ranges::find(connections_, server, &Connection::server)->has_hello();
    if (count > 0 && !may_hide_active_gateway) continue;
    if (now >= servers_[server].retry_time) {
      dial_server(now, server);
    } else {
      next_time = std::min(next_time, servers_[server].retry_time);
    }
  }
  return next_time;
}

const ServerDialer::Connection* ServerDialer::find_healthy_edge(TimePoint now) const {
  const Connection* newest = nullptr;
  for (const Connection& connection : connections_) {
    const bool is_silent = now >= connection.timeout_time - kSilenceTimeout + kEdgeSilenceTimeout;
    if (connection.phase == Phase::kAccepted && !is_silent) newest = &connection;
  }
  return newest;
}

std::optional<size_t> ServerDialer::draw_edge(TimePoint now) {
  std::vector<size_t> unused;
  std::vector<size_t> balanced;
  for (size_t server = 0; server < servers_.size(); ++server) {
    if (now < servers_[server].retry_time) continue;
    if (count_connections(server) == 0) unused.push_back(server);
    if (!servers_[server].is_listed) balanced.push_back(server);
  }
  const std::vector<size_t>& candidates = unused.empty() ? balanced : unused;
  if (candidates.empty()) return std::nullopt;
  return candidates[random_.draw_index(candidates.size())];
}

TimePoint ServerDialer::replace_edge(TimePoint now) {
  size_t attempt_count = 0;
  TimePoint attempt_time = now;
  for (const Connection& connection : connections_) {
    if (!connection.has_hello()) attempt_time = connection.dial_time + (kAttemptStagger * (1 << attempt_count++));
  }
  if (attempt_count >= kMaxAttemptCount) return kNever;
  if (now < attempt_time) return attempt_time;
  if (const std::optional<size_t> server = draw_edge(now)) dial_server(now, *server);
  return now + (kAttemptStagger / 2);
}

TimePoint ServerDialer::dial_edges(TimePoint now) {
  const Connection* healthy = find_healthy_edge(now);
  if (healthy == nullptr) return replace_edge(now);
  const Connection current = *healthy;
  TimePoint next_time = current.timeout_time - kSilenceTimeout + kEdgeSilenceTimeout;
  for (size_t index = connections_.size(); index-- > 0;) {
    const Connection& other = connections_[index];
    if (other.socket == current.socket || (other.phase == Phase::kOnTrial && other.hello_time == kNever)) continue;
    const bool is_handover = other.has_hello() && other.hello_time < current.hello_time &&
                             now < current.hello_time + kHandoverTime &&
                             now < other.timeout_time - kSilenceTimeout + kEdgeSilenceTimeout;
    if (!is_handover) close_connection(now, other.socket);
  }
  const bool is_near = current.hello_time - current.dial_time < kNearHandshakeTime;
  const bool must_spread = trial_count_ == 0 && current.server == 0 && servers_[0].is_listed;
  if (connections_.size() > 1 || servers_.size() == 1 || trial_count_ == kMaxTrialCount || (is_near && !must_spread))
    return next_time;
  if (trial_time_ == kNever)
    trial_time_ = now + from_seconds(random_.draw_uniform(to_seconds(kMinTrialDelay), to_seconds(kMaxTrialDelay)));
  if (now < trial_time_) return std::min(next_time, trial_time_);
  trial_time_ = kNever;
  ++trial_count_;
  if (const std::optional<size_t> server = draw_edge(now)) dial_server(now, *server, Phase::kOnTrial);
  return next_time;
}

std::vector<DialedServer> ServerDialer::list_servers() const {
  std::vector<DialedServer> result;
  for (size_t server = 0; server < servers_.size(); ++server) {
    const DialedServer unconnected{.url = servers_[server].url, .last_error = servers_[server].last_error};
    const size_t previous_size = result.size();
    for (const Connection& connection : connections_) {
      if (connection.server != server || !connection.has_hello()) continue;
      result.push_back({unconnected.url, unconnected.last_error, connection.socket, connection.server_index});
    }
    if (result.size() == previous_size) result.push_back(unconnected);
  }
  return result;
}

}  // namespace viewcast
