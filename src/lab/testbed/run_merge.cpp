#include "lab/testbed/run_merge.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "lab/history/history_files.h"
#include "lab/scenario/scenario_file.h"
#include "lab/testbed/run_report.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"

namespace viewcast::testbed {
namespace {

constexpr size_t kMaxFileSize = scenario::kMaxScenarioFileSize;
namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

// Returns the number of files.
size_t copy_histories(const fs::path& source, const fs::path& destination) {
  size_t file_count = 0;
  std::error_code missing_directory;
  for (const fs::directory_entry& entry : fs::directory_iterator(source, missing_directory)) {
    if (entry.path().extension() != ".jsonl") continue;
    if (!fs::copy_file(entry.path(), destination / entry.path().filename(), fs::copy_options::skip_existing)) {
      throw InputError(fmt::format("{}: another machine ran the same client", entry.path().string()));
    }
    ++file_count;
  }
  return file_count;
}

// After an interruption, each machine's scenario ends at another time. Returns the shortest.
scenario::Scenario load_common_scenario(const std::vector<fs::path>& directories) {
  const fs::path first_path = directories.front() / "scenario.json";
  scenario::Scenario shortest = scenario::load_scenario(first_path);
  for (const fs::path& directory : directories) {
    scenario::Scenario other = scenario::load_scenario(directory / "scenario.json");
    if (other.duration_s < shortest.duration_s) std::swap(other, shortest);
    other.duration_s = shortest.duration_s;
    other.warmup_s = shortest.warmup_s;
    if (format_scenario(other) != format_scenario(shortest))
      throw InputError(fmt::format("{} differs from {}", (directory / "scenario.json").string(), first_path.string()));
  }
  return shortest;
}

}  // namespace

std::string merge_runs(const MergeOptions& options) {
  for (const fs::path& directory : options.machine_directories) {
    if (exists(options.output_directory) && equivalent(directory, options.output_directory)) {
      throw InputError(fmt::format("--output-directory is {}, which is one of the directories to merge",
                                   options.output_directory.string()));
    }
  }
  scenario::prepare_run_directory(load_common_scenario(options.machine_directories), options.output_directory);

  std::string summary;
  Json machines = Json::object();
  Json gateways = Json::object();
  bool has_fallen_behind = false;
  std::vector<double> clock_errors_ms{0, 0};
  for (const fs::path& directory : options.machine_directories) {
    const size_t history_count = copy_histories(directory / "cameras", options.output_directory / "cameras") +
                                 copy_histories(directory / "viewers", options.output_directory / "viewers");
    const fs::path report_path = directory / "testbed.json";
    Json report = Json::parse(exists(report_path) ? read_file(report_path, kMaxFileSize) : "", nullptr, false);
    if (!report.is_object()) {
      summary += fmt::format("{}: no report, so the machine did not finish\n", directory.string());
      continue;
    }
    gateways.update(report.value("gateways", Json::object()));
    report.erase("gateways");
    machines[directory.string()] = report;
    if (report.value(Json::json_pointer("/emulator/fell_behind"), false)) {
      has_fallen_behind = true;
      summary += fmt::format("{}: the emulator fell behind\n", directory.string());
    }
    for (const Json& failure : report.value("failures", Json::array()))
      summary += fmt::format("{}: {}\n", directory.string(), failure.dump());
    // Only clients record times.
    if (history_count == 0) continue;
    clock_errors_ms.push_back(report.value(Json::json_pointer("/clock/alignment_error_ms"), 0.0) +
                              report.value(Json::json_pointer("/clock/max_drift_ms"), 0.0));
  }
  std::ranges::sort(clock_errors_ms, std::greater{});
  const double tolerance_ms = clock_errors_ms[0] + clock_errors_ms[1];
  const Json report{{"version", kReportVersion},
                    {"clock_tolerance_ms", tolerance_ms},
                    {"emulator", {{"fell_behind", has_fallen_behind}}},
                    {"machines", machines},
                    {"gateways", gateways}};
  write_text_file(options.output_directory / "testbed.json", report.dump(1) + '\n');
  history::set_run_unfinished(options.output_directory, false);
  return summary + fmt::format("Merged {} machines. Clock tolerance between any two clients: {:.2f} ms\n",
                               options.machine_directories.size(), tolerance_ms);
}

}  // namespace viewcast::testbed
