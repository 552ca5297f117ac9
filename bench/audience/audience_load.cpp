// Runs thousands of spectators against real edges, and prints a JSON summary. run_audience.py starts it.
#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>
#include <thread>

#include "spectator.h"

namespace viewcast {
namespace {

struct ThreadResult {
  LoadRecord record;
  double busy_share = 0;
  Duration longest_turn{};
};

void run_spectators(const LoadPlan& plan, uint32_t first_index, uint32_t thread_count, ThreadResult& result) {
  ClientLoop loop;
  std::deque<Spectator> spectators;
  for (uint32_t index = first_index; index < plan.spectator_count; index += thread_count) {
    spectators.emplace_back(plan, index, loop, result.record);
  }
  loop.run_until(plan.window_start_time);
  loop.run_until(plan.window_end_time + plan.deadline);
  result.busy_share = loop.get_busy_share();
  result.longest_turn = loop.get_longest_turn();
  for (Spectator& spectator : spectators) spectator.finish_record();
}

nlohmann::json summarize_results(const LoadPlan& plan, const std::vector<ThreadResult>& results) {
  LoadRecord total;
  double busy_share = 0;
  Duration longest_turn{};
  for (const auto& [record, thread_busy_share, thread_longest_turn] : results) {
    for (const auto& [name, count] : record.counts) total.counts[name] += count;
    for (const auto& [name, count] : record.violations) total.violations[name] += count;
    for (const auto member :
         {&LoadRecord::frame_count, &LoadRecord::whole_frame_count, &LoadRecord::payload_size,
          &LoadRecord::sound_message_count, &LoadRecord::received_message_count, &LoadRecord::sent_message_count}) {
      total.*member += record.*member;
    }
    for (const auto member : {&LoadRecord::latency, &LoadRecord::join_time, &LoadRecord::longest_gap}) {
      (total.*member).add_histogram(record.*member);
    }
    busy_share = std::max(busy_share, thread_busy_share);
    longest_turn = std::max(longest_turn, thread_longest_turn);
  }
  const auto per_spectator_second = [&](uint64_t count) {
    return static_cast<double>(count) /
           (plan.spectator_count * to_seconds(plan.window_end_time - plan.window_start_time));
  };
  return {
      {"frame_share", per_spectator_second(total.frame_count) / (kFramesPerSecond * plan.ranking_length)},
      {"whole_frame_share", per_spectator_second(total.whole_frame_count) / (kFramesPerSecond * plan.ranking_length)},
      {"payload_bytes", total.payload_size},
      {"sound_messages_per_s", per_spectator_second(total.sound_message_count)},
      {"received_messages_per_s", per_spectator_second(total.received_message_count)},
      {"sent_messages_per_s", per_spectator_second(total.sent_message_count)},
      {"latency_ms", total.latency.format_summary()},
      {"join_ms", total.join_time.format_summary()},
      {"longest_gap_ms", total.longest_gap.format_summary()},
      {"counts", total.counts},
      {"violations", total.violations},
      {"generator_busy_share", busy_share},
      {"generator_longest_turn_ms", longest_turn / 1ms}};
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace viewcast;                       // NOLINT(google-build-using-namespace)
  LoadPlan plan;
  uint32_t thread_count = 1;
  std::string ticket_path;
  CLI::App application("Run spectators against edges on loopback. Times are microseconds of CLOCK_MONOTONIC");
  application.add_option("--edge-urls", plan.edge_urls)->required();
  application.add_option("--spectator-count", plan.spectator_count)->required()->check(CLI::PositiveNumber);
  application.add_option("--thread-count", thread_count)->check(CLI::PositiveNumber);
  application.add_option("--tickets", ticket_path, "The output of `viewcast ticket`")->check(CLI::ExistingFile);
  application.add_option("--studio-count", plan.studio_count)->check(CLI::PositiveNumber);
  application.add_option("--camera-count", plan.camera_count)->check(CLI::PositiveNumber);
  application.add_option("--ranking-length", plan.ranking_length)->check(CLI::PositiveNumber);
  application.add_flag("--sound", plan.has_sound);
  for (const auto& [name, member] : {std::pair("--start-us", &LoadPlan::start_time),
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
  std::vector<ThreadResult> results(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads.emplace_back(run_spectators, std::cref(plan), index, thread_count, std::ref(results[index]));
  }
  threads.clear();
  std::cout << summarize_results(plan, results).dump() << '\n';
}
