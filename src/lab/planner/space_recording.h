// Collects the status documents of a running space, and turns them into a scenario.
//
// Capacities, delays, loss and camera rates become constants: the medians of their samples. Each viewer repeats its
// sampled rankings. docs/planning.md lists what a recording cannot know.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace viewcast::planner {

inline bool is_same_view(const scenario::RankingEntry& first, const scenario::RankingEntry& second) {
  return first.streams == second.streams && first.layer_limits == second.layer_limits;
}

struct LinkSamples {
  std::vector<double> capacities_mbps;
  std::vector<double> delays_ms;
  std::vector<double> losses_percent;
};

struct ViewerSamples {
  std::vector<scenario::RankingEntry> rankings;  // One entry per change.
  std::vector<double> full_last_hop_mbps;        // The last hop's capacity, while it was the cause of a refusal.
  scenario::SyncScope sync_scope = scenario::SyncScope::kSpace;
  std::optional<double> deadline_ms;
  bool accepts_partial_frames = true;
  bool is_outside = false;
};

struct SiteSamples {
  std::vector<double> uplinks_mbps;
  std::vector<double> downlinks_mbps;
  std::optional<double> uplink_limit_mbps;
  bool has_advised_rates = false;  // A camera's rates are those from before it followed its advice.
  std::map<int, std::vector<double>> camera_rates_mbps;  // By camera index, while it published.
  std::map<int, std::vector<double>> publish_delays_ms;  // By camera index, while it published.
  std::map<int, std::vector<double>> camera_periods_ms;  // By camera index, while it published.
  std::vector<double> reference_errors_ms;               // While the time reference was tracking.
  std::map<std::string, LinkSamples> links;              // By the name of the receiving site.
  std::map<std::string, ViewerSamples> viewers;          // By name and address.
};

struct SpaceRecording {
  double duration_s = 0;
  double deadline_ms = 0;
  double fps = 0;
  // Of the camera with the most layers. Their rates matter only as proportions.
  std::vector<scenario::LayerSettings> layers;
  std::map<std::string, SiteSamples> sites;
  std::vector<std::string> site_urls;  // The listeners of the site that answers.
};

// Adds a document of /api/space, taken `time_s` after the first. Throws InputError.
void add_status(SpaceRecording& recording, double time_s, std::string_view status_json);

struct StatusSource {
  // Takes about a second, also when it throws std::runtime_error.
  std::function<std::string(const std::string& url)> fetch_status_json;
  std::function<double()> get_time_s;
};

// Records for duration_s. After a failed request it goes on with the site's next listener, and adds to `warnings`. Only
// a failure of the first request is thrown.
SpaceRecording record_space(const StatusSource& source, const std::string& url, double duration_s,
                            std::vector<std::string>& warnings);

// Adds to `warnings` what it leaves out. Throws InputError if no camera published or no viewer requested a stream.
scenario::Scenario convert_to_scenario(const SpaceRecording& recording, std::vector<std::string>& warnings);

}  // namespace viewcast::planner
