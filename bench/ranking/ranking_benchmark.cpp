// Usage: ranking_benchmark [DATA_DIRECTORY]. Compares the rankers as docs/benchmarks.md describes.
//
// Each ranker follows every pose of every trace, as a viewer would, and is scored once a second against the ground
// truth. Views in which the reference formula ranks nothing are left out, which favours the reference.
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <numbers>

#include "ground_truth.h"
#include "workloads.h"

namespace viewcast::ranking_benchmark {
namespace {

constexpr std::array<size_t, 3> kStreamCounts{2, 4, 6};
constexpr size_t kDancePoseCount = 61;
constexpr size_t kMinPixelCount = 30;

double compute_missing_share(std::span<const CameraSet> pixels, const CameraSet& cameras) {
  const auto count = std::ranges::count_if(pixels, [&](const CameraSet& pixel) { return (pixel & cameras).none(); });
  return static_cast<double>(count) / static_cast<double>(pixels.size());
}

// One ranker at one stream count.
struct Contestant {
  std::unique_ptr<Ranker> ranker;
  size_t stream_count = 0;
  std::vector<StreamId> ranking;
  double missing_share_sum = 0;
  size_t join_count = 0;
  size_t change_count = 0;

  void follow_pose(Viewpoint viewpoint, bool is_first_pose) {
    viewpoint.max_stream_count = stream_count;
    if (is_first_pose) ranker->set_current_ranking({});
    std::vector<StreamId> next_ranking = ranker->rank_streams(viewpoint);
    if (!is_first_pose && next_ranking != ranking) {
      ++change_count;
      for (const StreamId stream : next_ranking) join_count += std::ranges::count(ranking, stream) == 0 ? 1 : 0;
    }
    ranking = std::move(next_ranking);
    ranker->set_current_ranking(ranking);
  }
};

// Returns a row of the table.
std::string measure_workload(const Workload& workload, std::span<const Trace> traces) {
  std::vector<GroundTruth> truths;
  truths.reserve(kDancePoseCount);
  while (truths.size() < kDancePoseCount)
    truths.emplace_back(workload.layout, 1.7 * static_cast<double>(truths.size()));
  std::vector<Contestant> contestants;  // Pairs of the reference and the coverage ranker.
  for (const size_t stream_count : kStreamCounts) {
    for (const char* name : {"contribution", "coverage"}) {
      contestants.emplace_back(create_ranker(name), stream_count).ranker->set_layout(workload.layout);
    }
  }
  size_t view_count = 0;
  double unseen_share_sum = 0;
  double duration_seconds = 0;
  for (const Trace& trace : traces) {
    duration_seconds += static_cast<double>(trace.size()) / kPoseRateHz;
    for (size_t index = 0; index < trace.size(); ++index) {
      for (Contestant& contestant : contestants) contestant.follow_pose(trace[index], index == 0);
      if (index % kPoseRateHz != kPoseRateHz - 1 || contestants[0].ranking.empty()) continue;
      const GroundTruth& truth = truths[(view_count + index) % truths.size()];
      const std::vector<CameraSet> pixels = truth.render_view(trace[index]);
      if (pixels.size() < kMinPixelCount) continue;
      ++view_count;
      unseen_share_sum += compute_missing_share(pixels, CameraSet().set());
      for (Contestant& contestant : contestants) {
        contestant.missing_share_sum += compute_missing_share(pixels, truth.get_camera_set(contestant.ranking));
      }
    }
  }
  const double percent_per_view = 100 / static_cast<double>(view_count);
  std::string row = fmt::format("| {} | {} |", workload.name, view_count);
  for (size_t index = 0; index < contestants.size(); index += 2) {
    row += fmt::format(" {:.2f} / {:.2f} |", contestants[index].missing_share_sum * percent_per_view,
                       contestants[index + 1].missing_share_sum * percent_per_view);
  }
  const auto get_rate = [&](size_t count) { return static_cast<double>(count) / duration_seconds; };
  return row + fmt::format(" {:.2f} | {:.2f} / {:.2f} | {:.2f} / {:.2f} |\n", unseen_share_sum * percent_per_view,
                           get_rate(contestants[2].join_count), get_rate(contestants[3].join_count),
                           get_rate(contestants[2].change_count), get_rate(contestants[3].change_count));
}

// The cone is the whole sphere, so that all 80 cameras are candidates.
void measure_time(const char* ranker_name, int site_count, std::span<const Trace> traces) {
  Contestant contestant{create_ranker(ranker_name), kStreamCounts.back()};
  contestant.ranker->set_layout(make_ring_layout(site_count, 80 / site_count));
  std::vector<double> times_us;
  for (const Trace& trace : traces) {
    for (Viewpoint viewpoint : trace) {
      viewpoint.fov_radians = 2 * std::numbers::pi_v<float>;
      const auto start_time = std::chrono::steady_clock::now();
      contestant.follow_pose(viewpoint, false);
      times_us.push_back(
          std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time).count());
    }
  }
  std::ranges::sort(times_us);
  fmt::print("{}, 6 of 80 cameras at {} sites: median {:.1f} us, 99th percentile {:.1f} us\n", ranker_name, site_count,
             times_us[times_us.size() / 2], times_us[times_us.size() * 99 / 100]);
}

void run_benchmark(const std::filesystem::path& data_directory) {
  std::vector<Workload> workloads{{"ring (8)", make_ring_layout(1, 8)},
                                  {"ring (16)", make_ring_layout(1, 16)},
                                  {"ring (8), 3 dancers", make_ring_layout(1, 8)},
                                  {"8 rings (80)", make_ring_layout(8, 10)}};
  workloads[2].layout.sites[0].dancer_positions = {{0, 0, 0}, {1, 0, 0.5F}, {-0.8F, 0, -0.8F}};
  if (!data_directory.empty()) std::ranges::move(load_rigs(data_directory), std::back_inserter(workloads));
  const std::vector<Trace> traces = data_directory.empty() ? generate_traces() : load_traces(data_directory);
  fmt::print(
      "Missing pixels in percent; joins and changes per second at 4 streams. Pairs are contribution / coverage.\n\n"
      "| rig (cameras) | views | 2 streams | 4 streams | 6 streams | all cameras | joins | changes |\n"
      "| --- | --- | --- | --- | --- | --- | --- | --- |\n");
  std::vector<std::future<std::string>> rows(workloads.size());
  std::ranges::transform(workloads, rows.begin(), [&](const Workload& workload) {
    return std::async(std::launch::async, measure_workload, std::cref(workload), std::span(traces));
  });
  for (auto& row : rows) fmt::print("{}", row.get());
  fmt::print("\n");
  for (const char* name : {"contribution", "coverage"}) {
    for (const int site_count : {1, 8}) measure_time(name, site_count, generate_traces());
  }
}

}  // namespace
}  // namespace viewcast::ranking_benchmark

int main(int argument_count, char** arguments) {
  try {
    viewcast::ranking_benchmark::run_benchmark(argument_count > 1 ? arguments[1] : "");
  } catch (const std::exception& error) {
    fmt::print(stderr, "ranking_benchmark: {}\n", error.what());
    return 1;
  }
}
