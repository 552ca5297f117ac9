#include "core/last_hop/admission_controller.h"

#include <cmath>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Newcomers are admitted until layer 0 takes the whole budget. It may grow to this share, which the line still carries.
constexpr double kMaxBaseShare = 1.04;
// The headers of a session's messages and frames. The budget's margin covers them only for larger frames than layer
// 0's.
constexpr BitRate kSessionOverheadRate = BitRate::from_mbps(0.04);
// Lets a backlog drain although the budget is used up. It is within the margin that the budget leaves on the line.
constexpr double kPacingFactor = 1.04;
// Until viewers are ended, an excess costs the lowest ranks. One of up to this share comes and goes with the views.
constexpr double kMaxTransientShare = 1.25;
constexpr Duration kMaxTransientDuration = 15s;
// A greater one that is this short comes from handovers or large key frames.
constexpr Duration kMaxOverloadDuration = 1s;
// The streams' rates vary with the scene. After viewers were ended, the expected rate does not fall for this long.
constexpr Duration kPeakRateLifetime = 60s;
// A datagram session also sends parity and probes, and its path's estimator takes a nearly full uplink for a slow path.
constexpr double kDatagramCostFactor = 1.125;

// How much of the budget a frame byte takes.
double get_cost_factor(SessionKind kind) {
  return kind == SessionKind::kDatagram ? kDatagramCostFactor : 1;
}

void scale_rates(EgressDemand& demand, double factor) {
  for (BitRate* rate : {&demand.base_rate, &demand.protected_rate, &demand.requested_rate, &demand.packet_rate})
    *rate = *rate * factor;
}

}  // namespace

size_t AdmissionController::add_member(const LastHopConfig& config) {
  const std::scoped_lock lock(mutex_);
  members_.push_back(
      {.kind = config.session_kind, .max_session_count = config.max_session_count, .is_edge = config.is_edge});
  return members_.size() - 1;
}

void AdmissionController::set_budget(const LastHopBudget& budget) {
  const std::scoped_lock lock(mutex_);
  budget_ = budget;
}

void AdmissionController::set_core_count(double core_count) {
  const std::scoped_lock lock(mutex_);
  core_count_ = core_count;
}

std::optional<SessionEndReason> AdmissionController::find_refusal(size_t member_index) const {
  const std::scoped_lock lock(mutex_);
  return find_member_refusal(members_.at(member_index));
}

std::optional<SessionEndReason> AdmissionController::find_process_refusal(SessionKind kind) const {
  const std::scoped_lock lock(mutex_);
  std::optional<SessionEndReason> refusal;
  for (const Member& member : members_) {
    if (member.kind != kind) continue;
    refusal = find_member_refusal(member);
    if (!refusal && member.viewer_count + member.retry_count < member.cpu_viewer_limit) return std::nullopt;
    refusal = refusal.value_or(SessionEndReason::kCpuFull);
  }
  return refusal;
}

std::optional<SessionEndReason> AdmissionController::find_member_refusal(const Member& member) const {
  size_t viewer_count = 0;
  for (const Member& other : members_) viewer_count += other.kind == member.kind ? other.viewer_count : 0;
  if (viewer_count >= member.max_session_count) return SessionEndReason::kSessionLimit;
  const EgressDemand total = sum_demand();
  const size_t session_count = total.receiving_count + total.waiting_count;
  const BitRate expected_rate =
      (kSessionOverheadRate * static_cast<double>(session_count + 1)) + total.base_rate +
      (stream_rate_ * (total.get_ranking_length() * static_cast<double>(total.waiting_count + 1))) +
      (total.packet_rate * (1 + (1 / static_cast<double>(std::max<size_t>(session_count, 1)))));
  // A view that exceeds the whole uplink still gets its first ranks.
  if (member.is_edge && budget_.egress_rate && session_count > 0 && expected_rate > get_base_capacity())
    return SessionEndReason::kEgressFull;
  if (member.viewer_count >= member.cpu_viewer_limit) return SessionEndReason::kCpuFull;
  return std::nullopt;
}

