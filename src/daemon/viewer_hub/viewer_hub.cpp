#include "daemon/viewer_hub/viewer_hub.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "platform/runtime/cpu_quota.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

// Setting the kernel's timer costs as much as serving a viewer, so nearby timeouts share one.
using TimerResolution = std::chrono::duration<int64_t, std::ratio<1, 500>>;

// The upper half of the range, so that no id equals one that a Transport of the process gives to a datagram session.
PeerId allocate_session_id() {
  using Number = std::underlying_type_t<PeerId>;
  constexpr Number kHighBit = Number{1} << (std::numeric_limits<Number>::digits - 1);
  static std::atomic<Number> session_count = 0;
  return static_cast<PeerId>(kHighBit | (session_count++ % (kHighBit - 1)));
}

class RefusedSession final : public WebSocketHandler {
 public:
  explicit RefusedSession(ByteVector message) : refusal_(std::move(message)) {}

  void receive_message(ByteSpan /*message*/) override {}
  std::optional<ByteVector> take_message() override { return std::exchange(refusal_, {}); }
  [[nodiscard]] bool is_closed() const override { return !refusal_; }

 private:
  std::optional<ByteVector> refusal_;
};

double compute_busy_share(Duration idle_time, Duration elapsed_time) {
  return std::clamp(1 - (to_seconds(idle_time) / to_seconds(elapsed_time)), 0.0, 1.0);
}

}  // namespace

class ViewerHub::Session final : public WebSocketHandler {
 public:
  Session(ViewerHub& hub, PeerId id, bool needs_pings, WebSocketNotifier notify, AccessCheck find_end_reason)
      : hub_(hub),
        id_(id),
        needs_pings_(needs_pings),
        notify_(std::move(notify)),
        find_end_reason_(std::move(find_end_reason)) {
    hub_.sessions_.emplace(id_, this);
    hub_.request_turn();
  }
  ~Session() override {
    hub_.sessions_.erase(id_);
    hub_.last_hop_.close_session(read_process_clock(), id_);
    hub_.request_turn();
  }

  void receive_message(ByteSpan message) override {
    hub_.last_hop_.receive_message(read_process_clock(), id_, message);
    hub_.request_turn();
  }
  std::span<const ByteSpan> take_message_parts() override {
    const TimePoint now = read_process_clock();
    const std::optional<StreamMessage> message = hub_.last_hop_.take_message(now, id_);
    hub_.set_timer(now, hub_.last_hop_.get_next_time());
    return message ? message->parts : std::span<const ByteSpan>();
  }
  std::optional<std::string> take_ping() override {
    return needs_pings_ ? hub_.last_hop_.take_ping(read_process_clock(), id_) : std::nullopt;
  }
  void receive_pong(std::string_view payload) override {
    if (!needs_pings_) return;
    hub_.last_hop_.receive_pong(read_process_clock(), id_, payload);
    hub_.request_turn();
  }
  [[nodiscard]] bool is_closed() const override { return hub_.last_hop_.is_ended(id_); }

  void notify_server() const { notify_(); }
  // Returns a reason at most once.
  std::optional<SessionEndReason> poll_access_end() {
    const std::optional<SessionEndReason> reason = find_end_reason_ ? find_end_reason_() : std::nullopt;
    if (reason) find_end_reason_ = nullptr;
    return reason;
  }

 private:
  ViewerHub& hub_;
  PeerId id_;
  bool needs_pings_;
  WebSocketNotifier notify_;
  AccessCheck find_end_reason_;
};

ViewerHub::ViewerHub(EventLoop& loop, LastHopConfig config, ReportHandler handle_report)
    : loop_(loop),
      handle_report_(std::move(handle_report)),
      last_hop_(std::move(config)),
      load_time_(read_process_clock()),
      status_time_(load_time_) {
  request_turn();
}

void ViewerHub::post_input(LastHopInput input) {
  add_posting(std::move(input));
}

void ViewerHub::post_task(Task task) {
  add_posting(std::move(task));
}

void ViewerHub::post_access_check() {
  post_task([this](TimePoint now, LastHop& /*last_hop*/) { check_access(now); });
}

void ViewerHub::post_drain(std::optional<SessionEndReason> reason) {
  post_task([this, reason](TimePoint now, LastHop& last_hop) {
    drain_reason_ = reason;
    last_hop.set_parent_state(reason != SessionEndReason::kUpstreamLost);
    if (reason != SessionEndReason::kDraining) return;
    for (const auto& [id, session] : sessions_) last_hop.drain_session(now, id);
  });
}

void ViewerHub::post_site_urls(std::vector<std::string> site_urls) {
  post_task(
      [site_urls = std::move(site_urls)](TimePoint /*now*/, LastHop& last_hop) { last_hop.set_site_urls(site_urls); });
}

std::optional<SessionEndReason> ViewerHub::find_refusal() const {
  return drain_reason_ ? drain_reason_ : last_hop_.find_refusal();
}

bool ViewerHub::is_deferring_sessions() const {
  constexpr Duration kMaxHandshakeDelay = 100ms;
  constexpr Duration kMaxRetryDelay = 3s;  // Of a refused browser.
  return loop_.get_handshake_delay() > kMaxHandshakeDelay || read_process_clock() < cpu_full_time_ + kMaxRetryDelay;
}

ViewerHubStatus ViewerHub::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

