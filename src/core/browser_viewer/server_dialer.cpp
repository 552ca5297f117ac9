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
constexpr Duration kMaxRetryDelay = 2s;  // Unless the server has stated a longer one.
constexpr Duration kMaxStatedRetryDelay = 60s;
// Of the retries at a gateway that lacks CPU time. A refusal costs it as much as serving a viewer for over a second.
constexpr double kDeferredRetryShare = 0.125;
// When a page resumes from a stall, its timers run before the messages that have waited.
constexpr Duration kMaxTimerDelay = 50ms;
// Several times as long as a takeover.
constexpr Duration kMaxStandbyTime = 1s;

// Three of an edge's heartbeats.
constexpr Duration kEdgeSilenceTimeout = 320ms;
// Over two of the heartbeats that an edge sends to a standby.
constexpr Duration kStandbySilenceTimeout = 5s;
// A standby that has been connected for this long shows that the edges have room for it.
constexpr Duration kMinStandbyDuration = 10s;
// The delay before each further attempt doubles from this one.
constexpr Duration kAttemptStagger = 200ms;
constexpr size_t kMaxAttemptCount = 4;
// The old edge serves the viewer until the new one has had time to get its view and its streams.
constexpr Duration kHandoverTime = 1s;
// The edges below one origin lose and regain their parents less than this far apart.
constexpr Duration kMinAdvantageDuration = 500ms;
// Longer than a takeover at a studio, and than the time until its failure is stated.
constexpr Duration kMeanStarvationLimit = 1500ms;
constexpr Duration kMinStarvedMoveInterval = 60s;
// Trials are spread over this time, so that they do not add to a burst of joins.
constexpr Duration kMinTrialDelay = 1s;
constexpr Duration kMaxTrialDelay = 6s;
// To find a nearer edge. Further trials only find a standby, and the delay before each one doubles.
constexpr size_t kMaxTrialCount = 3;
constexpr size_t kMaxTrialDoublingCount = 4;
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

