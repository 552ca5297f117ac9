// Routes the inputs and the sessions' messages to the parts, and keeps the sessions' timers.
#include "core/last_hop/last_hop.h"

#include <queue>

#include "core/base/error.h"
#include "core/last_hop/egress_pacer.h"
#include "core/last_hop/load_limiter.h"
#include "core/last_hop/session_input.h"
#include "core/last_hop/session_output.h"
#include "core/last_hop/stream_sender.h"
#include "core/last_hop/upstream_input.h"

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kOpenTimeout = 30s;
// A silent viewer gets no frames and has no demand. Its session, and with it its view, stays for longer.
constexpr Duration kPauseTimeout = 3s;
constexpr Duration kStallTimeout = 500ms;
// A newcomer's first request takes less, so only a standby of this age is ended for their number.
constexpr Duration kMinStandbyDuration = 1500ms;

LastHopConfig add_missing_admission(LastHopConfig config) {
  if (!config.admission) config.admission = std::make_shared<AdmissionController>();
  return config;
}

}  // namespace

class LastHop::Implementation {
 public:
  explicit Implementation(LastHopConfig config)
      : context_{.config = add_missing_admission(std::move(config)), .site = make_site_id(context_.config.site_name)},
        random_(~context_.config.seed) {
    context_.sources.site_names[context_.site] = context_.config.site_name;
  }

 private:
  friend class LastHop;
  using Timer = std::pair<TimePoint, PeerId>;

  // A host makes several calls in a row for one session.
  ViewerSession* find_session(PeerId id) const {
    if (id == found_id_) return found_session_;
    const auto entry = sessions_.find(id);
    if (entry == sessions_.end()) return nullptr;
    found_id_ = id;
    return found_session_ = entry->second.get();
  }
  ViewerSession& get_session(PeerId id) const {
    ViewerSession* session = find_session(id);
    VIEWCAST_ASSERT(session != nullptr);
    return *session;
  }

  // Standbys are not polled, so their timers apply kOpenTimeout: to the opening, and then to each acknowledgment.
  static TimePoint get_standby_timeout_time(const ViewerSession& session) {
    if (!session.is_standby || session.phase >= SessionPhase::kEnding) return kNever;
    const bool is_opening = session.phase == SessionPhase::kOpening;
    return (is_opening ? session.open_time : session.link.model.get_oldest_send_time()) + kOpenTimeout;
  }

  void set_timer(ViewerSession& session, TimePoint time) {
    time = std::min(time, get_standby_timeout_time(session));
    session.due_time = time;
    if (time >= session.timer_time) return;
    session.timer_time = time;
    timers_.emplace(time, session.id);
  }

  void examine_session(TimePoint now, ViewerSession& session) {
    if (session.is_standby && session.phase < SessionPhase::kEnding && now >= session.open_time + kMinStandbyDuration &&
        admission_.get_standby_count() > context_.config.max_session_count)
      end_session(session, SessionEndReason::kSessionLimit);
    if (now >= get_standby_timeout_time(session)) {
      const bool is_opening = session.phase == SessionPhase::kOpening;
      end_session(session, is_opening ? SessionEndReason::kProtocolError : SessionEndReason::kSessionLimit);
    }
    if (session.is_view_stale) views_.update_view(now, session);
    const bool is_batch_complete = std::exchange(session.is_batch_complete, false);
    if (session.is_ready) return;
    TimePoint due_time = now;
    if (session.phase != SessionPhase::kEnded && session.is_stream() && !is_batch_complete)
      due_time = sender_.get_due_time(now, session);
    if (session.phase != SessionPhase::kEnded && !session.is_stream() && !has_datagram_output(session)) return;
    if (due_time > now) return set_timer(session, due_time);
    session.is_ready = true;
    pacer_.add_session(now, session);
  }

