// Histories in the format of docs/scenarios.md, so that a checker that shares no code with the spectators can read
// them.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "core/playout/playout_types.h"
#include "load_plan.h"

namespace viewcast {

// One spectator's. It stays in memory until write_files, so that no write delays the run.
class ViewerHistory {
 public:
  explicit ViewerHistory(const LoadPlan& plan) : plan_(plan) {}

  // What the application asks for.
  void record_ranking(TimePoint now, const std::vector<std::string>& ranking);
  // `now` was read just before the poll that returned `event`.
  void record_event(TimePoint now, const ViewerEvent& event);
  // Writes viewers/NAME.jsonl, and appends the viewer's entry of the scenario to viewers.jsonl.
  void write_files(const std::string& name) const;

 private:
  const LoadPlan& plan_;
  std::string lines_;
  nlohmann::json rankings_ = nlohmann::json::array();
  std::map<StreamId, std::string> stream_names_;
};

}  // namespace viewcast