// A server's viewers fail together, and must not return together.
Duration apply_jitter(Random& random, Duration delay) {
  return from_seconds(to_seconds(delay) * random.draw_uniform(0.5, 1.5));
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

bool ServerDialer::is_on_trial(PeerId socket) const {
  return std::ranges::find(connections_, socket, &Connection::socket)->phase == Phase::kOnTrial;
}

void ServerDialer::record_message(TimePoint now, PeerId socket) {
  Connection& connection = get_connection(socket);
  const bool is_standby = connection.phase == Phase::kStandby;
  connection.timeout_time = now + (is_standby ? kStandbySilenceTimeout : kSilenceTimeout);
  if (is_standby && now >= connection.answer_time + kMinStandbyDuration) recent_trial_count_ = 0;
  if (connection.phase != Phase::kActivating) return;
  connection.phase = Phase::kAccepted;
  connection.answer_time = now;
}

void ServerDialer::adopt_urls(const StreamHello& hello) {
  if (!std::exchange(has_hello_, true)) has_edges_ = hello.is_edge;
  edge_count_ = hello.site_urls.size();
  for (size_t index = 0; index < hello.site_urls.size(); ++index) {
    // A gateway's site_urls is by index, and that gateway may be connected under another name.
    const bool is_connected = !has_edges_ && std::ranges::any_of(connections_, [&](const Connection& connection) {
      return connection.is_accepted() && connection.server_index == index;
    });
    if (!is_connected) add_url(hello.site_urls[index]);
    const auto server = std::ranges::find(servers_, normalize_url(hello.site_urls[index]), &Server::url);
    if (server != servers_.end()) server->is_listed = std::ranges::count(hello.site_urls, hello.site_urls[index]) == 1;
  }
}

void ServerDialer::record_hello(TimePoint now, PeerId socket, const StreamHello& hello) {
  Connection& connection = get_connection(socket);
  connection.answer_time = now;
  connection.handshake_time = now - connection.dial_time;
  connection.starvation_limit = apply_jitter(random_, kMeanStarvationLimit);
  connection.site_name = hello.site_name;
  connection.server_index = hello.server_index;
  servers_[connection.server].retry_delay = {};
  servers_[connection.server].refusal.reset();
  // The next advance concludes a trial.
  if (connection.phase != Phase::kOnTrial) connection.phase = Phase::kAccepted;
  active_time_ = std::min(active_time_, now);
  adopt_urls(hello);
}

bool ServerDialer::is_trial_better(const Connection& current, const Connection& trial) {
  const Duration current_time = current.handshake_time;
  const Duration trial_time = trial.handshake_time;
  if (trial_time < (current_time * 2 / 3) - kHandshakeTolerance) return true;
  // The link names one edge for everybody, so all but that edge's share of the viewers leave it.
  return current.server == 0 && trial_count_ == 1 && servers_[0].is_listed &&
         trial_time < (current_time * 5 / 4) + kHandshakeTolerance && random_.draw_index(servers_.size()) > 0;
}

void ServerDialer::record_move_request(TimePoint now, PeerId socket, const StreamHello& hello) {
  Connection& connection = get_connection(socket);
  connection.phase = connection.is_accepted() ? Phase::kLeaving : Phase::kReleased;
  delay_retry(now, servers_[connection.server]);
  adopt_urls(hello);
}

void ServerDialer::record_parent_state(TimePoint now, PeerId socket, bool has_parent) {
  Connection& connection = get_connection(socket);
  if (std::exchange(connection.has_parent, has_parent) == has_parent) return;
  connection.parent_change_time = now;
  if (has_parent || !connection.is_accepted()) return;
  // The search for a standby starts anew, and at once for a viewer that has none.
  recent_trial_count_ = 0;
  const bool has_standby = find_connection(Phase::kStandby) != nullptr;
  trial_time_ = has_standby ? kNever : now + apply_jitter(random_, kMinAdvantageDuration);
}

void ServerDialer::record_refusal(PeerId socket, const StreamHello& hello, SessionEndReason reason,
                                  Duration retry_delay) {
  Connection& connection = get_connection(socket);
  connection.refusal = {.reason = reason, .site = make_site_id(hello.site_name)};
  servers_[connection.server].retry_delay = std::clamp(retry_delay, kMaxRetryDelay, kMaxStatedRetryDelay);
  adopt_urls(hello);
}

void ServerDialer::delay_retry(TimePoint now, Server& server) {
  if (!server.refusal || server.has_timed_out)
    server.retry_delay = std::clamp(2 * server.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  server.retry_time = now + apply_jitter(random_, server.retry_delay);
}

void ServerDialer::record_failure(TimePoint now, PeerId socket, std::string error) {
  const Connection& connection = get_connection(socket);
  Server& server = servers_[connection.server];
  const bool is_timeout = now >= connection.timeout_time && !connection.refusal;
  if (std::exchange(server.has_timed_out, is_timeout) || !is_timeout) server.refusal = connection.refusal;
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
                          .timeout_time = now + timeout + (stagger_count * kTimeoutStagger)});
  opener_.open_socket(connections_.back().socket, url);
}

void ServerDialer::close_connection(TimePoint now, PeerId socket) {
  std::erase_if(connections_, [socket](const Connection& connection) { return connection.socket == socket; });
  opener_.close_socket(now, socket);
}

TimePoint ServerDialer::advance(TimePoint now, GatewayAvailability availability) {
  if (is_stopped_) {
    while (!connections_.empty()) close_connection(now, connections_.back().socket);
    return kNever;
  }
  if (now > due_time_ + kMaxTimerDelay) {
    // Silence counts only while this page runs. Its timers may always be late, so that time is not forgiven whole.
    for (Connection& connection : connections_) connection.timeout_time += now - due_time_ - kMaxTimerDelay;
  }
  const TimePoint expiry_time = expire_connections(now);
  const TimePoint dial_time = has_edges_ ? dial_edges(now) : dial_gateways(now, availability);
  // A connection that has just been dialed times out no sooner than this.
  return due_time_ = std::min({expiry_time, dial_time, now + kEdgeSilenceTimeout});
}

TimePoint ServerDialer::expire_connections(TimePoint now) {
  TimePoint next_time = kNever;
  for (size_t index = connections_.size(); index-- > 0;) {
    const Connection& connection = connections_[index];
    if (connection.phase == Phase::kReleased) {
      close_connection(now, connection.socket);
    } else if (now < connection.timeout_time) {
      next_time = std::min(next_time, connection.timeout_time);
    } else {
      record_failure(now, connection.socket, connection.is_accepted() ? "no message for 3 s" : "no response");
    }
  }
  return next_time;
}