std::optional<SessionEndReason> AdmissionController::admit_viewer(size_t member_index, bool is_outside) {
  const std::scoped_lock lock(mutex_);
  Member& member = members_.at(member_index);
  const std::optional<SessionEndReason> refusal = find_member_refusal(member);
  if (refusal && (is_outside || refusal == SessionEndReason::kSessionLimit)) return refusal;
  ++member.viewer_count;
  if (is_outside) ++member.demand.waiting_count;
  return std::nullopt;
}

void AdmissionController::release_viewer(size_t member_index) {
  const std::scoped_lock lock(mutex_);
  VIEWCAST_ASSERT(members_.at(member_index).viewer_count > 0);
  --members_[member_index].viewer_count;
}

void AdmissionController::add_standby() {
  const std::scoped_lock lock(mutex_);
  ++standby_count_;
}

void AdmissionController::remove_standby() {
  const std::scoped_lock lock(mutex_);
  VIEWCAST_ASSERT(standby_count_ > 0);
  --standby_count_;
}

size_t AdmissionController::get_standby_count() const {
  const std::scoped_lock lock(mutex_);
  return standby_count_;
}

double AdmissionController::record_cpu_use(size_t member_index, double cpu_share, double base_cpu_share) {
  const std::scoped_lock lock(mutex_);
  Member& member = members_.at(member_index);
  member.cpu_share = cpu_share;
  member.base_cpu_share = base_cpu_share;
  double total_share = 0;
  for (const Member& other : members_)
    total_share += other.kind == member.kind ? other.cpu_share : other.base_cpu_share;
  return std::min(total_share / core_count_, 1.0);
}

void AdmissionController::set_cpu_viewer_limit(size_t member_index, size_t viewer_count, size_t retry_count) {
  const std::scoped_lock lock(mutex_);
  members_.at(member_index).cpu_viewer_limit = viewer_count;
  members_[member_index].retry_count = retry_count;
}

EgressGrant AdmissionController::request_egress(TimePoint now, size_t member_index, const EgressDemand& demand) {
  const std::scoped_lock lock(mutex_);
  Member& member = members_.at(member_index);
  member.demand = demand;
  const double cost_factor = get_cost_factor(member.kind);
  scale_rates(member.demand, cost_factor);
  member.used_rate = member.demand.requested_rate;
  EgressGrant grant{.refusal = budget_.egress_refusal};
  if (!budget_.egress_rate) return grant;
  if (member.is_edge) grant.excess_count = remove_excess_demand(now, member, sum_demand());
  const EgressDemand total = sum_demand();
  grant.protected_stream_count = static_cast<size_t>(std::lround(total.get_ranking_length()));
  // A budget that is far from binding needs no look at the single claims.
  if (total.requested_rate + total.packet_rate <= *budget_.egress_rate / 2) return grant;
  const SharedBudget budget = divide_budget(member, total);
  grant.budget = {budget.rate / cost_factor, budget.base_rate / cost_factor};
  member.used_rate = std::clamp(budget.rate, member.demand.base_rate, member.demand.requested_rate);
  return grant;
}

std::optional<BitRate> AdmissionController::record_egress_use(size_t member_index, BitRate rate) {
  const std::scoped_lock lock(mutex_);
  Member& member = members_.at(member_index);
  member.used_rate = rate * get_cost_factor(member.kind);
  const BitRate own_rate = (member.used_rate + member.demand.packet_rate) / get_cost_factor(member.kind);
  if (!member.is_edge || !budget_.egress_rate || own_rate <= BitRate()) return std::nullopt;
  BitRate total_rate;
  for (const Member& other : members_) total_rate += other.used_rate + other.demand.packet_rate;
  return own_rate * (std::max(*budget_.egress_rate / total_rate, 1.0) * kPacingFactor);
}

BitRate AdmissionController::get_base_egress_rate() const {
  const std::scoped_lock lock(mutex_);
  const EgressDemand total = sum_demand();
  return total.base_rate + total.packet_rate;
}

