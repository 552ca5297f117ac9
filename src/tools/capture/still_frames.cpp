#include "tools/capture/still_frames.h"

#include <fmt/format.h>

#include <ranges>

#include "core/base/error.h"
#include "tools/capture/live_source.h"
#include "tools/capture/task_group.h"
#include "tools/marker_calibration/camera_view.h"

namespace viewcast::capture {
namespace {

constexpr size_t kFrameCount = 30;
constexpr size_t kSnapshotColorCount = 8;
constexpr size_t kWarmUpFrameCount = 15;  // The sensor's automatic exposure settles meanwhile.
constexpr Duration kTimeout = 30s;

using Frames = std::vector<DepthFrame>;

void append_frame(DepthFrame frame, size_t color_count, Frames& frames) {
  if (!frames.empty() && frames[0].sensor != frame.sensor) frames.clear();
  if (frames.size() >= color_count) frame.colors = std::vector<uint8_t>();
  frames.push_back(std::move(frame));
}

// The frames are spread over the whole take, so that a moving person covers each pixel in few of them.
Frames sample_directory(const DirectorySource& source, size_t color_count) {
  const ImageDirectory directory(source.options);
  const size_t count = std::min(kFrameCount, directory.get_frame_count());
  Frames frames;
  for (size_t index = 0; index < count; ++index)
    append_frame(directory.load_frame(index * directory.get_frame_count() / count), color_count, frames);
  return frames;
}

// Every source stays open until all have enough frames, because a camera on a sync cable stops with its master.
std::vector<Frames> record_frames(const RigFile& rig, size_t color_count) {
  std::vector<Frames> recordings(rig.cameras.size());
  std::vector<std::atomic<bool>> is_complete(rig.cameras.size());
  const auto is_rig_complete = [&] {
    return std::ranges::all_of(is_complete, [](const auto& flag) { return flag.load(); });
  };
  const auto record_camera = [&](size_t index, const std::stop_token& stop_token) {
    const RigCamera& camera = rig.cameras[index];
    if (const auto* directory = std::get_if<DirectorySource>(&camera.source)) {
      recordings[index] = sample_directory(*directory, color_count);
      is_complete[index] = true;
      return;
    }
    LiveSource source(camera, stop_token);
    for (size_t count = 0; std::optional<DepthFrame> frame = source.read_frame(); ++count) {
      if (count >= kWarmUpFrameCount && !is_complete[index])
        append_frame(std::move(*frame), color_count, recordings[index]);
      is_complete[index] = recordings[index].size() == kFrameCount;
      if (is_rig_complete()) return;
    }
  };
  TaskGroup tasks;
  for (size_t index = 0; index < rig.cameras.size(); ++index)
    tasks.start_task([&, index](const std::stop_token& stop_token) { record_camera(index, stop_token); });
  tasks.wait_for_tasks(kTimeout);
  tasks.stop_tasks();
  for (size_t index = 0; index < rig.cameras.size(); ++index) {
    if (is_complete[index]) continue;
    throw InputError(fmt::format("{}: the camera did not deliver {} frames within {} s, so nothing was stored",
                                 rig.cameras[index].name, kWarmUpFrameCount + kFrameCount, kTimeout / 1s));
  }
  return recordings;
}

}  // namespace

void learn_rooms(const RigFile& rig) {
  const std::vector<Frames> recordings = record_frames(rig, 0);
  for (size_t index = 0; index < rig.cameras.size(); ++index) {
    const std::filesystem::path path = rig.get_room_path(rig.cameras[index].index);
    store_frames(path, recordings[index]);
    fmt::print("{}: stored {} images of the room in {}\n", rig.cameras[index].name, recordings[index].size(),
               path.string());
  }
}

void take_snapshots(const RigFile& rig) {
  const std::vector<Frames> recordings = record_frames(rig, kSnapshotColorCount);
  for (size_t index = 0; index < rig.cameras.size(); ++index) {
    const DepthFrame snapshot = average_frames(recordings[index]);
    const std::filesystem::path path = rig.get_snapshot_path(rig.cameras[index].index);
    store_frames(path, {snapshot});
    const CameraView view(snapshot);
    fmt::print("{}: stored {}, which shows the markers [{}]\n", rig.cameras[index].name, path.string(),
               fmt::join(view.markers | std::views::keys, ", "));
  }
}

}  // namespace viewcast::capture
