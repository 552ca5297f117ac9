// Follows a space over time: its current problems, a log of events, and each site's figures of the last hour.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/gateway/status_exchange.h"
#include "daemon/monitoring/edge_monitor.h"
#include "daemon/monitoring/link_monitor.h"
#include "daemon/monitoring/outage_reader.h"
#include "daemon/monitoring/problem_tracker.h"
#include "daemon/monitoring/space_status.h"

namespace viewcast {

// Covers one interval of the history: the quality and the rate are means, and the counts are the worst values.
struct SiteSample {
  std::optional<float> quality;  // The mean of the viewers that rank a stream.
  BitRate uplink_rate;
  BitRate uplink_capacity;
  uint32_t refused_stream_count = 0;
  uint32_t publishing_camera_count = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.quality, self.uplink_rate, self.uplink_capacity, self.refused_stream_count,
                    self.publishing_camera_count);
  }
};

struct SiteSeries {
  std::string site_name;
  std::vector<std::optional<SiteSample>> samples;  // Oldest first. Empty where the site did not report.

  static auto tie_fields(auto& self) { return std::tie(self.site_name, self.samples); }
};

struct SpaceHistory {
  static constexpr bool kIsCompact = true;
  static constexpr Duration kSampleInterval = 10s;
  static constexpr size_t kMaxSampleCount = 1h / kSampleInterval;

  TimePoint start_time = kNever;
  TimePoint sample_time;  // Of the last sample of every series.
  std::vector<SiteSeries> series;
  std::vector<Problem> events;

  static auto tie_fields(auto& self) { return std::tie(self.start_time, self.sample_time, self.series, self.events); }
};

class SpaceMonitor {
 public:
  // Call it about once a second.
  void record_status(SpaceStatus status);

  [[nodiscard]] std::vector<Problem> list_problems() const { return tracker_.list_problems(); }
  // The same for an answer with `status`, which is newer than the recorded one: the own air state is that of `status`.
  [[nodiscard]] std::vector<Problem> list_current_problems(const SpaceStatus& status) const;
  [[nodiscard]] SpaceHistory get_history() const;

  // Leaves out the oldest samples and events that exceed StatusExchange::kMaxHistorySize.
  [[nodiscard]] ByteVector save_history() const;
  // Ignores a history that is malformed, or starts later than the own one.
  void load_history(TimePoint now, const SiblingHistory& sibling_history);

 private:
  // Returns the streams whose cameras have stopped at some time since start_time.
  std::set<StreamId> mark_outages(SpaceStatus& status, TimePoint start_time);
  void remove_isolation_symptoms(const SpaceStatus& status, std::vector<Problem>& problems);
  void record_own_outage(const SpaceStatus& status);
  void record_takeovers(const SpaceStatus& status);
  void record_samples(const SpaceStatus& status);
  void remove_closed_sites(TimePoint now, std::vector<Problem>& problems);

  ProblemTracker tracker_;
  SpaceHistory history_;  // Its events are in tracker_.
  std::map<std::string, uint16_t> active_indexes_;
  std::map<std::string, TimePoint> stop_times_;
  std::map<std::string, std::vector<SiteSample>> interval_samples_;  // Since history_.sample_time.
  std::map<std::string, OutageReader> outage_readers_;
  LinkMonitor link_monitor_;
  EdgeMonitor edge_monitor_;
  TimePoint status_time_ = kNever;           // Of the previous status.
  TimePoint isolation_time_ = kDistantPast;  // When the own site was last cut off.
};

std::string format_history_json(const SpaceHistory& history, TimePoint now, Duration unix_offset);

}  // namespace viewcast
