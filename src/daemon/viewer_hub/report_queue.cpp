#include "daemon/viewer_hub/report_queue.h"

#include <utility>

namespace viewcast {

bool ReportQueue::add_report(LastHopReport report) {
  const auto append_requests = [](auto& requests, const auto& new_requests) {
    if (requests.size() < kMaxRequestCount) requests.insert(requests.end(), new_requests.begin(), new_requests.end());
  };
  const std::scoped_lock lock(mutex_);
  if (!report_) {
    report_ = std::move(report);
    return true;
  }
  report_->demand_change.add_demand(report.demand_change);
  for (auto& [session, view] : report.views) report_->views.insert_or_assign(session, std::move(view));
  append_requests(report_->keyframe_requests, report.keyframe_requests);
  append_requests(report_->repair_requests, report.repair_requests);
  return false;
}

std::optional<LastHopReport> ReportQueue::take_report() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(report_, {});
}

}  // namespace viewcast
