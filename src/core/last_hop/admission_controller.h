// Decides for all LastHops of a process how many viewers it admits, and divides the uplink among them.
//
// A newcomer is admitted while layer 0 of every viewer's streams fits with its own, in the uplink and in the CPU time
// of its event loop. A viewer whose streams have no rate yet is expected to cost as much as the others do, or last did.
// Viewers are ended only if layer 0 no longer fits, which is at a higher load, so an ended one is not admitted again.
//
// Each LastHop is a member, and reports its demand about every 100 ms. Every function is thread-safe.
#pragma once

#include <mutex>

#include "core/last_hop/admission.h"

namespace viewcast {

// Of one member's outside sessions. Rates are those that the sessions' own links admit.
struct EgressDemand {
  size_t receiving_count = 0;  // The sessions with a base_rate.
  size_t waiting_count = 0;    // Those that are expected to get one.
  BitRate base_rate;           // Of layer 0.
  BitRate protected_rate;      // Of base_rate, that of at most EgressGrant::protected_stream_count streams a session.
  BitRate requested_rate;      // Of all layers.
  BitRate packet_rate;         // Of data tracks.
  size_t stream_count = 0;     // That base_rate sums.
  size_t ranking_count = 0;    // Of the receiving and the waiting sessions, those with a ranking.
  size_t ranked_stream_count = 0;  // In those rankings.

  // A rate is expected for each stream, so that one viewer's wide view does not stand for all the waiting ones.
  [[nodiscard]] BitRate get_stream_rate() const {
    return base_rate / static_cast<double>(std::max<size_t>(stream_count, 1));
  }
  [[nodiscard]] double get_ranking_length() const {
    return static_cast<double>(ranked_stream_count) / static_cast<double>(std::max<size_t>(ranking_count, 1));
  }
};

struct EgressGrant {
  std::optional<SharedBudget> budget;  // Empty if the uplink is far from full.
  std::optional<RefusalDetail> refusal;
  // The mean length of the rankings. No viewer is ended for further ranks of another, which the budget refuses first.
  size_t protected_stream_count = 0;
  size_t excess_count = 0;  // The member must end this many of its receiving sessions.
};

class AdmissionController {
 public:
  // Returns the member's index. config.max_session_count limits the sum of the members with its session_kind.
  size_t add_member(const LastHopConfig& config);
  void set_budget(const LastHopBudget& budget);
  // The CPU time that the members' threads may take together, in cores.
  void set_core_count(double core_count);

  // Why the member would refuse an outside session.
  [[nodiscard]] std::optional<SessionEndReason> find_refusal(size_t member_index) const;
  // For health checks. Empty if any member for `kind` would admit one, also after those that it has refused before.
  [[nodiscard]] std::optional<SessionEndReason> find_process_refusal(SessionKind kind) const;
  // Counts a viewer unless it returns a refusal. Only max_session_count applies to one that is not outside.
  [[nodiscard]] std::optional<SessionEndReason> admit_viewer(size_t member_index, bool is_outside);
  void release_viewer(size_t member_index);

  // A standby is no viewer. The members keep max_session_count of them together.
  void add_standby();
  void remove_standby();
  [[nodiscard]] size_t get_standby_count() const;

  // `cpu_share` is the CPU time of the member's thread, in cores, and base_cpu_share the same without upper layers.
  // Returns the used share of set_core_count's limit, without the upper layers of the other kind of viewers.
  double record_cpu_use(size_t member_index, double cpu_share, double base_cpu_share);
  // The viewers for whom the member's thread has time, and the refused ones that are yet to dial again.
  void set_cpu_viewer_limit(size_t member_index, size_t viewer_count, size_t retry_count);
  // The whole grant counts as used until record_egress_use.
  EgressGrant request_egress(TimePoint now, size_t member_index, const EgressDemand& demand);
  // Returns the rate at which the member of an edge may send: its part of the line, in proportion to `rate`.
  std::optional<BitRate> record_egress_use(size_t member_index, BitRate rate);
  // Layer 0 and the data tracks of all members.
  [[nodiscard]] BitRate get_base_egress_rate() const;

 private:
  struct Member {
    SessionKind kind{};
    size_t max_session_count = 0;
    // A gateway refuses and ends nobody for its uplink: its guests have no other server, so they share it by rank.
    bool is_edge = false;
    size_t viewer_count = 0;
    size_t cpu_viewer_limit = SIZE_MAX;
    size_t retry_count = 0;
    double cpu_share = 0;
    double base_cpu_share = 0;
    EgressDemand demand;  // Its rates and used_rate are shares of the budget, which may exceed the frame bytes.
    BitRate used_rate;
  };

  // These require mutex_.
  [[nodiscard]] std::optional<SessionEndReason> find_member_refusal(const Member& member) const;
  [[nodiscard]] EgressDemand sum_demand() const;
  [[nodiscard]] BitRate get_base_capacity() const;
  [[nodiscard]] SharedBudget divide_budget(const Member& member, const EgressDemand& total) const;
  size_t remove_excess_demand(TimePoint now, Member& member, const EgressDemand& total);

  mutable std::mutex mutex_;
  std::vector<Member> members_;
  LastHopBudget budget_;
  double core_count_ = std::numeric_limits<double>::infinity();
  size_t standby_count_ = 0;
  BitRate stream_rate_;                     // The expected rate of layer 0 of one stream.
  TimePoint excess_time_ = kDistantPast;    // When viewers were last ended.
  TimePoint overload_start_time_ = kNever;  // Since when layer 0 has not fitted.
};

}  // namespace viewcast
