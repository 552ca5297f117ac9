#pragma once

#include "lab/checker/viewer_replay.h"
#include "lab/simulator/simulation.h"

namespace viewcast::simulator {

// Replays each viewer's history to the observer that make_observer returns for its ViewerState.
void replay_viewers(Simulation& simulation, const auto& make_observer) {
  const scenario::Scenario& scenario = simulation.get_scenario();
  const history::RunHistory& history = simulation.collect_history();
  checker::RunIndex run(scenario, history);
  checker::Report unused_report;
  for (size_t viewer_index = 0; viewer_index < scenario.viewers.size(); ++viewer_index) {
    if (scenario.is_spectator(scenario.viewers[viewer_index])) continue;
    const auto& events = history.viewers.at(scenario.viewers[viewer_index].name);
    checker::ViewerState state = make_viewer_state(run, unused_report, viewer_index, events);
    const std::unique_ptr<checker::ViewerObserver> observer = make_observer(state);
    replay_viewer(events, state, {&observer, 1});
  }
}

}  // namespace viewcast::simulator
