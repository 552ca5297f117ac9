#include "core/last_hop/load_limiter.h"

#include <cmath>
#include <ranges>

namespace viewcast {
namespace {

// Loads of the event loop with layer 0 only. Newcomers are admitted up to the first, which leaves the fifth of the time
// that an EventLoop gives to a crowd's handshakes. A loop that is saturated above the second ends viewers.
constexpr double kMaxAdmittedLoad = 0.8;
constexpr double kMaxBaseLoad = 0.93;
// Upper layers may raise the load by this multiple of the load that is left for newcomers. So they take all idle time
// of a loop that has room, and none of a full one, which needs that time for its refusals.
constexpr double kUpperLayerLoadFactor = 3;
// A saturated loop sends larger batches, and stays in time up to this predicted load. So it may be saturated for
// kMaxOverloadDuration, as it is while another process takes its core.
constexpr double kMaxTransientLoad = 1.3;
constexpr Duration kMaxOverloadDuration = 2s;
// The backlog of an overload outlasts its cause by up to this much.
constexpr Duration kMinReductionInterval = 1s;
// The viewer limit is averaged above this share of it, and for this long after a reduction. Each dip of the load would
// otherwise admit viewers.
constexpr double kMinAveragedShare = 0.8;
constexpr Duration kAveragingDuration = 20s;
constexpr double kViewerLimitSampleWeight = 0.02;
// A viewer sends its first ranking sooner.
constexpr Duration kMaxRankingDelay = 2s;
// A gateway's guests have no other server. Only those of this age are ended, and the others lose their low ranks.
constexpr Duration kNewcomerDuration = 10s;

void add_session_demand(TimePoint now, const ViewerSession& session, size_t protected_stream_count,
                        EgressDemand& demand) {
  const bool has_ranking = session.request && !session.request->ranking.empty();
  if (session.link_base_rate > BitRate()) {
    ++demand.receiving_count;
    const size_t stream_count = std::min(session.base_stream_count, protected_stream_count);
    demand.protected_rate +=
        session.link_base_rate * (static_cast<double>(stream_count) / static_cast<double>(session.base_stream_count));
  } else if (!session.is_paused && (has_ranking || now < session.open_time + kMaxRankingDelay)) {
    ++demand.waiting_count;
  }
  if (has_ranking && !session.is_paused) {
    ++demand.ranking_count;
    demand.ranked_stream_count += session.request->ranking.size();
  }
  demand.stream_count += session.base_stream_count;
  demand.base_rate += session.link_base_rate;
  demand.requested_rate += session.link_admitted_rate;
  demand.packet_rate += session.link_demand.packet_rate;
}

}  // namespace

void LoadLimiter::record_cpu_load(TimePoint now, double busy_share, double handshake_share, double cpu_share) {
  const double viewer_share = busy_share - handshake_share;
  const double used_share = std::min(cpu_share, viewer_share);
  const double work = totals_.compute_work(totals_.admitted_rate);
  const double base_fraction = std::min((totals_.compute_work(totals_.all.base_rate) + 1) / (work + 1), 1.0);
  // Under a cgroup's quota, or with more threads than cores, the process is full before any of its threads.
  const double process_load =
      context_.config.admission->record_cpu_use(member_index_, used_share, used_share * base_fraction);
  cpu_budget_.record_load(std::max(busy_share, process_load), totals_.admitted_rate, totals_.all.requested_rate);
  // A saturated loop has no time for more work, whatever its handshakes take.
  const double load = std::max({viewer_share, process_load, cpu_budget_.is_saturated() ? kMaxAdmittedLoad : 0});
  const LastHopStatistics previous = std::exchange(load_statistics_, context_.statistics);
  const auto sent_count = static_cast<double>(load_statistics_.sent_frame_count - previous.sent_frame_count);
  const auto dropped_count = static_cast<double>(load_statistics_.dropped_frame_count - previous.dropped_frame_count);
  // The load cannot exceed 1, so a greater overload shows as work that is left undone.
  const double completed_share = cpu_budget_.is_saturated() ? (sent_count + 1) / (sent_count + dropped_count + 1) : 1;
  const Duration elapsed_time = std::max<Duration>(now - std::exchange(load_time_, now), 1ms);
  const double open_work = static_cast<double>(std::exchange(opened_session_count_, 0)) *
                           to_seconds(CpuCostModel::kOpenCost) / to_seconds(elapsed_time);
  cpu_cost_.record_load(load, (work * completed_share) + open_work);
  context_.is_cpu_busy = cpu_budget_.is_busy();
}

std::optional<BitRate> LoadLimiter::apply_limits(TimePoint now, std::span<ViewerSession* const> sessions) {
  AdmissionController& admission = *context_.config.admission;
  totals_ = sum_sessions(now, sessions);
  const EgressGrant grant = admission.request_egress(now, member_index_, totals_.outside);
  protected_stream_count_ = grant.protected_stream_count;
  end_newest_sessions(now, sessions, grant.excess_count, SessionEndReason::kEgressFull);

  limit_viewers_by_cpu(now, sessions);

  const bool may_end_sessions = std::ranges::any_of(
      sessions | std::views::reverse, [&](const ViewerSession* session) { return may_end_session(now, *session); });
  if (grant.refusal) views_.set_egress_refusal(*grant.refusal);
  views_.apply_budgets(sessions, grant.budget, compute_cpu_budget(may_end_sessions));
  if (!grant.budget) return std::nullopt;
  return admission.record_egress_use(member_index_, views_.get_egress_limit().get_admitted_rate());
}

void LoadLimiter::limit_viewers_by_cpu(TimePoint now, std::span<ViewerSession* const> sessions) {
  const size_t viewer_limit = compute_viewer_limit();
  const double base_load = cpu_cost_.predict_load(totals_.compute_work(totals_.all.base_rate));
  // A prediction alone ends no session.
  const bool is_overloaded = cpu_budget_.is_saturated() && base_load > kMaxBaseLoad;
  if (is_overloaded) overload_start_time_ = std::min(overload_start_time_, now);
  if (!cpu_budget_.is_saturated()) overload_start_time_ = kNever;
  const auto limit = static_cast<double>(viewer_limit);
  if (is_overloaded && viewer_limit < totals_.session_count && now >= reduction_time_ + kMinReductionInterval &&
      (base_load > kMaxTransientLoad || now >= overload_start_time_ + kMaxOverloadDuration)) {
    end_newest_sessions(now, sessions, totals_.session_count - viewer_limit, SessionEndReason::kCpuFull);
    reduction_time_ = now;
    mean_viewer_limit_ = limit;
  }
  if (static_cast<double>(totals_.session_count) > limit * kMinAveragedShare ||
      now < reduction_time_ + kAveragingDuration) {
    mean_viewer_limit_ = std::lerp(mean_viewer_limit_.value_or(limit), limit, kViewerLimitSampleWeight);
  } else {
    mean_viewer_limit_.reset();
  }
  context_.config.admission->set_cpu_viewer_limit(
      member_index_, std::min(viewer_limit, static_cast<size_t>(mean_viewer_limit_.value_or(limit))),
      context_.retry_pacer.count_pending_retries(now));
}

LoadLimiter::Totals LoadLimiter::sum_sessions(TimePoint now, std::span<ViewerSession* const> sessions) const {
  Totals totals;
  for (const ViewerSession* session : sessions) {
    if (session->phase >= SessionPhase::kEnding) continue;
    ++totals.session_count;
    totals.admitted_rate += session->link_demand.admitted_rate;
    add_session_demand(now, *session, protected_stream_count_, totals.all);
    if (session->is_outside()) add_session_demand(now, *session, protected_stream_count_, totals.outside);
  }
  return totals;
}

bool LoadLimiter::may_end_session(TimePoint now, const ViewerSession& session) const {
  return session.is_outside() && session.phase < SessionPhase::kEnding &&
         (context_.config.is_edge || now <= session.open_time + kNewcomerDuration);
}

void LoadLimiter::end_newest_sessions(TimePoint now, std::span<ViewerSession* const> sessions, size_t count,
                                      SessionEndReason reason) {
  if (count == 0) return;
  for (ViewerSession* session : sessions | std::views::reverse) {
    const bool has_cost = reason == SessionEndReason::kCpuFull || session->link_base_rate > BitRate();
    if (!has_cost || !may_end_session(now, *session)) continue;
    ++context_.statistics.refused_session_count;
    end_session_(*session, reason);
    if (--count == 0) break;
  }
  totals_ = sum_sessions(now, sessions);
}

size_t LoadLimiter::compute_viewer_limit() const {
  constexpr double kMaxViewerLimit = 1e9;
  const EgressDemand& demand = totals_.all;
  const BitRate viewer_rate = demand.get_stream_rate() * demand.get_ranking_length();
  const size_t expected_count = demand.receiving_count + demand.waiting_count;
  const double expected_work =
      CpuCostModel::compute_work(totals_.session_count, expected_count,
                                 demand.base_rate + (viewer_rate * static_cast<double>(demand.waiting_count)));
  const double spare_count =
      (cpu_cost_.get_max_work(kMaxAdmittedLoad) - expected_work) / CpuCostModel::compute_work(1, 1, viewer_rate);
  return static_cast<size_t>(
      std::clamp(static_cast<double>(totals_.session_count) + spare_count, 1.0, kMaxViewerLimit));
}

std::optional<SharedBudget> LoadLimiter::compute_cpu_budget(bool may_end_sessions) const {
  const EgressDemand& demand = totals_.all;
  const double base_work = totals_.compute_work(demand.base_rate);
  const double base_load = cpu_cost_.predict_load(base_work);
  const double max_load = std::min(base_load + (kUpperLayerLoadFactor * (kMaxAdmittedLoad - base_load)), 1.0);
  // The prediction acts before a burst of newcomers saturates the loop, and cpu_budget_ if it has been too low.
  const double upper_work = std::max(cpu_cost_.get_max_work(std::max(max_load, base_load)) - base_work, 0.0);
  const BitRate predicted_rate = demand.base_rate + (CpuCostModel::kRatePerWork * upper_work);
  const BitRate rate = std::min(predicted_rate, cpu_budget_.get_rate().value_or(predicted_rate));
  if (rate >= demand.requested_rate) return std::nullopt;
  // Where sessions may be ended instead, a SharedLimit admits all of layer 0.
  const bool keeps_base_layers = may_end_sessions || rate == predicted_rate;
  return SharedBudget{.rate = rate, .base_rate = keeps_base_layers ? demand.base_rate * 2 : BitRate()};
}

}  // namespace viewcast