  void end_session(ViewerSession& session, SessionEndReason reason) {
    if (session.phase >= SessionPhase::kEnding) return;
    if (session.is_admitted) {
      admission_.release_viewer(member_index_);
    } else {
      admission_.remove_standby();
    }
    session.phase = session.is_stream() ? SessionPhase::kEnding : SessionPhase::kEnded;
    session.end_reason = reason;
    session.due_states.reset();
    context_.set_layout_need(session, false);
    context_.set_data_request(session, std::nullopt);
    session.repairs.clear();
    views_.remove_view(session);
    tracks_.update_subscriptions(session);
    context_.mark_session_due(session);
  }

  // The states that have changed since open_session were not sent to a standby, and its viewer has kept none.
  void activate_standby(TimePoint now, ViewerSession& session) {
    if (const std::optional<SessionEndReason> refusal = admission_.admit_viewer(member_index_, /*is_outside=*/true)) {
      ++context_.statistics.refused_session_count;
      return end_session(session, *refusal);
    }
    admission_.remove_standby();
    session.is_admitted = true;
    session_list_.push_back(&session);
    session.open_time = now;
    mark_first_states_due(session);
  }

  void mark_first_states_due(ViewerSession& session) {
    for (const SessionState state : {SessionState::kRole, SessionState::kTiming, SessionState::kClock})
      session.mark_state_due(state);
    context_.mark_view_stale(session);
  }

  void poll_session(TimePoint now, ViewerSession& session) {
    if (session.phase == SessionPhase::kOpening && now > session.open_time + kOpenTimeout)
      return end_session(session, SessionEndReason::kProtocolError);
    if (session.phase != SessionPhase::kOpen) return;
    input_.update_location(now, session);
    input_.set_paused(session, now > session.link.model.get_oldest_send_time() + kPauseTimeout);
    // Padding would take from a limit that others share.
    const bool may_probe = session.link_demand.admitted_rate == session.link_admitted_rate && !context_.is_cpu_busy;
    if (session.link.budget.advance(now, session.link_demand, may_probe)) context_.mark_view_stale(session);
    if (session.link.budget.is_probing()) context_.mark_session_due(session);
    if (!session.request) return;
    input_.poll_keyframe_waits(session);
    // The application may have stopped giving poses in mid-motion.
    const bool is_expectation_old =
        !session.request->expected.empty() && now > session.request_time + kExpectedWeightLifetime;
    if (is_expectation_old) session.request->expected.clear();
    // No event tells that frames have become too late for this viewer alone.
    if (is_expectation_old || session.deadline < context_.sources.deadline) context_.mark_view_stale(session);
  }

  void poll_sessions(TimePoint now) {
    context_.sources.remove_expired_items(now);
    for (ViewerSession* session : session_list_) poll_session(now, *session);
    pacer_.set_rate(limiter_.apply_limits(now, session_list_));
  }

  LastHopContext context_;
  Random random_;
  ViewService views_{context_};
  TrackService tracks_{context_};
  SessionInput input_{context_, views_, tracks_};
  StreamSender sender_{context_};
  AdmissionController& admission_ = *context_.config.admission;
  size_t member_index_ = admission_.add_member(context_.config);
  LoadLimiter limiter_{context_, views_, member_index_,
                       [this](ViewerSession& session, SessionEndReason reason) { end_session(session, reason); }};

  std::unordered_map<PeerId, std::unique_ptr<ViewerSession>> sessions_;
  std::vector<ViewerSession*> session_list_;  // Without the standbys.
  // A session's earlier timer leaves its later one here, which is then ignored.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  mutable PeerId found_id_ = PeerId::kNone;
  mutable ViewerSession* found_session_ = nullptr;
  size_t own_bid_count_ = 0;
  TimePoint poll_time_ = kDistantPast;
  TimePoint advance_time_ = kDistantPast;
  EgressPacer pacer_;  // It has the ready sessions.
  std::vector<PeerId> taken_sessions_;
};

LastHop::LastHop(LastHopConfig config) : implementation_(std::make_unique<Implementation>(std::move(config))) {}

LastHop::~LastHop() = default;

