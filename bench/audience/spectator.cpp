#include "spectator.h"

#include <algorithm>
#include <utility>

#include "platform/http/url.h"

namespace viewcast {
namespace {

constexpr double kStudioChangeShare = 0.2;  // Of view changes. The others are a step around the stage.
constexpr double kSwitchingShare = 0.75;
constexpr Duration kMinListedGap = 300ms;
constexpr size_t kMinFrameMessageSize = 1000;

TimePoint compute_join_time(const LoadPlan& plan, uint32_t index) {
  const double position = static_cast<double>(index) / plan.spectator_count;
  const auto interpolate_time = [](TimePoint start, TimePoint end, double share) {
    return start + from_seconds(to_seconds(end - start) * share);
  };
  return position < plan.early_share
             ? interpolate_time(plan.start_time, plan.burst_start_time, position / plan.early_share)
             : interpolate_time(plan.burst_start_time, plan.burst_end_time,
                                (position - plan.early_share) / (1 - plan.early_share));
}

}  // namespace

Spectator::Spectator(const LoadPlan& plan, uint32_t index, ClientLoop& loop, LoadRecord& record)
    : plan_(plan),
      index_(index),
      loop_(loop),
      record_(record),
      random_(index),
      checker_(plan, record),
      client_({.accepts_partial_frames = true}, create_ranker(""), *this, index + 1'000'000'007),
      join_time_(compute_join_time(plan, index)),
      studio_index_(draw_studio()) {
  if (plan.switch_time != kNever && random_.draw_uniform() < kSwitchingShare) {
    switch_time_ = plan.switch_time + from_seconds(random_.draw_uniform());
  }
  if (!plan.history_directory.empty()) history_.emplace(plan);
  client_.add_url(plan.edge_urls[(index / plan.shard_count + index % plan.shard_count) % plan.edge_urls.size()]);
  loop_.set_timer(*this, join_time_);
}

void Spectator::finish_record() {
  record_edge_use();
  record_instant(plan_.window_end_time);
  if (answer_time_) record_answer(plan_.window_end_time);
  const double expected_count =
      to_seconds(plan_.window_end_time - plan_.window_start_time) * kFramesPerSecond * plan_.ranking_length;
  const double share = static_cast<double>(checker_.get_frame_count()) / expected_count;
  record_.longest_gap.add_sample(longest_gap_);
  if (switch_start_time_) timings_["switch"] = describe_wait(*switch_start_time_, plan_.window_end_time);
  timings_["index"] = index_;
  timings_["longest_gap_ms"] = longest_gap_ / 1ms;
  timings_["longest_unexplained_gap_ms"] = (answer_time_ ? longest_unexplained_gap_ : longest_gap_) / 1ms;
  record_.spectators.push_back(std::move(timings_));
  if (share >= 0.95) ++record_.counts["served"];
  if (share < 0.05) ++record_.counts["blank"];
  if (longest_gap_ <= 500ms) ++record_.counts["without_gap_over_500_ms"];
  for (const DialedServer& server : client_.list_servers()) {
    if (share < 0.05) ++record_.counts["blank_error:" + server.last_error];
  }
  for (Connection& connection : connections_) connection.client.close();
  if (history_) history_->write_files("spectator" + std::to_string(index_));
}

void Spectator::open_socket(PeerId socket, const std::string& url) {
  const auto free_connection = std::ranges::find(connections_, PeerId::kNone, &Connection::socket);
  WebSocketListener& listener = *this;
  Connection& connection =
      free_connection != connections_.end() ? *free_connection : connections_.emplace_back(loop_, listener);
  connection.socket = socket;
  connection.url = url;
  ++record_.counts["connections"];
  connection.client.open_connection({parse_origin(url).value().format_authority(), "/api/viewer",
                                     plan_.tickets.empty() ? "" : plan_.tickets.at(index_), index_});
}

void Spectator::close_socket(PeerId socket) {
  Connection& connection = *std::ranges::find(connections_, socket, &Connection::socket);
  connection.client.close();
  connection.socket = PeerId::kNone;
}

void Spectator::send_message(PeerId socket, ByteSpan message) {
  if (is_in_window(read_monotonic_clock())) ++record_.sent_message_count;
  std::ranges::find(connections_, socket, &Connection::socket)->client.send_message(message);
}

void Spectator::handle_open(WebSocketClient& client) {
  ++record_.counts[is_in_window(read_monotonic_clock()) ? "handshakes_in_window" : "handshakes_outside_window"];
  client_.record_socket_open(read_monotonic_clock(), get_connection(client).socket);
  handle_timer();
}

void Spectator::handle_message(WebSocketClient& client, std::shared_ptr<const ByteVector> message) {
  const TimePoint now = read_monotonic_clock();
  if (is_in_window(now)) ++record_.received_message_count;
  const Connection& connection = get_connection(client);
  record_.last_message_times[connection.url] = now;
  if (message->size() >= kMinFrameMessageSize) edge_url_ = connection.url;
  client_.receive_message(now, connection.socket, message);
  handle_timer();
}

void Spectator::handle_close(WebSocketClient& client) {
  client_.record_socket_close(read_monotonic_clock(), get_connection(client).socket);
  handle_timer();
}

void Spectator::handle_timer() {
  const TimePoint now = read_monotonic_clock();
  ViewerCore* core = client_.get_viewer().get_core();
  if (core != nullptr && now >= std::min(view_change_time_, switch_time_)) change_view(now, *core);
  TimePoint next_time = client_.advance(now);
  if (core != nullptr) {
    if (poll_events(*core) || next_time <= now) next_time = client_.advance(read_monotonic_clock());
    next_time = std::min({next_time, view_change_time_, switch_time_});
  }
  if (const auto refusal = core == nullptr ? client_.find_refusal() : std::nullopt) is_refused_ = refusal->is_full();
  if (is_refused_) record_answer(now);
  loop_.set_timer(*this, std::max(next_time, now + 1ms));
}

const Spectator::Connection& Spectator::get_connection(const WebSocketClient& client) const {
  return *std::ranges::find(connections_, &client, [](const Connection& connection) { return &connection.client; });
}

// Zipf's law: studio N has 1 / (N + 1) of the popularity of studio 0.
uint16_t Spectator::draw_studio() {
  while (true) {
    const auto index = static_cast<uint16_t>(random_.draw_uniform() * plan_.studio_count);
    if (random_.draw_uniform() * (index + 1) < 1) return index;
  }
}

void Spectator::change_view(TimePoint now, ViewerCore& core) {
  const bool is_first_view = view_change_time_ == kDistantPast;
  if (is_first_view) {
    camera_index_ = static_cast<uint16_t>(random_.draw_uniform() * plan_.camera_count);
    const std::vector<std::string> patterns{"*/*"};
    if (plan_.has_sound)
      std::ignore = client_.get_viewer().get_subscriber().set_patterns(now, patterns, DataDeliveryMode::kLive);
  } else if (now >= switch_time_) {
    studio_index_ = plan_.studio_count - (studio_index_ == plan_.studio_count - 1 && plan_.studio_count > 1 ? 2 : 1);
    switch_time_ = kNever;
    switch_start_time_ = now;
  } else if (random_.draw_uniform() < kStudioChangeShare) {
    studio_index_ = draw_studio();
  } else {
    camera_index_ = (camera_index_ + (random_.draw_uniform() < 0.5 ? 1 : plan_.camera_count - 1)) % plan_.camera_count;
  }
  std::vector<std::string> ranking;
  for (int rank = 0; rank < plan_.ranking_length; ++rank) {
    // The camera in front, and then its neighbours on alternating sides.
    const int offset = rank % 2 == 0 ? plan_.camera_count - (rank / 2) : (rank + 1) / 2;
    ranking.push_back("studio" + std::to_string(studio_index_) + "/" +
                      std::to_string((camera_index_ + offset) % plan_.camera_count));
  }
  if (history_) history_->record_ranking(now, ranking);
  if (const std::optional<std::string> error = core.set_ranking(now, ranking)) throw std::runtime_error(*error);
  view_change_time_ = now + from_seconds(to_seconds(plan_.mean_view_time) * (0.5 + random_.draw_uniform()));
}

bool Spectator::poll_events(ViewerCore& core) {
  const TimePoint now = read_monotonic_clock();
  checker_.check_timeouts(now);
  while (const std::optional<ViewerEvent> event = core.poll_event(now)) {
    checker_.check_event(now, *event);
    if (history_) history_->record_event(now, *event);
    if (event->type == ViewerEvent::Type::kStreamStatus) is_refused_ = event->reason == RefusalReason::kBandwidth;
    if (event->frames.empty()) continue;
    is_refused_ = false;
    record_answer(now);
    if (!instant_time_ && join_time_ >= plan_.burst_start_time) {
      record_.join_time.add_sample(now - join_time_);
      timings_["join"] = describe_wait(join_time_, now);
    }
    if (switch_start_time_ && event->frames.front().stream.site == make_stream_id(studio_index_, 0).site)
      timings_["switch"] = describe_wait(*std::exchange(switch_start_time_, std::nullopt), now);
    if (edge_url_ != instant_edge_url_) record_edge_use();
    record_instant(now);
  }
  while (plan_.has_sound && client_.get_viewer().get_subscriber().poll_message(now)) {
    if (is_in_window(now)) ++record_.sound_message_count;
  }
  return core.has_message_to_send();
}

void Spectator::record_instant(TimePoint now) {
  const TimePoint gap_start_time = std::max(instant_time_.value_or(kDistantPast), plan_.window_start_time);
  const TimePoint gap_end_time = std::min(now, plan_.window_end_time);
  longest_gap_ = std::max(longest_gap_, gap_end_time - gap_start_time);
  if (gap_end_time - gap_start_time >= kMinListedGap)
    timings_["gaps"].push_back(describe_wait(gap_start_time, gap_end_time));
  instant_time_ = now;
  instant_edge_url_ = edge_url_;
}

void Spectator::record_edge_use() {
  if (instant_time_) timings_["last_instant_s"][instant_edge_url_] = to_seconds(*instant_time_ - plan_.origin_time);
}

void Spectator::record_answer(TimePoint now) {
  if (!answer_time_) record_.answer_time.add_sample(now - join_time_);
  const TimePoint gap_start_time =
      std::max(std::exchange(answer_time_, now).value_or(kDistantPast), plan_.window_start_time);
  longest_unexplained_gap_ = std::max(longest_unexplained_gap_, std::min(now, plan_.window_end_time) - gap_start_time);
}

nlohmann::json Spectator::describe_wait(TimePoint start_time, TimePoint end_time) const {
  return {{"start_s", to_seconds(start_time - plan_.origin_time)},
          {"ms", (end_time - start_time) / 1ms},
          {"studio", studio_index_},
          {"previous_edge", instant_edge_url_},
          {"edge", edge_url_}};
}

}  // namespace viewcast
