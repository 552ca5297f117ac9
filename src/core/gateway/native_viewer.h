// What a gateway knows of one native viewer.
#pragma once

#include <map>
#include <set>

#include "core/gateway/unprovable_sites.h"
#include "core/wire/view_messages.h"

namespace viewcast {

// What has set a stream's entry of last_hop_limits.
enum class LimitCause : uint8_t { kLastHop, kOutsideShare, kCpu };

struct NativeViewer {
  uint64_t arrival_index = 0;
  std::optional<ViewRequest> request;
  TimePoint request_time;
  std::vector<StreamId> streams;         // The ranking, then the retained streams.
  std::vector<uint8_t> last_hop_limits;  // For each of `streams`, the first layer that does not fit.
  std::vector<LimitCause> limit_causes;  // For each of `streams`.
  BitRate outside_base_rate;             // What the viewer has added to the OutsideViewerBudget.
  BitRate outside_upper_rate;
  std::vector<StreamStatus> statuses;  // As last sent.
  BitRate last_hop_capacity;           // Which `statuses` assume.
  ViewerReport report;
  bool has_report = false;
  UnprovableSites unprovable_sites;
  std::set<StreamId> hidden_streams;  // As in UnprovableSites. They bid like the last rank.
  uint64_t refusal_count = 0;
  bool is_paused = false;

  // Whether the CpuAdmission refuses the top rank, and with it every stream.
  [[nodiscard]] bool is_refused() const {
    return !streams.empty() && limit_causes[0] == LimitCause::kCpu && last_hop_limits[0] == 0;
  }
  // Then no change of a stream or of the path is worth the CPU time for a new status.
  [[nodiscard]] bool is_told_cpu_full() const {
    return is_refused() && !statuses.empty() && statuses[0].detail.cause == RefusalCause::kCpuFull;
  }
};

using NativeViewerMap = std::map<PeerId, NativeViewer>;

}  // namespace viewcast