void LastHop::receive_input(TimePoint now, const LastHopInput& input) {
  Implementation& self = *implementation_;
  if (const auto* packet = std::get_if<SharedPacketPointer>(&input))
    return self.tracks_.receive_packet(now, *packet, self.session_list_);
  if (const auto* repair = std::get_if<UpstreamRepair>(&input)) {
    const std::vector<PeerId>& path = repair->repair.return_path;
    ViewerSession* session = path.empty() ? nullptr : self.find_session(path.back());
    if (session != nullptr && session->phase == SessionPhase::kOpen) self.tracks_.receive_repair(*session, *repair);
    return;
  }
  if (const auto* rules = std::get_if<LocationRules>(&input)) {
    self.context_.location_rules = *rules;
    for (ViewerSession* session : self.session_list_) {
      session->address_location = self.input_.locate_session(session->config);
      self.input_.update_location(now, *session);
    }
  }
  apply_upstream_input(now, self.context_, self.session_list_, input);
}

std::optional<LastHopReport> LastHop::take_report() {
  LastHopReport& report = implementation_->context_.report;
  if (report.demand_change.is_empty() && report.views.empty() && report.keyframe_requests.empty() &&
      report.repair_requests.empty())
    return std::nullopt;
  return std::exchange(report, {});
}

void LastHop::set_site_urls(std::vector<std::string> site_urls) {
  implementation_->context_.config.site_urls = std::move(site_urls);
}

void LastHop::set_budget(TimePoint /*now*/, const LastHopBudget& budget) {
  Implementation& self = *implementation_;
  const RefusalDetail refusal = budget.egress_refusal.value_or(
      RefusalDetail::make_uplink_full(self.context_.site, budget.egress_rate.value_or(BitRate())));
  self.admission_.set_budget({budget.egress_rate, budget.base_egress_rate, refusal});
}

void LastHop::record_cpu_load(TimePoint now, double busy_share, double handshake_share, double cpu_share) {
  implementation_->limiter_.record_cpu_load(now, busy_share, handshake_share, cpu_share);
}

std::optional<SessionEndReason> LastHop::find_refusal() const {
  return implementation_->admission_.find_refusal(implementation_->member_index_);
}

std::optional<SessionEndReason> LastHop::open_session(TimePoint now, PeerId session, ViewerSessionConfig config) {
  Implementation& self = *implementation_;
  // Guests cannot exclude the studio's own browsers.
  const size_t max_guest_count = self.context_.config.max_session_count * 15 / 16;
  const bool exceeds_guest_limit = config.is_guest && self.sessions_.size() >= max_guest_count;
  const AddressLocation location = self.input_.locate_session(config);
  const bool is_standby = config.kind == SessionKind::kStream && self.context_.config.is_edge;
  std::optional<SessionEndReason> refusal = SessionEndReason::kSessionLimit;
  if (!exceeds_guest_limit) {
    refusal = is_standby ? find_refusal()
                         : self.admission_.admit_viewer(self.member_index_, location == AddressLocation::kOutside);
  }
  if (refusal) {
    ++self.context_.statistics.refused_session_count;
    return refusal;
  }
  const auto [entry, is_new] = self.sessions_.try_emplace(session, std::make_unique<ViewerSession>());
  VIEWCAST_ASSERT(is_new);
  self.limiter_.record_session_open();
  ViewerSession& added = *entry->second;
  added.id = session;
  added.config = std::move(config);
  added.address_location = location;
  added.has_own_bid = !added.config.is_guest && location != AddressLocation::kOutside &&
                      self.own_bid_count_ < self.context_.config.max_own_bid_count;
  if (added.has_own_bid) ++self.own_bid_count_;
  added.open_time = now;
  added.tie_breaker = self.random_.draw_uniform();
  added.phase = added.is_stream() ? SessionPhase::kOpening : SessionPhase::kOpen;
  added.is_standby = is_standby;
  added.is_admitted = !is_standby;
  if (is_standby) {
    self.admission_.add_standby();
  } else {
    self.session_list_.push_back(&added);
  }
  self.input_.update_location(now, added);
  self.mark_first_states_due(added);
  return std::nullopt;
}