std::unique_ptr<WebSocketHandler> ViewerHub::open_session(ViewerSessionConfig config, WebSocketNotifier notify,
                                                          AccessCheck find_end_reason) {
  if (drain_reason_) return refuse_session(*drain_reason_);
  const PeerId id = allocate_session_id();
  const bool needs_pings = config.location == SessionLocation::kByRoundTrip;
  if (const auto reason = last_hop_.open_session(read_process_clock(), id, std::move(config))) {
    return refuse_session(*reason);
  }
  return std::make_unique<Session>(*this, id, needs_pings, std::move(notify), std::move(find_end_reason));
}

std::unique_ptr<WebSocketHandler> ViewerHub::refuse_session_if_full() {
  const std::optional<SessionEndReason> refusal = find_refusal();
  if (refusal && !drain_reason_) ++early_refusal_count_;
  return refusal ? refuse_session(*refusal) : nullptr;
}

std::unique_ptr<WebSocketHandler> ViewerHub::refuse_session(SessionEndReason reason, std::string_view text) {
  return std::make_unique<RefusedSession>(last_hop_.encode_refusal(read_process_clock(), reason, text));
}

void ViewerHub::add_posting(Posting posting) {
  const auto* input = std::get_if<LastHopInput>(&posting);
  const bool is_droppable = input != nullptr && (std::holds_alternative<SharedFramePointer>(*input) ||
                                                 std::holds_alternative<SharedPacketPointer>(*input));
  {
    const std::scoped_lock lock(mutex_);
    if (is_droppable && postings_.size() >= kMaxPendingInputCount) {
      ++status_.dropped_input_count;
      return;
    }
    postings_.push_back(std::move(posting));
    if (postings_.size() > 1) return;
  }
  loop_.post_task([this] { request_turn(); });
}

void ViewerHub::request_turn() {
  if (!std::exchange(is_turn_requested_, true)) loop_.post_task([this] { run_turn(); });
}

void ViewerHub::run_turn() noexcept {
  is_turn_requested_ = false;
  const TimePoint now = read_process_clock();
  apply_postings(now);
  if (now >= load_time_ + kLoadInterval) measure_load(now);
  set_timer(now, std::min(last_hop_.advance(now), load_time_ + kLoadInterval));
  if (std::optional<LastHopReport> report = last_hop_.take_report()) handle_report_(std::move(*report));
  serve_ready_sessions();
}

void ViewerHub::apply_postings(TimePoint now) {
  std::vector<Posting> postings;
  {
    const std::scoped_lock lock(mutex_);
    postings.swap(postings_);
  }
  for (const Posting& posting : postings) {
    if (const auto* input = std::get_if<LastHopInput>(&posting)) {
      last_hop_.receive_input(now, *input);
    } else {
      std::get<Task>(posting)(now, last_hop_);
    }
  }
}

void ViewerHub::measure_load(TimePoint now) {
  const Duration idle_time = loop_.get_idle_time();
  const Duration elapsed_time = now - std::exchange(load_time_, now);
  const double busy_share =
      compute_busy_share(idle_time - std::exchange(idle_time_at_load_time_, idle_time), elapsed_time);
  const auto compute_share = [&](Duration total_time, Duration& previous_total_time) {
    return to_seconds(total_time - std::exchange(previous_total_time, total_time)) / to_seconds(elapsed_time);
  };
  const double handshake_share = compute_share(loop_.get_forced_handshake_time(), handshake_time_at_load_time_);
  last_hop_.record_cpu_load(now, busy_share, std::min(handshake_share, busy_share),
                            compute_share(read_thread_cpu_time(), cpu_time_at_load_time_));
  if (find_refusal() == SessionEndReason::kCpuFull) cpu_full_time_ = now;
  if (now < status_time_ + kStatusInterval) return;
  check_access(now);
  const LastHopStatistics statistics = last_hop_.get_statistics(now);
  const std::scoped_lock lock(mutex_);
  status_.statistics = statistics;
  status_.statistics.refused_session_count += early_refusal_count_;
  status_.refusal = find_refusal();
  status_.busy_share = compute_busy_share(idle_time - std::exchange(idle_time_at_status_time_, idle_time),
                                          now - std::exchange(status_time_, now));
}

void ViewerHub::check_access(TimePoint now) {
  for (const auto& [id, session] : sessions_) {
    if (const auto reason = session->poll_access_end()) last_hop_.end_session(now, id, *reason);
  }
}

void ViewerHub::serve_ready_sessions() {
  const std::span<const PeerId> new_sessions = last_hop_.take_ready_sessions();
  ready_sessions_.insert(ready_sessions_.end(), new_sessions.begin(), new_sessions.end());
  for (size_t count = 0; count < kSessionsPerTurn && !ready_sessions_.empty(); ++count) {
    if (const auto entry = sessions_.find(ready_sessions_.front()); entry != sessions_.end()) {
      entry->second->notify_server();
    }
    ready_sessions_.pop_front();
  }
  if (!ready_sessions_.empty()) request_turn();
}

// A timer that fires too early costs only an empty turn, so it is never moved to a later time.
void ViewerHub::set_timer(TimePoint now, TimePoint time) {
  if (time <= now) return request_turn();
  time = std::chrono::ceil<TimerResolution>(std::min(time, now + kLoadInterval));
  if (time >= timer_time_) return;
  timer_time_ = time;
  loop_.set_timer(time - now, [this] {
    timer_time_ = kNever;
    request_turn();
  });
}

}  // namespace viewcast
