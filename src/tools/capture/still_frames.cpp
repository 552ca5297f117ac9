#include "tools/capture/still_frames.h"

#include <fmt/format.h>

#include <ranges>

#include "core/base/error.h"
#include "platform/log/log.h"
#include "tools/capture/frame_sampler.h"
#include "tools/capture/live_source.h"
#include "tools/capture/person_remover.h"
#include "tools/capture/task_group.h"
#include "tools/marker_calibration/camera_view.h"

namespace viewcast::capture {
namespace {

constexpr size_t kFrameCount = FrameSampler::kFrameCount;
constexpr size_t kSnapshotColorCount = 8;
constexpr size_t kWarmUpFrameCount = 15;  // The sensor's automatic exposure settles meanwhile.
constexpr Duration kTimeout = 30s;
// Somebody who walks along a camera's axis covers the same pixels for several seconds, so a room's images span 8 s.
constexpr Duration kRoomFrameInterval = 275ms;

using Frames = std::vector<DepthFrame>;

// The frames are spread over the whole take, so that a moving person covers each pixel in few of them.
Frames sample_directory(const DirectorySource& source, size_t color_count) {
  const ImageDirectory directory(source.options);
  const size_t count = std::min(kFrameCount, directory.get_frame_count());
  FrameSampler sampler(0s, color_count);
  for (size_t index = 0; index < count; ++index)
    sampler.add_frame(directory.load_frame(index * directory.get_frame_count() / count));
  return sampler.take_frames();
}

// Every source stays open until all have enough frames, because a camera on a sync cable stops with its master.
std::vector<Frames> record_frames(const RigFile& rig, Duration min_interval, size_t color_count) {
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
    FrameSampler sampler(min_interval, color_count);
    for (size_t count = 0; std::optional<DepthFrame> frame = source.read_frame(); ++count) {
      if (count >= kWarmUpFrameCount) sampler.add_frame(std::move(*frame));
      is_complete[index] = sampler.is_complete();
      if (is_rig_complete()) break;
    }
    // Standard input or the writer of a FIFO may end before the sample is complete.
    is_complete[index] = sampler.is_full();
    if (sampler.is_full() && !sampler.is_complete()) {
      write_log_line("{}: warning: the camera stopped early, so a person who crossed the room may be part of it",
                     camera.name);
    }
    recordings[index] = sampler.take_frames();
  };
  TaskGroup tasks;
  for (size_t index = 0; index < rig.cameras.size(); ++index)
    tasks.start_task([&, index](const std::stop_token& stop_token) { record_camera(index, stop_token); });
  tasks.wait_for_tasks(kTimeout);
  tasks.stop_tasks();
  for (size_t index = 0; index < rig.cameras.size(); ++index) {
    if (is_complete[index]) continue;
    throw InputError(fmt::format(
        "{}: the camera did not deliver enough frames with one image size and lens within {} s, so nothing was stored",
        rig.cameras[index].name, kTimeout / 1s));
  }
  return recordings;
}

// Counts the images in which the room that is learned from all of them leaves a foreground.
size_t count_occupied_images(const Frames& frames) {
  return std::ranges::count_if(extract_moving_depths(frames),
                               [](const std::vector<uint16_t>& depths) { return std::ranges::max(depths) != 0; });
}

void remove_and_report_persons(const RigFile& rig, const RigCamera& camera, const viewcast_pose& pose, Frames& frames) {
  for (const RemovedPerson& person : remove_persons(frames, pose, rig.volume.value_or(kDefaultVolume))) {
    write_log_line(
        "{}: warning: a person seems to stay {:.1f} m from the camera, around pixel ({}, {}), with a visible height of "
        "{:.1f} m. That shape is not learned, and will be published. Learn the room again without the person, or "
        "with --no-persons if it is an object",
        camera.name, person.distance_meters, person.column, person.row, person.height_meters);
  }
}

}  // namespace

void learn_rooms(const RigFile& rig, bool may_have_persons) {
  std::map<int, CameraCalibration> calibrations;
  if (may_have_persons && std::filesystem::exists(rig.cameras_file)) calibrations = load_calibrations(rig.cameras_file);
  std::vector<Frames> recordings = record_frames(rig, kRoomFrameInterval, 0);
  for (size_t index = 0; const RigCamera& camera : rig.cameras) {
    Frames& frames = recordings[index++];
    const size_t occupied_count = count_occupied_images(frames);
    if (may_have_persons) {
      const auto calibration = calibrations.find(camera.index);
      remove_and_report_persons(
          rig, camera, calibration == calibrations.end() ? kUncalibratedPose : calibration->second.pose, frames);
    }
    const std::filesystem::path path = rig.get_room_path(camera.index);
    store_frames(path, frames);
    fmt::print("{}: stored {} images of the room in {}\n", camera.name, frames.size(), path.string());
    if (occupied_count > 0) {
      write_log_line(
          "{}: warning: somebody or something moves in {} of the {} images. Whoever stayed in one place, and is not "
          "reported above, is now part of the room and will be cut out; if so, learn the empty room, or delete {} and "
          "use only the capture volume",
          camera.name, occupied_count, frames.size(), path.string());
    }
  }
}

void take_snapshots(const RigFile& rig) {
  const std::vector<Frames> recordings = record_frames(rig, 0s, kSnapshotColorCount);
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