void LastHop::end_session(TimePoint /*now*/, PeerId session, SessionEndReason reason) {
  implementation_->end_session(implementation_->get_session(session), reason);
}

void LastHop::drain_session(TimePoint /*now*/, PeerId session) {
  ViewerSession& drained = implementation_->get_session(session);
  drained.link.is_move_due = true;
  implementation_->context_.mark_session_due(drained);
}

void LastHop::set_parent_state(bool has_parent) {
  LastHopContext& context = implementation_->context_;
  if (std::exchange(context.has_parent, has_parent) == has_parent) return;
  for (const auto& [id, session] : implementation_->sessions_) context.mark_session_due(*session);
}

bool LastHop::is_ended(PeerId session) const {
  return implementation_->get_session(session).phase == SessionPhase::kEnded;
}

SessionEndReason LastHop::get_end_reason(PeerId session) const {
  return implementation_->get_session(session).end_reason;
}

void LastHop::close_session(TimePoint /*now*/, PeerId session) {
  Implementation& self = *implementation_;
  ViewerSession& closed = self.get_session(session);
  self.end_session(closed, SessionEndReason::kProtocolError);
  if (closed.has_own_bid) --self.own_bid_count_;
  std::erase(self.context_.due_sessions, &closed);
  std::erase(self.session_list_, &closed);
  self.pacer_.remove_session(closed);
  self.found_id_ = PeerId::kNone;
  self.found_session_ = nullptr;
  self.sessions_.erase(session);
}

TimePoint LastHop::advance(TimePoint now) {
  Implementation& self = *implementation_;
  self.advance_time_ = now;
  if (now >= self.poll_time_) {
    self.poll_time_ = now + kPollInterval;
    self.poll_sessions(now);
  }
  while (!self.timers_.empty() && self.timers_.top().first <= now) {
    const auto [time, id] = self.timers_.top();
    self.timers_.pop();
    ViewerSession* session = self.find_session(id);
    if (session == nullptr || session->timer_time != time) continue;
    session->timer_time = kNever;
    if (session->due_time > now) {
      self.set_timer(*session, session->due_time);
    } else {
      self.context_.mark_session_due(*session);
    }
  }
  for (ViewerSession* session : self.context_.due_sessions) {
    self.examine_session(now, *session);
    session->is_due = false;
  }
  self.context_.due_sessions.clear();
  return get_next_time();
}

TimePoint LastHop::get_next_time() const {
  const Implementation& self = *implementation_;
  if (!self.context_.due_sessions.empty()) return kDistantPast;
  return std::min(
      {self.poll_time_, self.timers_.empty() ? kNever : self.timers_.top().first, self.pacer_.get_next_time()});
}

std::span<const PeerId> LastHop::take_ready_sessions() {
  Implementation& self = *implementation_;
  self.taken_sessions_.clear();
  self.pacer_.take_sessions(self.advance_time_, self.taken_sessions_);
  return self.taken_sessions_;
}

void LastHop::receive_message(TimePoint now, PeerId session, ByteSpan message) {
  Implementation& self = *implementation_;
  ViewerSession& sender = self.get_session(session);
  const bool was_standby = sender.is_standby;
  const bool is_valid = self.input_.receive_message(now, sender, message);
  if (was_standby && !sender.is_standby) self.activate_standby(now, sender);
  if (!is_valid) self.end_session(sender, SessionEndReason::kProtocolError);
}

std::optional<StreamMessage> LastHop::take_message(TimePoint now, PeerId session) {
  constexpr Duration kMinRetryDelay = 1ms;
  Implementation& self = *implementation_;
  ViewerSession& receiver = self.get_session(session);
  if (receiver.is_view_stale) self.views_.update_view(now, receiver);
  TimePoint due_time = kNever;
  std::optional<StreamMessage> message = self.sender_.take_message(now, receiver, due_time);
  if (message) {
    self.pacer_.record_send(now, message->size);
    return message;
  }
  receiver.is_ready = false;
  self.set_timer(receiver, std::max(due_time, now + kMinRetryDelay));
  return std::nullopt;
}