EgressDemand AdmissionController::sum_demand() const {
  EgressDemand total;
  for (const Member& member : members_) {
    total.receiving_count += member.demand.receiving_count;
    total.waiting_count += member.demand.waiting_count;
    total.stream_count += member.demand.stream_count;
    total.ranking_count += member.demand.ranking_count;
    total.ranked_stream_count += member.demand.ranked_stream_count;
    total.protected_rate += member.demand.protected_rate;
    total.base_rate += member.demand.base_rate;
    total.requested_rate += member.demand.requested_rate;
    total.packet_rate += member.demand.packet_rate;
  }
  return total;
}

BitRate AdmissionController::get_base_capacity() const {
  return std::max(budget_.egress_rate.value(), budget_.base_egress_rate);
}

// Every member gets the same share of its protected ranks, then of its other layer 0, and then of its upper layers. It
// may also take what the others leave unused, as they do if a single layer exceeds their share.
SharedBudget AdmissionController::divide_budget(const Member& member, const EgressDemand& total) const {
  // The member's part of `rate`, of which up to first_limit is divided by the first demands, and the rest by the
  // second.
  const auto divide_rate = [&](BitRate rate, BitRate first_limit, BitRate EgressDemand::* first,
                               BitRate EgressDemand::* both) {
    const auto get_share = [](BitRate part, BitRate sum) { return sum > BitRate() ? part / sum : 1; };
    const EgressDemand& own = member.demand;
    return (std::min(rate, first_limit) * get_share(own.*first, total.*first)) +
           (std::max(rate - first_limit, BitRate()) * get_share(own.*both - own.*first, total.*both - total.*first));
  };
  const BitRate rate = budget_.egress_rate.value() - total.packet_rate;
  const BitRate fair_rate =
      rate < total.base_rate
          ? divide_rate(rate, total.protected_rate, &EgressDemand::protected_rate, &EgressDemand::base_rate)
          : divide_rate(rate, total.base_rate, &EgressDemand::base_rate, &EgressDemand::requested_rate);
  BitRate unused_rate = rate;
  for (const Member& other : members_) unused_rate -= &other == &member ? BitRate() : other.used_rate;
  // A SharedLimit aims a little below its budget, so an edge's is higher than the most that its layer 0 may take.
  const BitRate base_capacity = get_base_capacity() * (member.is_edge ? kMaxBaseShare * kMaxBaseShare : 1);
  return {.rate = std::max(fair_rate, unused_rate),
          .base_rate = divide_rate(base_capacity - total.packet_rate, total.protected_rate * kMaxBaseShare,
                                   &EgressDemand::protected_rate, &EgressDemand::base_rate)};
}

size_t AdmissionController::remove_excess_demand(TimePoint now, Member& member, const EgressDemand& total) {
  const BitRate base_rate =
      total.protected_rate + total.packet_rate + (kSessionOverheadRate * static_cast<double>(total.receiving_count));
  if (total.receiving_count > 0) {
    const BitRate mean_rate = total.get_stream_rate();
    stream_rate_ = now < excess_time_ + kPeakRateLifetime ? std::max(stream_rate_, mean_rate) : mean_rate;
  }
  const bool is_overloaded = total.receiving_count > 1 && base_rate > get_base_capacity() * kMaxBaseShare;
  overload_start_time_ = is_overloaded ? std::min(overload_start_time_, now) : kNever;
  EgressDemand& demand = member.demand;
  // Once one member has ended sessions, the others follow.
  const bool is_urgent = base_rate > get_base_capacity() * kMaxTransientShare || excess_time_ >= overload_start_time_;
  const Duration max_duration = is_urgent ? kMaxOverloadDuration : kMaxTransientDuration;
  if (now < overload_start_time_ + max_duration || demand.receiving_count == 0) return 0;
  const auto receiving_count = static_cast<double>(demand.receiving_count);
  const double excess_share = 1 - (get_base_capacity() / base_rate);
  const size_t excess_count = std::min({static_cast<size_t>(std::ceil(receiving_count * excess_share)),
                                        demand.receiving_count, total.receiving_count - 1});
  // The next member must not end sessions for the same excess.
  scale_rates(demand, 1 - (static_cast<double>(excess_count) / receiving_count));
  demand.receiving_count -= excess_count;
  excess_time_ = now;
  return excess_count;
}

}  // namespace viewcast