TimePoint ServerDialer::dial_gateways(TimePoint now, GatewayAvailability availability) {
  if (availability == GatewayAvailability::kActive) active_time_ = now;
  // An application that names several URLs has named the gateways themselves.
  const bool has_one_unlisted_url = std::ranges::count(servers_, false, &Server::is_listed) == 1;
  TimePoint next_time = kNever;
  for (size_t server = 0; server < servers_.size(); ++server) {
    const size_t count = count_connections(server);
    const bool may_hide_active_gateway = count == 1 && !servers_[server].is_listed && has_one_unlisted_url &&
                                         now > active_time_ + kMaxStandbyTime &&
                                         std::ranges::find(connections_, server, &Connection::server)->is_accepted();
    if (count > 0 && !may_hide_active_gateway) continue;
    if (now >= servers_[server].retry_time && availability == GatewayAvailability::kDeferring &&
        servers_[server].retry_delay >= kMaxRetryDelay && random_.draw_uniform() > kDeferredRetryShare)
      delay_retry(now, servers_[server]);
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
    if (connection.phase == Phase::kAccepted && !is_silent &&
        (newest == nullptr || connection.answer_time >= newest->answer_time))
      newest = &connection;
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

ServerDialer::Connection* ServerDialer::find_connection(Phase phase) {
  const auto connection = std::ranges::find(connections_, phase, &Connection::phase);
  return connection == connections_.end() ? nullptr : &*connection;
}

TimePoint ServerDialer::replace_edge(TimePoint now) {
  if (Connection* standby = find_connection(Phase::kStandby)) {
    standby->phase = Phase::kActivating;
    standby->dial_time = now;
    standby->timeout_time = now + kSilenceTimeout;
    opener_.activate_socket(now, standby->socket);
  }
  size_t attempt_count = 0;
  TimePoint attempt_time = kDistantPast;
  for (const Connection& connection : connections_) {
    if (connection.is_accepted()) continue;
    // An activation costs its edge no handshake, so it does not lengthen the delay.
    const size_t doubling_count = connection.phase == Phase::kActivating ? 0 : attempt_count++;
    attempt_time = std::max(attempt_time, connection.dial_time + (kAttemptStagger * (1 << doubling_count)));
  }
  if (attempt_count >= kMaxAttemptCount) return kNever;
  if (now < attempt_time) return attempt_time;
  if (const std::optional<size_t> server = draw_edge(now)) dial_server(now, *server, Phase::kOnTrial);
  return now + (kAttemptStagger / 2);
}

void ServerDialer::conclude_trial(TimePoint now) {
  const auto trial = std::ranges::find_if(connections_, [](const Connection& connection) {
    return connection.phase == Phase::kOnTrial && connection.answer_time != kNever;
  });
  if (trial == connections_.end()) return;
  const Connection* current = find_healthy_edge(now);
  const Connection* standby = find_connection(Phase::kStandby);
  // Two URLs may lead to one edge.
  if (current != nullptr && current->site_name == trial->site_name && current->server_index == trial->server_index)
    return close_connection(now, trial->socket);
  if (current == nullptr || (trial->has_parent && (!current->has_parent || is_trial_better(*current, *trial)))) {
    trial->phase = Phase::kAccepted;
    // The viewers' trials are spread already, so the one for a standby may follow the handover.
    if (current != nullptr) trial_time_ = now + kHandoverTime;
    return opener_.activate_socket(now, trial->socket);
  }
  if (standby != nullptr &&
      std::pair(!standby->has_parent, standby->handshake_time) <= std::pair(!trial->has_parent, trial->handshake_time))
    return close_connection(now, trial->socket);
  trial->phase = Phase::kStandby;
  trial->timeout_time = now + kStandbySilenceTimeout;
  if (standby != nullptr) close_connection(now, standby->socket);
}

TimePoint ServerDialer::leave_worse_edge(TimePoint now, const Connection& current) {
  Connection* standby = find_connection(Phase::kStandby);
  const bool is_starved =
      current.starvation > current.starvation_limit && now > starved_move_time_ + kMinStarvedMoveInterval;
  if ((current.has_parent && !is_starved) || standby == nullptr || !standby->has_parent) return kNever;
  const TimePoint move_time = std::max(current.parent_change_time, standby->parent_change_time) + kMinAdvantageDuration;
  if (now < move_time) return move_time;
  if (current.has_parent) starved_move_time_ = now;
  // If the standby refuses the view or stays silent, the current edge is the newest healthy one again.
  standby->phase = Phase::kAccepted;
  standby->answer_time = now;
  standby->timeout_time = now + kSilenceTimeout;
  opener_.activate_socket(now, standby->socket);
  return kNever;
}

TimePoint ServerDialer::start_trial(TimePoint now, const Connection& current) {
  const Connection* standby = find_connection(Phase::kStandby);
  const bool has_standby = standby != nullptr;
  const bool must_spread = trial_count_ == 0 && current.server == 0 && servers_[0].is_listed;
  const bool needs_other_edge = servers_.size() > 1 && trial_count_ < kMaxTrialCount &&
                                (current.handshake_time >= kNearHandshakeTime || must_spread);
  const bool needs_standby = edge_count_ > 1 && (!has_standby || !standby->has_parent);
  if (connections_.size() > (has_standby ? 2 : 1) || !(needs_other_edge || needs_standby)) return kNever;
  if (trial_time_ == kNever) {
    // While every other edge is full or down, a whole audience must not repeat its handshakes every few seconds.
    const size_t doubling_count =
        std::clamp(recent_trial_count_, kMaxTrialCount, kMaxTrialCount + kMaxTrialDoublingCount) - kMaxTrialCount;
    const double delay_s = random_.draw_uniform(to_seconds(kMinTrialDelay), to_seconds(kMaxTrialDelay));
    trial_time_ = now + (from_seconds(delay_s) * (1 << doubling_count));
  }
  if (now < trial_time_) return trial_time_;
  trial_time_ = kNever;
  ++trial_count_;
  ++recent_trial_count_;
  if (const std::optional<size_t> server = draw_edge(now)) dial_server(now, *server, Phase::kOnTrial);
  return kNever;
}

TimePoint ServerDialer::dial_edges(TimePoint now) {
  conclude_trial(now);
  const Connection* healthy = find_healthy_edge(now);
  if (healthy == nullptr) {
    trial_time_ = kNever;  // The viewers of a failed edge spread their next trials anew.
    return replace_edge(now);
  }
  const Connection current = *healthy;
  size_t trial_count = 0;
  for (size_t index = connections_.size(); index-- > 0;) {
    const Connection& other = connections_[index];
    if (other.socket == current.socket || other.phase == Phase::kStandby) continue;
    if (other.phase == Phase::kOnTrial && ++trial_count == 1) continue;
    const bool is_handover = other.is_accepted() && other.answer_time < current.answer_time &&
                             now < current.answer_time + kHandoverTime &&
                             now < other.timeout_time - kSilenceTimeout + kEdgeSilenceTimeout;
    if (!is_handover) close_connection(now, other.socket);
  }
  const TimePoint move_time = leave_worse_edge(now, current);
  return std::min({current.timeout_time - kSilenceTimeout + kEdgeSilenceTimeout, move_time, start_trial(now, current)});
}

std::optional<DialRefusal> ServerDialer::find_refusal() const {
  std::optional<DialRefusal> result;
  for (const Server& server : servers_) {
    if (server.refusal && (!result || (server.refusal->is_full() && !result->is_full()))) result = server.refusal;
  }
  return result;
}

std::vector<DialedServer> ServerDialer::list_servers() const {
  std::vector<DialedServer> result;
  for (size_t server = 0; server < servers_.size(); ++server) {
    const DialedServer unconnected{.url = servers_[server].url, .last_error = servers_[server].last_error};
    const size_t previous_size = result.size();
    for (const Connection& connection : connections_) {
      if (connection.server != server || !connection.is_accepted()) continue;
      result.push_back({unconnected.url, unconnected.last_error, connection.socket, connection.server_index});
    }
    if (result.size() == previous_size) result.push_back(unconnected);
  }
  return result;
}

}  // namespace viewcast