std::optional<std::string> LastHop::take_ping(TimePoint now, PeerId session) {
  return implementation_->input_.take_ping(now, implementation_->get_session(session));
}

void LastHop::receive_pong(TimePoint now, PeerId session, std::string_view payload) {
  implementation_->input_.receive_pong(now, implementation_->get_session(session), payload);
}

void LastHop::receive_control(TimePoint now, PeerId session, Topic topic, ByteSpan message) {
  Implementation& self = *implementation_;
  ViewerSession& sender = self.get_session(session);
  if (!self.input_.receive_control(now, sender, topic, message))
    self.end_session(sender, SessionEndReason::kProtocolError);
}

void LastHop::set_path_capacity(TimePoint /*now*/, PeerId session, BitRate capacity) {
  constexpr double kMinChangeRatio = 1.05;
  ViewerSession& receiver = implementation_->get_session(session);
  const BitRate previous = receiver.path_capacity.value_or(BitRate());
  if (std::max(capacity, previous) <= std::min(capacity, previous) * kMinChangeRatio) return;
  receiver.path_capacity = capacity;
  implementation_->context_.mark_view_stale(receiver);
}

void LastHop::take_output(TimePoint now, PeerId session, SessionSink& sink) {
  Implementation& self = *implementation_;
  ViewerSession& receiver = self.get_session(session);
  if (receiver.is_view_stale) self.views_.update_view(now, receiver);
  receiver.is_ready = false;
  const uint64_t previous_size = self.context_.statistics.sent_size;
  take_datagram_output(now, self.context_, receiver, sink);
  self.pacer_.record_send(now, self.context_.statistics.sent_size - previous_size);
}

LastHopStatistics LastHop::get_statistics(TimePoint now) const {
  const Implementation& self = *implementation_;
  LastHopStatistics statistics = self.context_.statistics;
  for (const ViewerSession* session : self.session_list_) {
    if (session->link_demand.admitted_rate < session->link_demand.requested_rate) ++statistics.limited_session_count;
    if (session->link.model.get_overdue_time(now) > kStallTimeout) ++statistics.stalled_session_count;
    if (!session->is_outside()) continue;
    statistics.outside_rate += session->link_demand.admitted_rate;
    statistics.outside_base_rate += session->base_rate;
    statistics.requested_outside_rate += session->link_admitted_rate;
  }
  statistics.session_count = self.session_list_.size();
  return statistics;
}

std::vector<SessionStatus> LastHop::list_sessions(size_t max_count) const {
  std::vector<SessionStatus> statuses;
  for (const ViewerSession* session : implementation_->session_list_) {
    if (statuses.size() == max_count) break;
    if (session->phase >= SessionPhase::kEnding) continue;
    const LinkModel& link = session->link.model;
    statuses.push_back({.session = session->id,
                        .config = session->config,
                        .is_outside = session->is_outside(),
                        .is_paused = session->is_paused,
                        .request = session->request.value_or(ViewRequest{}),
                        .streams = session->statuses,
                        .report = session->report,
                        .data_tracks = {session->data_tracks.begin(), session->data_tracks.end()},
                        .capacity = session->path_capacity.value_or(link.has_rate() ? link.get_rate() : BitRate()),
                        .refusal_count = session->refusal_count});
  }
  return statuses;
}

ByteVector LastHop::encode_refusal(TimePoint now, SessionEndReason reason, std::string_view text) {
  LastHopContext& context = implementation_->context_;
  ByteVector message;
  append_hello(message, context.config);
  append_end(message, reason, context.retry_pacer.take_retry_delay(now), text);
  return message;
}

}  // namespace viewcast
