// Runs the processes of one site on virtual time, and applies the scenario's process faults to them.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "lab/history/history.h"
#include "lab/simulator/host_model.h"
#include "lab/simulator/simulation.h"

namespace viewcast::simulator {

// Must be thread-safe.
using SecurityProviderFactory = std::function<std::unique_ptr<SecurityProvider>(const Identity& identity)>;

class SiteSimulator {
 public:
  SiteSimulator(const scenario::Scenario& scenario, size_t site_index, network_model::NetworkModel& model,
                SecurityProviderFactory create_security_provider, const SimulationOptions& options, Step first_step);

  void add_program(Identity identity, ProgramFactory factory);
  void set_program_factory(const ProgramFactory& factory);

  // Runs the steps before `end_step`.
  void run_until(Step end_step);

  // Moves what the site's clients have recorded so far to the end of `history`.
  void move_history(history::RunHistory& history);

  void set_frame_observer(FrameObserver observer) { frame_observer_ = std::move(observer); }

  SiteNetwork& get_network() { return network_; }
  [[nodiscard]] const Process& get_gateway_process(int gateway_index) const { return slots_[gateway_index].process; }
  [[nodiscard]] const HostStatistics* find_host_statistics(int gateway_index) const;
  [[nodiscard]] const scenario::SiteClock& get_clock() const { return clock_; }
  [[nodiscard]] uint64_t get_sent_datagram_count() const;

 private:
  struct Slot {
    Slot(Identity process_identity, Location location, SiteSimulator& site)
        : identity(std::move(process_identity)), process(location, site.network_, site.step_, site.clock_) {}

    Identity identity;
    ProgramFactory factory;
    std::vector<history::ViewerEvent> viewer_events;
    Process process;
    std::optional<HostModel> host;  // Without it, a turn takes no time.
    bool is_stalled = false;
    std::optional<Step> timer_step;  // An entry of timers_ for another step is stale.
    bool is_runnable = false;
    int outage_count = 0;  // Kills that have not ended; the process starts when the last one does.
  };

  // Returns a process index when its event starts.
  using ProcessSelector = std::function<size_t()>;

  size_t add_process(Identity identity, Duration max_start_delay);
  void schedule_action(Duration time, std::function<void()> action);
  void schedule_event_end(const scenario::Event& event, std::function<void()> action);
  void schedule_fault(const scenario::Event& event, scenario::Signal signal, ProcessSelector select_process);
  ProcessSelector make_gateway_selector(const scenario::Event& event, std::optional<int> gateway_index);
  void schedule_cut(const scenario::Event& event, scenario::CutGateway cut);
  void schedule_duplicate(const scenario::Event& event, size_t& camera_process_index);
  void continue_camera_pauses(const scenario::Event& duplicate, size_t process_index);
  void add_host_models();
  void schedule_host_load(const scenario::Event& event, const scenario::HostSettings& settings);
  void schedule_event(const scenario::Event& event);
  void begin_fault(size_t process_index, scenario::Signal signal);
  void end_fault(size_t process_index, scenario::Signal signal);
  void start_program(size_t process_index);
  void report_frame(const FrameInfo& info) const;
  void mark_runnable(size_t process_index);
  void begin_stall(size_t process_index);
  std::optional<Step> run_process(size_t process_index);
  void run_step();

  const scenario::Scenario& scenario_;
  size_t site_index_;
  SecurityProviderFactory create_security_provider_;
  SimulationOptions options_;
  scenario::HostSettings default_host_settings_;  // For a site without a `host` key.
  // The site's own settings, followed by those of each LoadHost event in force. The last one applies.
  std::vector<const scenario::HostSettings*> host_settings_;
  FrameObserver frame_observer_;
  scenario::SiteClock clock_;
  Random random_;
  Step step_;
  SiteNetwork network_;
  std::vector<history::CapturedFrame> captured_frames_;
  std::deque<Slot> slots_;                                // By process index.
  std::map<size_t, size_t> viewer_process_indexes_;       // By the viewer's index in the scenario.
  std::map<std::string, size_t> camera_process_indexes_;  // Of each stream's newest process.
  TimingWheel<size_t> timers_;
  std::multimap<Step, std::function<void()>> actions_;
  std::vector<size_t> runnable_indexes_;
};

}  // namespace viewcast::simulator
