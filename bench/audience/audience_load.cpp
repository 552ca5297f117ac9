// Runs a share of the spectators against real edges, and prints their counts as JSON. run_audience.py starts one such
// process for each core.
#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>
#include <thread>

#include "spectator.h"

namespace viewcast {
namespace {

nlohmann::json run_spectators(const LoadPlan& plan, uint32_t shard_index) {
  ClientLoop loop;
  LoadRecord record;
  std::deque<Spectator> spectators;
  for (uint32_t index = shard_index; index < plan.spectator_count; index += plan.shard_count)
    spectators.emplace_back(plan, index, loop, record);
  loop.run_until(plan.window_start_time);
  loop.run_until(plan.window_end_time + plan.deadline);
  // Closing sockets and writing histories must not disturb a shard that ends later.
  std::this_thread::sleep_for(500ms);
  for (Spectator& spectator : spectators) spectator.finish_record();
  nlohmann::json studio_latencies = nlohmann::json::object();
  for (const auto& [index, latency] : record.latency_by_studio)
    studio_latencies["studio" + std::to_string(index)] = latency.format_counts();
  nlohmann::json last_message_times = nlohmann::json::object();
  for (const auto& [url, time] : record.last_message_times)
    last_message_times[url] = to_seconds(time - plan.origin_time);
  return {{"totals",
           {{"frames", record.frame_count},
            {"whole_frames", record.whole_frame_count},
            {"payload_bytes", record.payload_size},
            {"sound_messages", record.sound_message_count},
            {"received_messages", record.received_message_count},
            {"sent_messages", record.sent_message_count}}},
          {"latency_ms", record.latency.format_counts()},
          {"join_ms", record.join_time.format_counts()},
          {"answer_ms", record.answer_time.format_counts()},
          {"longest_gap_ms", record.longest_gap.format_counts()},
          {"studio_latency_ms", studio_latencies},
          {"last_message_s", last_message_times},
          {"spectators", record.spectators},
          {"counts", record.counts},
          {"violations", record.violations},
          {"busy_share", loop.get_busy_share()},
          {"longest_turn_ms", loop.get_longest_turn() / 1ms}};
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace viewcast;                       // NOLINT(google-build-using-namespace)
  LoadPlan plan;
  uint32_t shard_index = 0;
  std::string ticket_path;
  CLI::App application("Run spectators against edges. Times are microseconds of CLOCK_MONOTONIC");
  application.add_option("--edge-urls", plan.edge_urls)->required();
  application.add_option("--spectator-count", plan.spectator_count)->required()->check(CLI::PositiveNumber);
  application.add_option("--shard-index", shard_index, "Of the first spectator of this process");
  application.add_option("--shard-count", plan.shard_count)->check(CLI::PositiveNumber);
  application.add_option("--history-directory", plan.history_directory);
  application.add_option("--tickets", ticket_path, "The output of `viewcast ticket`")->check(CLI::ExistingFile);
  application.add_option("--studio-count", plan.studio_count)->check(CLI::PositiveNumber);
  application.add_option("--camera-count", plan.camera_count)->check(CLI::PositiveNumber);
  application.add_option("--ranking-length", plan.ranking_length)->check(CLI::PositiveNumber);
  application.add_flag("--sound", plan.has_sound);
  for (const auto& [name, member] : {std::pair("--start-us", &LoadPlan::start_time),
                                     {"--origin-us", &LoadPlan::origin_time},
                                     {"--burst-start-us", &LoadPlan::burst_start_time},
                                     {"--burst-end-us", &LoadPlan::burst_end_time},
                                     {"--window-start-us", &LoadPlan::window_start_time},
                                     {"--window-end-us", &LoadPlan::window_end_time},
                                     {"--switch-us", &LoadPlan::switch_time}}) {
    application
        .add_option_function<int64_t>(name,
                                      [&time = plan.*member](int64_t time_us) { time = TimePoint(time_us * 1us); })
        ->required(member != &LoadPlan::switch_time);
  }
  CLI11_PARSE(application, argument_count, arguments);
  std::ifstream ticket_file(ticket_path);
  for (std::string line; std::getline(ticket_file, line);) plan.tickets.push_back(line.substr(line.find('=') + 1));
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::cout << run_spectators(plan, shard_index).dump() << '\n';
}
